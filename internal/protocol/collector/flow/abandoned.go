package flow

import (
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// AbandonedAttempts keeps the window slots of the attempts whose calls have ended. The owners work on their requests
// anyway, and their answers report the load. Callers that time out and retry would otherwise never be slowed.
type AbandonedAttempts struct {
	clock *timing.Clock
	byID  map[clientwire.RequestID]*abandonedAttempt
}

type abandonedAttempt struct {
	set   *AbandonedAttempts
	timer timing.Timer
	id    clientwire.RequestID
	flow  *Flow
	start AttemptStart
	// missingCount is the number of answers that would have ended the attempt.
	missingCount int
	load         clientwire.Load
}

// NewAbandonedAttempts returns an empty set.
func NewAbandonedAttempts(clock *timing.Clock) *AbandonedAttempts {
	return &AbandonedAttempts{clock: clock, byID: make(map[clientwire.RequestID]*abandonedAttempt)}
}

// Add takes a slot of f until missingCount answers to id have arrived. It ignores
// a flow that an outage has paused, which needs new attempts to find the outage's end.
func (s *AbandonedAttempts) Add(id clientwire.RequestID, f *Flow, start AttemptStart, missingCount int) {
	if missingCount <= 0 || !f.failure.IsZero() && f.gap == 0 {
		return
	}
	a := &abandonedAttempt{set: s, id: id, flow: f, start: start, missingCount: missingCount}
	a.timer.Handler, s.byID[id] = a, a
	f.openCount++
	s.clock.SetTimer(&a.timer, start.time.Add(timing.AttemptTimeout))
}

// HandleAnswer applies an answer for which no attempt waits.
func (s *AbandonedAttempts) HandleAnswer(id clientwire.RequestID, load clientwire.Load) {
	a := s.byID[id]
	if a == nil {
		return
	}
	a.load = max(a.load, load)
	if a.missingCount--; a.missingCount == 0 {
		a.flow.adjustWindow(a.start, a.load)
		a.HandleTimeout()
	}
}

// HandleClose stops the waits for answers that link may have lost.
func (s *AbandonedAttempts) HandleClose(link *linkpool.Link) {
	if len(s.byID) == 0 || !link.HasGroup() || !link.HasOpenRequests() {
		return
	}
	for _, handler := range s.clock.ListHandlers() { // Unlike the map, these have a reproducible order.
		if a, isAbandoned := handler.(*abandonedAttempt); isAbandoned && link.IsInGroup(a.flow.group.links) {
			a.HandleTimeout()
		}
	}
}

func (a *abandonedAttempt) HandleTimeout() {
	a.set.clock.StopTimer(&a.timer)
	delete(a.set.byID, a.id)
	a.flow.EndAttempt()
}
