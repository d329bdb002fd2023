package flow

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Flow bounds the open attempts of one identity at one group, so that excess calls
// wait in the client, where they cost the mesh nothing. The bound is per group
// because owners that each shed different requests would leave few with a majority.
//
// Among thousands of clients even one open attempt each may be too many, and a group
// without a majority needs its CPU to recover. In both cases the flow pauses with
// exponential backoff, and then sends one attempt at a time.
type Flow struct {
	controller *Controller
	timer      timing.Timer
	key        Key
	window     float64
	openCount  int
	// backlog is a stack. Under lasting overload a queue would always send the call
	// that is about to expire, and none would finish in time.
	backlog []Waiter
	// sweepSize is the length at which the calls that ended in the backlog are removed.
	sweepSize int

	// failure is the cause of the last pause, until an attempt gets a verdict.
	failure     outcome.Outcome
	pauseCount  int
	pausedUntil time.Time
}

// IsFull reports whether a new attempt must wait.
func (f *Flow) IsFull() bool {
	if !f.failure.IsZero() {
		return f.openCount > 0 || !f.controller.clock.IsDue(f.pausedUntil)
	}
	return f.openCount >= int(f.window)
}

// Status is a snapshot of a flow.
type Status struct {
	Window        float64
	BacklogLength int
	// PauseCause is zero unless the flow is paused. The caller must clone it to keep it.
	PauseCause outcome.Outcome
}

// GetStatus returns the current state.
func (f *Flow) GetStatus() Status { return Status{f.window, len(f.backlog), f.failure} }

// AddToBacklog makes call wait for room in the window. With isOrdered it leaves the backlog after
// the earlier calls, unless the next of those is about to expire.
func (f *Flow) AddToBacklog(call Waiter, isOrdered bool) {
	if len(f.backlog) >= f.sweepSize {
		f.backlog = slices.DeleteFunc(f.backlog, Waiter.IsFinished)
		f.sweepSize = 2*len(f.backlog) + 1
	}
	index := len(f.backlog)
	if isOrdered && index > 0 && f.backlog[index-1].GetDeadline().Sub(f.controller.clock.Now()) >= timing.AttemptTimeout/2 {
		index = 0
	}
	f.backlog = slices.Insert(f.backlog, index, call)
	f.scheduleTimer()
}

// StartAttempt takes room in the window.
func (f *Flow) StartAttempt() { f.openCount++ }

// EndAttempt returns the room that StartAttempt took.
func (f *Flow) EndAttempt() {
	f.openCount--
	f.scheduleTimer()
}

// RecordMajority ends a pause whose cause was the lack of a majority.
func (f *Flow) RecordMajority() {
	if f.failure.GetRank() < outcome.RankSpecific {
		f.failure = outcome.Outcome{}
	}
}

// AdjustWindow applies the load that an attempt reported: a hold halves the window, congestion
// shrinks it slowly, and a normal verdict grows it. f.openCount still includes that attempt.
func (f *Flow) AdjustWindow(load clientwire.Load) {
	if load == clientwire.LoadShed && f.window == 1 && f.openCount == 1 {
		f.Pause(outcome.NewHold(certificate.ReasonOverloaded))
		return
	}
	f.failure, f.pauseCount = outcome.Outcome{}, f.pauseCount/2
	if load == clientwire.LoadShed {
		f.window = max(min(f.window, float64(f.openCount))/2, 1)
	} else if load != clientwire.LoadNormal {
		f.window = max(min(f.window, float64(f.openCount+1))-windowDecrease, 1)
	} else if f.window < InitialWindow || float64(f.openCount) > f.window/2 {
		f.window = min(f.window+windowIncrease, maxWindow)
	}
}

// Pause starts no attempt until a backoff has passed, and then one at a time. Waiting calls report cause.
func (f *Flow) Pause(cause outcome.Outcome) {
	// Attempts that fail together count as one failure.
	if f.failure.IsZero() || f.controller.clock.IsDue(f.pausedUntil) {
		f.pausedUntil = f.controller.clock.Now().Add(timing.DrawBackoff(f.controller.random, timing.FirstRetryDelay, f.pauseCount))
		f.pauseCount = min(f.pauseCount+1, 8)
	}
	f.failure = cause
}

// scheduleTimer sets the timer that resumes the backlog or, on a verifier, removes the idle
// flow. The backlog resumes in a later event. Resuming it here would recurse once for each
// attempt that fails at once.
func (f *Flow) scheduleTimer() {
	switch {
	case len(f.backlog) > 0 && !f.IsFull():
		f.controller.clock.SetTimer(&f.timer, f.controller.clock.Now())
	case len(f.backlog) > 0 && f.openCount == 0:
		f.controller.clock.SetTimer(&f.timer, f.pausedUntil)
	case f.openCount == 0 && f.key.Client != "":
		f.controller.clock.SetTimer(&f.timer, f.controller.clock.Now().Add(Retention))
	}
}

// HandleTimeout implements timing.Handler.
func (f *Flow) HandleTimeout() {
	if len(f.backlog) == 0 {
		if f.openCount == 0 && f.key.Client != "" {
			delete(f.controller.flows, f.key)
		}
		return
	}
	for last := len(f.backlog) - 1; last >= 0 && !f.IsFull(); last = len(f.backlog) - 1 {
		call := f.backlog[last]
		f.backlog[last], f.backlog = nil, f.backlog[:last]
		call.Resume()
	}
	f.scheduleTimer()
}
