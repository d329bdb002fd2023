package collector

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// maxPathRoomTime is how long an attempt counts in the flow.PathWindow, so that unreachable groups cannot keep it full.
const maxPathRoomTime = time.Second

// pathState is an attempt's part in the flow.PathWindow.
type pathState struct {
	startedAt          time.Time
	hasRoom, isStalled bool
}

// awaitPathRoom adds call to the backlog of the full window.
func (c *Collector) awaitPathRoom(call *Call) {
	if call.result == nil && call.err == nil {
		call.record(outcome.NewHold(certificate.ReasonOverloaded))
	}
	c.wait(call)
	c.path.AddToBacklog((*pendingCall)(call))
}

func (c *Collector) takePathRoom(a *attempt) {
	a.path = pathState{startedAt: c.clock.Now(), hasRoom: true}
	c.path.StartAttempt()
}

func (c *Collector) releasePathRoom(a *attempt) {
	if a.path.hasRoom {
		a.path.hasRoom = false
		c.path.EndAttempt()
	}
}

// checkPath is part of the progress check of a. It reports a stall once, if stalled links prevent a majority.
func (c *Collector) checkPath(a *attempt) {
	hasTimelyVote := a.voted != 0 && !a.isCongested
	if !a.path.isStalled && !hasTimelyVote && !c.path.HasQuickVerdictSince(a.path.startedAt) {
		stalledCount := 0
		for _, link := range &a.awaited {
			if link != nil && c.pool.IsLosingPackets(link) {
				stalledCount++
			}
		}
		if a.path.isStalled = stalledCount > 0 && (a.voted|a.getAwaited()).Count()-stalledCount < a.group.Layout.Majority(); a.path.isStalled {
			c.path.RecordStall(a.group.ID)
		}
	}
	if c.clock.IsDue(a.path.startedAt.Add(maxPathRoomTime)) {
		c.releasePathRoom(a)
	}
}
