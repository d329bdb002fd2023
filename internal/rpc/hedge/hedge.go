// Package hedge sends an idempotent RPC to one verifier after another until one answers.
// It does not wait for a slow verifier before it asks the next.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
)

const progressInterval = 3 * time.Second

// Policy says when CallAny asks the next target, and when it gives up.
type Policy struct {
	// Delay is how long a call may stay unanswered before the next one starts.
	Delay time.Duration
	// RetryInterval is how long a failed target waits for another call. With 0 it gets none.
	RetryInterval time.Duration
	// IsPermanent reports whether every target would return err.
	IsPermanent func(err error) bool
	// ReportProgress, if not nil, gets the most informative error so far, every few seconds.
	ReportProgress func(failure error)
}

// CallAny calls targets in order, and returns the first response with its target. It fails with the
// first permanent error, or with the most informative one when ctx ends or all targets have failed.
// An error names its target. Calls that are still open when CallAny returns are canceled.
func CallAny[Target, Response any](ctx context.Context, policy Policy, targets []Target, call func(context.Context, Target) (*Response, error)) (*Response, Target, error) {
	type reply struct {
		target   Target
		response *Response
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle, replies := make(chan Target, len(targets)), make(chan reply, len(targets))
	for _, target := range targets {
		idle <- target
	}
	var noTarget Target
	var asked []string
	var hasFailed bool
	var delayEnd <-chan time.Time
	failure, progress := errors.New("no verifier has answered"), time.Tick(progressInterval)
	// next is nil, which blocks, while the latest call is within its delay.
	for next, usableCount := idle, len(targets); usableCount > 0 && ctx.Err() == nil; {
		select {
		case target := <-next:
			next, delayEnd = nil, time.After(policy.Delay)
			if !hasFailed {
				asked = append(asked, fmt.Sprint(target))
				failure = errors.New("no answer from " + strings.Join(asked, ", "))
			}
			go func() {
				response, err := call(ctx, target)
				replies <- reply{target, response, err}
			}()
		case <-delayEnd:
			next = idle
		case received := <-replies:
			if received.err == nil {
				return received.response, received.target, nil
			}
			err := fmt.Errorf("%v: %w", received.target, received.err)
			if policy.IsPermanent(err) {
				return nil, noTarget, err
			}
			// A verifier's own explanation says more than another's connection error.
			if connect.IsWireError(err) || !connect.IsWireError(failure) {
				failure = err
			}
			next, hasFailed = idle, true
			if policy.RetryInterval == 0 {
				usableCount--
			} else {
				time.AfterFunc(policy.RetryInterval, func() { idle <- received.target })
			}
		case <-progress:
			if policy.ReportProgress != nil {
				policy.ReportProgress(failure)
			}
		case <-ctx.Done():
		}
	}
	return nil, noTarget, failure
}
