package flow

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Flow applies the admission.Window and Pacer of one identity at one group, and keeps the calls beyond them.
//
// A group without a majority needs its CPU to recover. The flow then pauses with
// exponential backoff, and sends one attempt at a time.
type Flow struct {
	controller *Controller
	timer      timing.Timer
	key        Key
	window     admission.Window
	pacer      admission.Pacer
	credits    creditState
	openCount  int
	// removeAt is when a verifier forgets the flow, if that stays idle.
	removeAt time.Time
	// omissionCount is the number of further attempts that may ask only a majority.
	omissionCount int
	// slowOwner is that of the last answer's feedback.
	slowOwner quorum.Slots
	// isResuming is set while calls leave the backlog together. If they are paced, all ask batchOwners.
	isResuming  bool
	batchOwners quorum.Slots
	backlog     backlog

	// failure is the cause of the last pause, until an attempt gets a verdict.
	failure     outcome.Outcome
	pauseCount  int
	pausedUntil time.Time
}

// RecordCall counts a call that is about to start or to wait.
func (f *Flow) RecordCall() {
	if !f.isResuming {
		f.pacer.RecordCall(f.controller.clock.Now())
	}
}

// IsFull reports whether a new attempt must wait.
func (f *Flow) IsFull() bool { return !f.hasRoom() || f.isPaused() }

func (f *Flow) hasRoom() bool {
	switch {
	case !f.failure.IsZero() && f.openCount > 0:
		return false
	case !f.pacer.IsActive():
		return f.openCount < f.window.GetSize()
	}
	return f.hasCredit() || f.pacer.IsLight(f.controller.clock.Now()) && f.openCount < f.pacer.GetOpenLimit()+f.credits.sentCount
}

// isPaused reports whether a failure forbids an attempt now.
func (f *Flow) isPaused() bool {
	return !f.failure.IsZero() && (f.openCount > 0 || !f.controller.clock.IsDue(f.pausedUntil))
}

// hasLightBacklog is false for the backlog that a burst has left. New calls pass that, and it waits for credits.
func (f *Flow) hasLightBacklog() bool {
	return f.backlog.getLength() <= admission.LightBurst && f.pacer.IsLight(f.controller.clock.Now())
}

// mayResume reports whether a call may leave the backlog at getSendTime.
func (f *Flow) mayResume() bool {
	return f.backlog.getLength() > 0 && f.hasRoom() && (f.hasCredit() || !f.needsCredit())
}

