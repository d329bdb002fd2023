// Package harness holds what the benchmark commands share: server processes
// pinned to a CPU set, the load flags, and the result format.
package harness

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

// NewCommand returns a command that runs on cpus, a list in the syntax of
// taskset(1), or on the caller's CPUs if cpus is empty. The process gets SIGTERM
// when ctx ends or the caller exits.
func NewCommand(ctx context.Context, cpus, executable string, arguments ...string) *exec.Cmd {
	if cpus != "" {
		executable, arguments = "taskset", append([]string{"--cpu-list", cpus, executable}, arguments...)
	}
	command := exec.CommandContext(ctx, executable, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

// FormatLocalAddress returns the loopback address with the given port.
func FormatLocalAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Server describes a subcommand of the running executable.
type Server struct {
	Arguments []string
	// Environment holds defaults, which the caller's own environment overrides.
	Environment []string
	// Addresses must be free, so that load never reaches an unrelated server.
	Addresses []string
}

// Group is a set of server processes and their temporary directory.
type Group struct {
	Directory string

	cpus    string
	ctx     context.Context
	cancel  context.CancelCauseFunc
	pids    []int
	running sync.WaitGroup
}

// NewGroup returns an empty group, and a context that ends when any of the
// group's processes exits.
func NewGroup(ctx context.Context, options ServerOptions) (*Group, context.Context, error) {
	directory, err := os.MkdirTemp(options.Directory, "qcmesh-bench-")
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return &Group{Directory: directory, cpus: options.CPUs, ctx: ctx, cancel: cancel}, ctx, nil
}

// StartServer starts server, and does not wait until it listens.
func (g *Group) StartServer(server Server) error {
	for _, address := range server.Addresses {
		if err := supervisor.CheckEndpointFree(address); err != nil {
			return err
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := NewCommand(g.ctx, g.cpus, executable, server.Arguments...)
	var log bytes.Buffer
	command.Env, command.Stderr = slices.Concat(server.Environment, os.Environ()), &log
	// The data is disposable, and a graceful stop of etcd waits for a new leader.
	command.Cancel = func() error { return command.Process.Kill() }
	command.SysProcAttr.Setpgid = true
	child, err := supervisor.StartChild(command)
	if err != nil {
		return err
	}
	g.pids = append(g.pids, child.PID())
	g.running.Go(func() { // Any exit is a failure.
		state := child.Wait()
		g.cancel(fmt.Errorf("server on %v ended with %s; its log:\n%s", server.Addresses, state, &log))
	})
	return nil
}

// ReadCPUSeconds returns each process's user plus system time, in start order.
func (g *Group) ReadCPUSeconds() ([]float64, error) {
	seconds := make([]float64, len(g.pids))
	for index, pid := range g.pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, err
		}
		seconds[index] = stat.CPUTime()
	}
	return seconds, nil
}

// Close kills the processes and deletes the directory.
func (g *Group) Close() error {
	g.cancel(nil)
	g.running.Wait()
	return os.RemoveAll(g.Directory)
}
