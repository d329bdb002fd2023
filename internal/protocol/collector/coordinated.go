package collector

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

func (g *group) openVerifyLink(c *Collector, slot int) *Link {
	return g.openOwnerLink(c, slot, &g.owners[slot].verifyLink, clientwire.VerifyProtocol, false)
}

// isUnresponsive reports whether link has open requests, and has answered none for coordinatorTimeout.
func (c *Collector) isUnresponsive(link *Link) bool {
	return link.openCount > 0 && c.isDue(link.activeAt.Add(coordinatorTimeout))
}

// askCoordinator sends a to one owner, or returns false if none is usable.
func (c *Collector) askCoordinator(a *attempt) bool {
	g := a.flow.group
	var chosen *Link
	for offset := 0; offset < len(g.owners) && (chosen == nil || chosen.openCount >= spillThreshold); offset++ {
		link := g.openVerifyLink(c, (g.coordinatorSlot+offset)%len(g.owners))
		if link != nil && !c.isUnresponsive(link) && (chosen == nil || link.openCount < chosen.openCount) {
			chosen = link
		}
	}
	if chosen == nil {
		return false
	}
	c.sendCoordinated(a, g.layout.Slot(chosen.Node), chosen)
	c.setTimer(&a.call.timer, getEarlier(a.deadline, c.now.Add(coordinatorTimeout)))
	return true
}

// askEndpoint starts the attempt of a call that names its verifier.
func (c *Collector) askEndpoint(call *Call) {
	a := c.openAttempt(call, nil)
	a.deadline = call.Deadline // the verifier may itself spend AttemptTimeout on votes
	c.setTimer(&call.timer, a.deadline)
	c.sendCoordinated(a, 0, c.openEndpointLink(linkAddress{call.Endpoint, clientwire.VerifyProtocol}))
}

func (c *Collector) sendCoordinated(a *attempt, slot int, link *Link) {
	a.phase, a.awaited[slot] = phaseCoordinated, link
	c.frame = c.coder.Append(c.frame[:0], &clientwire.Request{ID: a.id, Certificate: a.call.Certificate})
	c.sendRequest(link, c.frame)
}

func (c *Collector) handleResponse(link *Link, frame []byte) error {
	response := clientwire.Response{Result: new(certificate.Result)}
	if err := c.coder.Decode(frame, &response); err != nil {
		return err
	}
	c.recordReply(link)
	a, slot := c.takeAnswer(link, response.ID)
	switch {
	case a == nil:
	case response.Rejection != "":
		c.endAttempt(a, newRejection(link, response.Rejection))
	case response.Result.Reason == certificate.ReasonNoMajority:
		c.failSlot(a, slot, outcome{result: response.Result}, response.Load)
	case response.Result.Reason == certificate.ReasonUnknownCommittee && a.flow != nil:
		c.Directory.forgetEpoch(a.call.Certificate.Key)
		c.succeed(a, response.Result, response.Load)
	default:
		isMisdirected := response.IsForwarded && a.flow != nil
		if isMisdirected {
			a.flow.group.avoidCoordinator(slot)
		}
		c.succeed(a, response.Result, response.Load)
		// A response has no address book version, so a closed lookup link is the only sign of a move.
		c.refreshIfDue(isMisdirected || c.IsCoordinated && c.lookups.removeClosedLinks())
	}
	return nil
}

func (g *group) avoidCoordinator(slot int) {
	if g.coordinatorSlot == slot {
		g.coordinatorSlot = (slot + 1) % len(g.owners)
	}
}

// checkCoordinator abandons the coordinator of a if it is unresponsive, and otherwise schedules the next check.
func (c *Collector) checkCoordinator(a *attempt) {
	slot := a.getAwaited().First()
	if link := a.awaited[slot]; c.isUnresponsive(link) {
		c.abandonCoordinator(a, slot)
	} else {
		c.setTimer(&a.call.timer, getEarlier(a.deadline, c.now.Add(coordinatorTimeout)))
	}
}

// abandonCoordinator continues a with direct votes, in the time that remains of the attempt.
func (c *Collector) abandonCoordinator(a *attempt, slot int) {
	if a.flow == nil {
		c.failAttempt(a)
		return
	}
	a.flow.group.avoidCoordinator(slot)
	c.setTimer(&a.call.timer, a.deadline)
	c.startVoting(a)
}
