package registrylog

import (
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// waiter is a caller that waits for a condition on the log.
type waiter struct {
	subject  string
	deadline time.Time
	poll     func() (isDone bool, err error)
	done     func(error)
	// newUpdate is set while the waiter has an update to propose.
	newUpdate authority.Signed
	// extension is that of an entry with newUpdate.
	extension registry.Extension
	// maxRestoreID is the highest restore ID of the registry group after which newUpdate may be proposed.
	maxRestoreID uint64
	// bindings must be complete before newUpdate is proposed.
	bindings *bindingQuery
}

// waiterList has the callers that wait for the log.
type waiterList struct {
	host    *host.Host
	fork    *forkState
	waiters []*waiter
}

func (l *waiterList) addWaiter(w *waiter) {
	switch isDone, err := w.poll(); {
	case l.host.Err() != nil:
		// The driver may discard a failed verifier before the waiter's deadline.
		w.done(fmt.Errorf("%w: %w", host.ErrUnavailable, l.host.Err()))
	case l.fork.splitView != nil:
		w.done(fmt.Errorf("%w: %w", host.ErrUnavailable, l.fork.splitView))
	case isDone || err != nil:
		w.done(err)
	case len(l.waiters) >= MaxWaiters:
		w.done(fmt.Errorf("%w: %d requests already wait for the registry log", host.ErrUnavailable, MaxWaiters))
	default:
		l.waiters = append(l.waiters, w)
	}
}

// completeWaiters ends the waiters that check selects. A callback may add one.
func (l *waiterList) completeWaiters(check func(*waiter) (bool, error)) {
	var completions []func()
	l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
		isDone, err := check(w)
		if isDone || err != nil {
			completions = append(completions, func() { w.done(err) })
		}
		return isDone || err != nil
	})
	for _, complete := range completions {
		complete()
	}
}

func (l *waiterList) pollWaiters() {
	l.completeWaiters(func(w *waiter) (bool, error) { return w.poll() })
}

func (l *waiterList) expireWaiters() {
	l.completeWaiters(func(w *waiter) (bool, error) {
		if !l.host.IsDue(w.deadline) {
			return false, nil
		}
		if w.newUpdate != nil {
			if err := w.bindings.checkComplete(); err != nil {
				return true, fmt.Errorf("%w: timed out waiting for %w", host.ErrUnavailable, err)
			}
		}
		return true, fmt.Errorf("%w: timed out waiting for %s", host.ErrUnavailable, w.subject)
	})
}

// findNewUpdate returns a waiter that has an update to propose, or nil.
func (l *waiterList) findNewUpdate() *waiter {
	for _, w := range l.waiters {
		// A restore's entry may have arrived since the last poll.
		if w.newUpdate != nil && checkNoLaterRestore(l.host.Registry, w.maxRestoreID) == nil && w.bindings.checkComplete() == nil {
			return w
		}
	}
	return nil
}

func (l *waiterList) failWaiters() {
	l.completeWaiters(func(*waiter) (bool, error) { return true, fmt.Errorf("%w: %w", host.ErrUnavailable, l.host.Err()) })
}

func (l *waiterList) isEmpty() bool { return len(l.waiters) == 0 }
