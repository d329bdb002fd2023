package collector

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// askCoordinator sends a to one owner, or returns false if none is usable.
func (c *Collector) askCoordinator(a *attempt) bool {
	g := a.group
	chosen := g.ChooseCoordinator()
	if chosen == nil {
		return false
	}
	c.sendCoordinated(a, g.Layout.Slot(chosen.Node), chosen)
	c.clock.SetTimer(&a.call.timer, getEarlier(a.deadline, c.clock.Now().Add(linkpool.CoordinatorTimeout)))
	return true
}

// askEndpoint starts the attempt of a call that names its verifier.
func (c *Collector) askEndpoint(call *Call) {
	a := c.openAttempt(call)
	a.deadline = call.Deadline // the verifier may itself spend AttemptTimeout on votes
	c.clock.SetTimer(&call.timer, a.deadline)
	if link := c.links.OpenEndpointLink(linkpool.Address{Endpoint: call.Endpoint, Protocol: clientwire.VerifyProtocol}); link != nil {
		c.sendCoordinated(a, 0, link)
	} else {
		c.endAttempt(a, outcome.Outcome{Err: c.links.NewLimitError()})
	}
}

func (c *Collector) sendCoordinated(a *attempt, slot int, link *Link) {
	a.phase, a.awaited[slot] = phaseCoordinated, link
	c.frame = c.coder.Append(c.frame[:0], &clientwire.Request{ID: a.id, Certificate: a.call.Certificate})
	c.links.Send(link, c.frame)
}

func (c *Collector) handleResponse(link *Link, frame []byte) error {
	response := clientwire.Response{Result: new(certificate.Result)}
	if err := c.coder.Decode(frame, &response); err != nil {
		return err
	}
	c.links.RecordReply(link)
	a, slot := c.attempts.takeAnswer(link, response.ID)
	switch {
	case a == nil:
		c.abandoned.HandleAnswer(response.ID, response.Load)
	case response.Rejection != "":
		c.endAttempt(a, newRejection(link, response.Rejection))
	case response.Result.Reason == certificate.ReasonNoMajority:
		c.failSlot(a, slot, outcome.Outcome{Result: response.Result}, response.Load)
	default:
		isMisdirected := response.IsForwarded && a.flow != nil
		if isMisdirected {
			a.group.AvoidCoordinator(slot)
		}
		c.succeed(a, response.Result, response.Load)
		c.lookups.RefreshIfDue(isMisdirected)
	}
	return nil
}

// checkCoordinator abandons the coordinator of a if it is unresponsive, and otherwise schedules the next check.
func (c *Collector) checkCoordinator(a *attempt) {
	slot := a.getAwaited().First()
	if link := a.awaited[slot]; link.IsUnresponsive(linkpool.CoordinatorTimeout) {
		c.abandonCoordinator(a, slot)
	} else {
		c.clock.SetTimer(&a.call.timer, getEarlier(a.deadline, c.clock.Now().Add(linkpool.CoordinatorTimeout)))
	}
}

// abandonCoordinator continues a with direct votes. The deadline stays, because it bounds the time to a hold.
func (c *Collector) abandonCoordinator(a *attempt, slot int) {
	if a.flow == nil {
		c.failAttempt(a)
		return
	}
	a.group.AvoidCoordinator(slot)
	c.clock.SetTimer(&a.call.timer, a.deadline)
	c.startVoting(a)
}
