package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

const (
	stopTimeout           = 10 * time.Second
	readinessPollInterval = 25 * time.Millisecond
	maxDiagnosticBytes    = 1024
)

var readinessClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}

// Process is one run of `qcmesh node`. It is safe for concurrent use.
type Process struct {
	ID       topology.NodeID
	LogPath  string
	command  *exec.Cmd
	readyURL string
	done     chan struct{}
}

// GetLogPath returns the file to which a supervised node's output is appended.
func GetLogPath(meshDirectory string, id topology.NodeID) string {
	return filepath.Join(meshDirectory, "logs", id.String()+".log")
}

// StartProcess runs node id of meshDirectory with the qcmesh binary at
// executable. environment holds KEY=value additions to this process's own.
func StartProcess(executable, meshDirectory string, id topology.NodeID, environment ...string) (*Process, error) {
	var settings config.NodeSettings
	if err := config.ReadSettings(config.GetNodeDirectory(meshDirectory, id), &settings); err != nil {
		return nil, err
	}
	metricsEndpoint := settings.Listen.Metrics
	if strings.HasPrefix(metricsEndpoint, ":") {
		metricsEndpoint = meshdirectory.LoopbackHost + metricsEndpoint
	}
	command := exec.Command(executable, "node", "--directory", meshDirectory, "--id", id.String())
	command.Env = append(os.Environ(), environment...)
	return StartCommand(command, id, GetLogPath(meshDirectory, id), metricsEndpoint)
}

// StartCommand is StartProcess for any command that runs node id.
func StartCommand(command *exec.Cmd, id topology.NodeID, logPath, metricsEndpoint string) (*Process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o750); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	command.Stdout, command.Stderr = logFile, logFile
	// Nodes must not outlive a supervisor that receives SIGKILL.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	process := &Process{ID: id, LogPath: logPath, command: command, readyURL: "http://" + metricsEndpoint + "/readyz", done: make(chan struct{})}
	probeMutex.RLock()
	defer probeMutex.RUnlock()
	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread, which must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(process.done)
		started <- command.Start()
		_ = command.Wait() // The outcome is in command.ProcessState.
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", id, err)
	}
	return process, nil
}

// PID returns the operating system's process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Done is closed once the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Wait blocks until the process has exited.
func (p *Process) Wait() *os.ProcessState {
	<-p.done
	return p.command.ProcessState
}

// Signal sends signal, unless the process has exited.
func (p *Process) Signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Pause sends SIGSTOP and waits until every thread has stopped, or the process has
// exited. No thread stops before one is scheduled to receive the signal.
// A concurrent SIGCONT can make it block until the next stop or the exit.
func (p *Process) Pause() {
	if p.command.Process.Signal(syscall.SIGSTOP) != nil {
		return // It was reaped, so its PID may belong to another child.
	}
	for {
		// WNOWAIT leaves an exit status for the goroutine that reaps the process.
		err := unix.Waitid(unix.P_PID, p.command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

// Stop sends SIGTERM, and SIGKILL after a timeout, and waits for the exit.
func (p *Process) Stop() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT) // A paused process cannot handle SIGTERM.
	select {
	case <-p.done:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// WaitUntilReady blocks until the node has recovered. It fails if the process
// exits or ctx ends first.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	for {
		// Without cancellation, the last poll still reports what the node waits for.
		err := p.CheckReady(context.WithoutCancel(ctx))
		if err == nil {
			return nil
		}
		select {
		case <-p.done:
			return p.DescribeExit()
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(readinessPollInterval):
		}
	}
}

// CheckReady returns nil if the node's readiness endpoint reports success.
func (p *Process) CheckReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.readyURL, http.NoBody)
	if err != nil {
		return err
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return fmt.Errorf("%s does not answer: %w", p.ID, errors.Unwrap(err))
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxDiagnosticBytes))
	return fmt.Errorf("%s: %s", p.ID, bytes.TrimSpace(body))
}

// DescribeExit waits for the exit, and returns an error with the exit status and
// the last line of the log.
func (p *Process) DescribeExit() error {
	state := p.Wait()
	return fmt.Errorf("%s exited (%s); %s ends with: %s", p.ID, state, p.LogPath, readLastLine(p.LogPath))
}

func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxDiagnosticBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	tail = bytes.TrimSpace(tail)
	if lastLine := tail[bytes.LastIndexByte(tail, '\n')+1:]; !bytes.HasPrefix(lastLine, []byte("\t")) {
		return string(lastLine)
	}
	return "a stack trace"
}