// getSendTime returns the time from which an attempt may start if there is room. It is not in the past.
func (f *Flow) getSendTime() time.Time {
	if f.failure.IsZero() {
		return f.controller.clock.Now()
	}
	return getLater(f.controller.clock.Now(), f.pausedUntil)
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// IsPaced reports whether the pacer is active.
func (f *Flow) IsPaced() bool { return f.pacer.IsActive() }

// IsBacklogged returns the value for clientwire.VoteRequest.
func (f *Flow) IsBacklogged() bool {
	f.backlog.trimFinished()
	return f.backlog.getLength() >= admission.LightBurst || f.isResuming && f.credits.sentCount > 0
}

// Status is a snapshot of a flow.
type Status struct {
	WindowSize    int
	BacklogLength int
	// PauseCause is zero unless the flow is paused. The caller must clone it to keep it.
	PauseCause outcome.Outcome
}

// GetStatus returns the current state.
func (f *Flow) GetStatus() Status {
	return Status{f.window.GetSize(), f.backlog.getLength(), f.failure}
}

// AddToBacklog makes call wait for room in the window. isOrdered means that its producer waits for it, so
// later calls pass it only once it is about to expire.
func (f *Flow) AddToBacklog(call Waiter, isOrdered bool) {
	now, orderedUntil := f.controller.clock.Now(), time.Time{}
	if isOrdered {
		orderedUntil = call.GetDeadline().Add(-minOrderedTimeout)
	} else if !f.IsPaced() {
		orderedUntil = now.Add(min(call.GetDeadline().Sub(now)/orderedWaitDivisor, maxOrderedWait))
	}
	f.backlog.add(call, orderedUntil)
	f.scheduleTimer()
}

// StartAttempt takes room in the window.
func (f *Flow) StartAttempt() {
	if f.openCount++; f.hasCredit() {
		f.credits.CallCount--
		f.credits.sentCount++
	}
}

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

// ChooseOwners returns the owners that an attempt must ask, and whether it omits the others, which would decline.
// chooseMajority should avoid its argument. The calls of a paced batch share their owners, and so their packets.
func (f *Flow) ChooseOwners(chooseMajority func(avoided quorum.Slots) quorum.Slots) (required quorum.Slots, omitsOthers bool) {
	isBatch, avoided := f.isResuming && f.credits.sentCount > 0, f.slowOwner
	if isBatch {
		avoided = f.credits.SlowOwner
	}
	if required = f.batchOwners; required == 0 {
		required = chooseMajority(avoided)
	}
	if isBatch {
		f.batchOwners = required
		return required, !f.credits.NeedsAllOwners
	}
	omitsOthers = f.omissionCount > 0 && (f.IsPaced() || f.IsBacklogged())
	f.omissionCount = max(f.omissionCount-1, 0)
	return required, omitsOthers
}

// RecordDecline applies the feedback of an open attempt whose optional request was declined.
func (f *Flow) RecordDecline(feedback *admission.Feedback) {
	f.omissionCount = 1 + f.controller.random.IntN(maxOmissionCount)
	f.window.StopGrowth(feedback.GetLoad(), f.openCount)
}

// RecordAnswer applies the feedback of an open attempt that ends with a result, and ends a pause.
// isHeld means that overloaded owners have prevented a majority, so even one of them counts. That pauses a paced flow.
func (f *Flow) RecordAnswer(feedback *admission.Feedback, isHeld bool) {
	if f.adjustWindow(feedback, isHeld); isHeld && f.IsPaced() {
		f.Pause(outcome.NewHold(certificate.ReasonOverloaded))
	} else {
		f.failure, f.pauseCount = outcome.Outcome{}, f.pauseCount/2
	}
}

func (f *Flow) adjustWindow(feedback *admission.Feedback, isHeld bool) {
	load := feedback.GetLoad()
	if isHeld {
		load = feedback.GetHighestLoad()
	}
	f.slowOwner = feedback.FindSlowOwner()
	f.credits.recordLoad(feedback)
	if f.pacer.Adjust(load, f.openCount); f.IsPaced() {
		f.window = admission.NewWindow(admission.LightBurst)
	} else {
		f.window.Adjust(load, f.openCount)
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
	clock := f.controller.clock
	f.removeAt = time.Time{}
	switch {
	case f.isCreditRequestDue():
		clock.SetTimer(&f.timer, clock.Now())
	case f.mayResume(), f.needsCredit() && f.credits.phase == creditNone && f.openCount == 0:
		clock.SetTimer(&f.timer, f.getSendTime())
	case f.credits.phase == creditRequested && f.backlog.getLength() <= admission.LightBurst && !f.pacer.IsLight(clock.Now()):
		clock.SetTimer(&f.timer, timing.GetEarlier(f.credits.deadline, f.pacer.GetLightTime()))
	case f.credits.phase != creditNone:
		clock.SetTimer(&f.timer, f.credits.deadline)
	case f.openCount == 0 && f.key.Client != "":
		f.removeAt = clock.Now().Add(Retention)
		clock.SetTimer(&f.timer, f.removeAt)
	}
}

// HandleTimeout implements timing.Handler.
func (f *Flow) HandleTimeout() {
	if f.openCount == 0 && !f.removeAt.IsZero() && f.controller.clock.IsDue(f.removeAt) {
		delete(f.controller.flows, f.key)
		return
	}
	f.expireCreditRequest()
	for f.backlog.trimFinished(); f.mayResume() && !f.IsFull(); f.backlog.trimFinished() {
		index := f.backlog.findNext(f.controller.clock.Now())
		if f.wouldExpire(f.backlog.entries[index]) {
			break
		}
		f.isResuming = true
		f.backlog.remove(index).Resume()
	}
	f.isResuming, f.batchOwners, f.credits.CallCount = false, 0, 0
	if f.isCreditRequestDue() {
		f.sendCreditRequest()
	}
	f.scheduleTimer()
}
