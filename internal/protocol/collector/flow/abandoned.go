package flow

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// abandonedAttempt keeps its room in the window after its call has ended. The owners work on it anyway,
// and their replies report the load. Callers that time out and retry would otherwise never be slowed.
type abandonedAttempt struct {
	flow     *Flow
	id       clientwire.RequestID
	layout   topology.Layout
	timer    timing.Timer
	feedback admission.Feedback
	// missingCount is the number of votes or holds that end the attempt.
	missingCount int
}

// AbandonAttempt takes room in the window until missingCount further replies to id have arrived, or until deadline.
func (f *Flow) AbandonAttempt(id clientwire.RequestID, layout topology.Layout, feedback *admission.Feedback, missingCount int, deadline time.Time) {
	if missingCount <= 0 || !f.failure.IsZero() { // A paused flow needs new attempts to find the end of the outage.
		return
	}
	a := &abandonedAttempt{flow: f, id: id, layout: layout, feedback: *feedback, missingCount: missingCount}
	a.timer.Handler, f.controller.abandoned[id] = a, a
	f.openCount++
	f.controller.clock.SetTimer(&a.timer, deadline)
}

// HandleLateReply applies the reply of owner, if id is that of an abandoned attempt.
func (c *Controller) HandleLateReply(id clientwire.RequestID, owner topology.NodeID, load clientwire.Load, isDeclined bool) {
	a := c.abandoned[id]
	if a == nil {
		return
	}
	if a.feedback[a.layout.Slot(owner)] = load; isDeclined {
		a.flow.RecordDecline(&a.feedback)
	} else if a.missingCount--; a.missingCount == 0 {
		a.flow.adjustWindow(&a.feedback, false)
		a.HandleTimeout()
	}
}

// HandleTimeout implements timing.Handler.
func (a *abandonedAttempt) HandleTimeout() {
	a.flow.controller.clock.StopTimer(&a.timer)
	delete(a.flow.controller.abandoned, a.id)
	a.flow.EndAttempt()
}
