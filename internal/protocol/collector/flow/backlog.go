package flow

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

const (
	// A call keeps its position in the backlog for maxOrderedWait, and for at most 1/orderedWaitDivisor of its remaining time.
	maxOrderedWait, orderedWaitDivisor = 250 * time.Millisecond, 4
	// A call whose producer waits for it keeps its position until minOrderedTimeout before its deadline.
	minOrderedTimeout = timing.AttemptTimeout / 2
)

// Waiter is a call in a backlog.
type Waiter interface {
	IsFinished() bool
	GetDeadline() time.Time
	// Resume routes the call again, unless it no longer waits.
	Resume()
}

// backlog has the calls that wait for room. It is a queue while its oldest call has waited briefly, and otherwise a stack.
// After a stall, a stack would delay the oldest call until the backlog is empty, which takes seconds near the capacity. Under
// lasting overload, a queue would always send the call that is about to expire. journal/decisions/backlog-order.md has the figures.
type backlog struct {
	// entries are in the order of their arrival.
	entries []backlogEntry
	// sweepSize is the length at which the calls that ended in the backlog are removed.
	sweepSize int
}

type backlogEntry struct {
	Waiter
	// orderedUntil is the time until which later calls do not pass this one.
	orderedUntil time.Time
}

func (b *backlog) getLength() int { return len(b.entries) }

func (b *backlog) add(call Waiter, orderedUntil time.Time) {
	if len(b.entries) >= b.sweepSize {
		b.entries = slices.DeleteFunc(b.entries, backlogEntry.IsFinished)
		b.sweepSize = 2*len(b.entries) + 1
	}
	b.entries = append(b.entries, backlogEntry{call, orderedUntil})
}

// trimFinished removes the calls that have ended from both ends.
func (b *backlog) trimFinished() {
	for len(b.entries) > 0 && b.entries[0].IsFinished() {
		b.remove(0)
	}
	for len(b.entries) > 0 && b.entries[len(b.entries)-1].IsFinished() {
		b.remove(len(b.entries) - 1)
	}
}

// findNext returns the index of the call that leaves next. The backlog must not be empty.
func (b *backlog) findNext(now time.Time) int {
	if now.Before(b.entries[0].orderedUntil) {
		return 0
	}
	return len(b.entries) - 1
}

// remove returns the call at index, which must be the first or the last.
func (b *backlog) remove(index int) Waiter {
	call := b.entries[index].Waiter
	if b.entries[index] = (backlogEntry{}); index == len(b.entries)-1 {
		b.entries = b.entries[:index]
	} else {
		b.entries = b.entries[1:]
	}
	return call
}
