package flow

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Call is a call in a backlog.
type Call interface {
	// IsWaiting reports whether the call waits, and IsFinished whether it has ended.
	IsWaiting() bool
	IsFinished() bool
	GetDeadline() time.Time
	// Resume ends the wait.
	Resume()
}

// Flow bounds the open attempts of one identity at one group, so that excess calls
// wait in the client, where they cost the mesh nothing. The bound is per group
// because owners that each shed different requests would leave few with a majority.
//
// Among thousands of clients even one open attempt each may be too many, so congestion then opens a gap
// between the attempts. After a hold, and while a group without a majority needs its CPU to recover,
// the flow pauses with exponential backoff, and sends one attempt at a time. See journal/overload.md.
type Flow struct {
	timer     timing.Timer
	group     *Group
	client    string
	window    float64
	openCount int
	// gap is the mean time from the end of an attempt to the start of the next.
	gap time.Duration
	// overdueAt is when the open attempts have had no answer for longer than is usual.
	overdueAt time.Time
	// isBelowThreshold describes the last verdict.
	isBelowThreshold bool
	// backlog is a stack. Under lasting overload a queue would always send the call
	// that is about to expire, and none would finish in time.
	backlog []Call
	// sweepSize is the length at which the calls that ended in the backlog are removed.
	sweepSize int

	// failure is the cause of the last pause, until an attempt gets a verdict.
	failure     outcome.Outcome
	pauseCount  int
	pausedUntil time.Time
}

// IsFull reports whether a call must wait in the backlog.
func (f *Flow) IsFull() bool {
	now := f.group.clock.Now()
	switch {
	case now.Before(f.pausedUntil):
		return true
	case !f.failure.IsZero():
		return f.openCount > 0
	case f.openCount >= MaxOverdueCount && now.After(f.overdueAt) && f.group.hasBusyOwner(now):
		return true // At the start of a burst, the signals wait behind the requests of all clients.
	}
	return f.openCount >= int(f.window)
}

// AttemptStart describes a flow at the start of an attempt.
type AttemptStart struct {
	time time.Time
	// isInBurst means that more attempts were open than one of thousands of clients has. A smaller
	// window then removes the excess, and a gap would leave the group idle.
	isInBurst bool
}

// GetFailure returns the cause of the last pause, or zero if an attempt has had a verdict since.
func (f *Flow) GetFailure() outcome.Outcome { return f.failure.Clone() }

// IsBelowThreshold reports whether the last verdict refused a certificate below the threshold.
func (f *Flow) IsBelowThreshold() bool { return f.isBelowThreshold }

// Enqueue adds call to the top of the backlog. With isOrdered it goes to the bottom, unless the next call
// has less than half of an attempt's time left, which is a sign of lasting overload.
func (f *Flow) Enqueue(call Call, isOrdered bool) {
	if len(f.backlog) >= f.sweepSize {
		f.backlog = slices.DeleteFunc(f.backlog, Call.IsFinished)
		f.sweepSize = 2*len(f.backlog) + 1
	}
	index := len(f.backlog)
	if isOrdered && index > 0 && f.backlog[index-1].GetDeadline().Sub(f.group.clock.Now()) >= timing.AttemptTimeout/2 {
		index = 0
	}
	f.backlog = slices.Insert(f.backlog, index, call)
	f.schedule()
}

// BeginAttempt takes a slot of the window until EndAttempt.
func (f *Flow) BeginAttempt() AttemptStart {
	now := f.group.clock.Now()
	if f.openCount == 0 {
		f.overdueAt = now.Add(f.group.links.GetStallCheckDelay())
	}
	f.openCount++
	return AttemptStart{time: now, isInBurst: f.openCount > MaxOverdueCount}
}

// EndAttempt frees a slot of the window.
func (f *Flow) EndAttempt() {
	f.openCount--
	f.schedule()
}

// RecordProgress gives the open attempts the usual latency again before they are overdue.
func (f *Flow) RecordProgress() {
	f.postponeOverdue(f.group.clock.Now().Add(f.group.links.GetStallCheckDelay()))
}

// ExpectDelay records that an owner delays its vote for another reason than its load, at most until deadline.
func (f *Flow) ExpectDelay(deadline time.Time) {
	f.postponeOverdue(deadline)
	f.schedule()
}

