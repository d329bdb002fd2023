package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// AdminCommand is the subcommand that must call UseAdminProxies, and then run its
// arguments as a qcmesh command.
const AdminCommand = "admin"

const commandRetryInterval = 100 * time.Millisecond

// operator runs qcmesh commands in the administrator's mesh directory. It is safe
// for concurrent use.
type operator struct{ executable, meshDirectory string }

// runCommand returns the command's standard output.
func (o operator) runCommand(ctx context.Context, input string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, o.executable, append([]string{"chaos", AdminCommand, "--directory", o.meshDirectory}, arguments...)...)
	var diagnostics bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("qcmesh %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	return output, nil
}

// retryCommand runs a command again until it succeeds or ctx ends.
func (o operator) retryCommand(ctx context.Context, input string, arguments ...string) error {
	return retryUntilSuccess(ctx, func() error {
		_, err := o.runCommand(ctx, input, arguments...)
		return err
	})
}

// retryUntilSuccess returns the errors of the last two attempts when ctx ends,
// because the last one may only report that.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	var previous error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if loadgen.SleepUntil(ctx, time.Now().Add(commandRetryInterval)) != nil {
			return errors.Join(previous, err)
		}
		previous = err
	}
}

// task is work that continues while other faults are injected.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func startTask(ctx context.Context, work func(context.Context) error) *task {
	ctx, cancel := context.WithCancel(ctx)
	t := &task{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(t.done)
		t.err = work(ctx)
	}()
	return t
}

// isRunning is false for a nil task.
func (t *task) isRunning() bool {
	if t == nil {
		return false
	}
	select {
	case <-t.done:
		return false
	default:
		return true
	}
}

// awaitResult cancels the task if it is still running after timeout.
func (t *task) awaitResult(timeout time.Duration) error {
	defer t.cancel()
	defer time.AfterFunc(timeout, t.cancel).Stop()
	<-t.done
	return t.err
}
