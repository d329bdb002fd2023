package reference

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

// RunReplicas runs one process per address until ctx ends or all have exited. It
// writes a line with each address and process ID to output. The exit of one replica
// leaves the others running. The executable must have the subcommands of cmd/reference.
func RunReplicas(ctx context.Context, addresses []string, options harness.ServerOptions, output io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	replicaCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, address := range addresses {
		command := harness.NewCommand(replicaCtx, options.CPUs, executable, "replica", address, filepath.Join(options.Directory, "replica-"+address+".log"))
		// Without asyncpreemptoff, the runtime would interrupt the loop 100 times a second.
		command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1"), os.Stderr
		command.Cancel = func() error { return command.Process.Kill() } // also ends a paused replica
		child, err := supervisor.StartChild(command)
		if err != nil {
			return err
		}
		fmt.Fprintln(output, address, child.PID())
		running.Go(func() {
			state := child.Wait()
			if replicaCtx.Err() == nil {
				fmt.Fprintf(os.Stderr, "replica on %s ended: %v\n", address, state)
			}
		})
	}
	running.Wait()
	if ctx.Err() == nil {
		return errors.New("all replicas have exited")
	}
	return nil
}
