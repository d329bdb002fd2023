package supervisor

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const (
	progressInterval = 5 * time.Second
	exitReportDelay  = 200 * time.Millisecond
)

var (
	errAllExited = errors.New("every node has exited")
	// ErrStillWaiting is the cause in Monitor's reports of a slow start.
	ErrStillWaiting = errors.New("still waiting")
)

// Monitor watches the started nodes until ctx ends or all have exited. It
// reports each exit, and what a slow start waits for. It calls onReady once,
// when every node that still runs is ready.
func (s *Supervisor) Monitor(ctx context.Context, report func(error), onReady func(readyCount int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	processes := s.ListProcesses()
	var exitCount atomic.Int64
	notifyOnExit(ctx, processes, func(process *Process) {
		// Ctrl-C reaches the nodes too, and one may exit before ctx ends.
		select {
		case <-ctx.Done():
			return
		case <-time.After(exitReportDelay):
		}
		report(process.DescribeExit())
		if int(exitCount.Add(1)) == len(processes) {
			cancel(errAllExited)
		}
	})
	for _, process := range processes {
		for ctx.Err() == nil {
			attempt, cancelAttempt := context.WithTimeoutCause(ctx, progressInterval, ErrStillWaiting)
			err := process.WaitUntilReady(attempt)
			cancelAttempt()
			if !errors.Is(err, ErrStillWaiting) {
				break
			}
			report(err)
		}
	}
	if running := slices.DeleteFunc(slices.Clone(processes), (*Process).HasExited); ctx.Err() == nil && len(running) > 0 {
		if err := onReady(len(running)); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return context.Cause(ctx)
}
