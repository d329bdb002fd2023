package supervisor

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const stopTimeout = 10 * time.Second

// Child is a child process that does not outlive this one. It is safe for concurrent use.
type Child struct {
	command *exec.Cmd
	done    chan struct{}
}

// StartChild starts command, which gets SIGKILL if this process ends first.
func StartChild(command *exec.Cmd) (*Child, error) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = new(syscall.SysProcAttr)
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	child := &Child{command: command, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread, which must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(child.done)
		started <- command.Start()
		_ = command.Wait() // The outcome is in command.ProcessState.
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return child, nil
}

// PID returns the operating system's process ID.
func (c *Child) PID() int { return c.command.Process.Pid }

// Done is closed once the process has exited.
func (c *Child) Done() <-chan struct{} { return c.done }

// HasExited reports whether the process has exited.
func (c *Child) HasExited() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// Wait blocks until the process has exited.
func (c *Child) Wait() *os.ProcessState {
	<-c.done
	return c.command.ProcessState
}

// Signal sends signal, unless the process has exited.
func (c *Child) Signal(signal syscall.Signal) { _ = c.command.Process.Signal(signal) }

// Pause sends SIGSTOP and waits until every thread has stopped, or the process has
// exited. No thread stops before one is scheduled to receive the signal.
// A concurrent SIGCONT can make it block until the next stop or the exit.
func (c *Child) Pause() {
	if c.command.Process.Signal(syscall.SIGSTOP) != nil {
		return // It was reaped, so its PID may belong to another child.
	}
	for {
		// WNOWAIT leaves an exit status for the goroutine that reaps the process.
		err := unix.Waitid(unix.P_PID, c.command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// Kill sends SIGKILL and waits for the exit.
func (c *Child) Kill() {
	c.Signal(syscall.SIGKILL)
	<-c.done
}

// Stop sends SIGTERM, and SIGKILL after a timeout, and waits for the exit.
func (c *Child) Stop() {
	c.Signal(syscall.SIGTERM)
	c.Signal(syscall.SIGCONT) // A paused process cannot handle SIGTERM.
	select {
	case <-c.done:
	case <-time.After(stopTimeout):
		c.Kill()
	}
}