func (f *Flow) postponeOverdue(until time.Time) {
	if until.After(f.overdueAt) {
		f.overdueAt = until
	}
}

// RecordVerdict applies the load and the reason that came with an open attempt's verdict.
func (f *Flow) RecordVerdict(start AttemptStart, load clientwire.Load, reason certificate.Reason) {
	f.adjustWindow(start, load)
	f.isBelowThreshold = reason == certificate.ReasonBelowThreshold
}

// RecordShedding records that an open attempt has failed because an owner shed it.
func (f *Flow) RecordShedding(start AttemptStart) { f.adjustWindow(start, clientwire.LoadShed) }

// adjustWindow applies the load that an attempt reported: a hold halves the window, congestion shrinks it slowly,
// and a normal verdict grows it. f.openCount still includes that attempt.
//
// Below a window of one, the gap grows by the attempt's latency. That moves the time which the
// requests of all clients spend in the owners' queues into their gaps, within one round.
func (f *Flow) adjustWindow(start AttemptStart, load clientwire.Load) {
	f.RecordProgress()
	wasSingle := f.window < 2
	if load == clientwire.LoadShed && f.window == 1 && f.openCount == 1 {
		f.Pause(outcome.NewHold(certificate.ReasonOverloaded))
	} else {
		f.failure, f.pauseCount, f.pausedUntil = outcome.Outcome{}, f.pauseCount/2, time.Time{}
	}
	switch {
	case load == clientwire.LoadShed:
		f.window = max(min(f.window, float64(f.openCount))/2, 1)
	case load != clientwire.LoadNormal:
		f.window = max(min(f.window, float64(f.openCount+1))-windowDecrease, 1)
	case f.gap > 0 && slices.ContainsFunc(f.backlog, Call.IsWaiting):
		f.gap = max(f.gap*4/5-gapDecrease, 0)
	case f.gap > 0:
		f.gap = 0
	case f.window < InitialWindow || float64(f.openCount) > f.window/2:
		f.window = min(f.window+windowIncrease, maxWindow)
	}
	if load != clientwire.LoadNormal && f.window < 2 && (wasSingle || load == clientwire.LoadShed) && !start.isInBurst {
		f.gap = min(f.gap+f.group.clock.Now().Sub(start.time), maxGap)
	}
	if f.gap > 0 {
		if end := f.group.clock.Now().Add(timing.AddJitter(f.group.random, f.gap)); end.After(f.pausedUntil) {
			f.pausedUntil = end
		}
	}
}

// Pause stops new attempts for a backoff, because of cause.
func (f *Flow) Pause(cause outcome.Outcome) {
	// Attempts that fail together count as one failure.
	if f.failure.IsZero() || f.group.clock.IsDue(f.pausedUntil) {
		f.pausedUntil = f.group.clock.Now().Add(timing.DrawBackoff(f.group.random, timing.FirstRetryDelay, f.pauseCount))
		f.pauseCount = min(f.pauseCount+1, 8)
	}
	f.failure = cause
}

// schedule sets the timer that resumes the backlog or, on a verifier, removes the idle
// flow. The backlog resumes in a later event. Resuming it here would recurse once for each
// attempt that fails at once.
func (f *Flow) schedule() {
	switch {
	case len(f.backlog) > 0 && !f.IsFull():
		f.group.clock.SetTimer(&f.timer, f.group.clock.Now())
	case len(f.backlog) > 0 && f.openCount == 0:
		f.group.clock.SetTimer(&f.timer, f.pausedUntil)
	case f.openCount == 0 && f.client != "":
		f.group.clock.SetTimer(&f.timer, f.group.clock.Now().Add(Retention))
	}
}

// HandleTimeout implements timing.Handler.
func (f *Flow) HandleTimeout() {
	if len(f.backlog) == 0 {
		if f.openCount == 0 && f.client != "" {
			delete(f.group.flows, f.client)
		}
		return
	}
	for last := len(f.backlog) - 1; last >= 0 && !f.IsFull(); last = len(f.backlog) - 1 {
		call := f.backlog[last]
		f.backlog[last], f.backlog = nil, reuse.ShrinkSlice(f.backlog[:last])
		if call.IsWaiting() {
			call.Resume()
		}
	}
	f.schedule()
}
