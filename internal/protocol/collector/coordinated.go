package collector

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// askCoordinator sends a to one owner, or returns false if none is usable.
func (c *Collector) askCoordinator(a *attempt) bool {
	chosen := a.group.ChooseCoordinator()
	if chosen == nil {
		return false
	}
	c.sendCoordinated(a, a.group.Layout.Slot(chosen.Node), chosen)
	c.clock.SetTimer(&a.call.timer, timing.GetEarlier(a.deadline, c.clock.Now().Add(linkpool.CoordinatorTimeout)))
	return true
}

// askEndpoint starts the attempt of a call that names its verifier.
func (c *Collector) askEndpoint(call *Call) {
	a := c.openAttempt(call)
	a.deadline = call.Deadline // the verifier may itself spend timing.AttemptTimeout on votes
	c.clock.SetTimer(&call.timer, a.deadline)
	c.sendCoordinated(a, 0, c.pool.OpenEndpointLink(linkpool.Address{Endpoint: call.Endpoint, Protocol: clientwire.VerifyProtocol}))
}

func (c *Collector) sendCoordinated(a *attempt, slot int, link *Link) {
	a.phase, a.awaited[slot] = phaseCoordinated, link
	c.frame = c.coder.Append(c.frame[:0], &clientwire.Request{
		ID: a.id, Certificate: a.call.Certificate, IsBacklogged: a.flow != nil && a.flow.IsBacklogged(), IsRetry: a.call.isRetry(),
	})
	c.pool.Send(link, c.frame)
}

func (c *Collector) handleResponse(link *Link, frame []byte) error {
	response := clientwire.Response{Result: new(certificate.Result)}
	if err := c.coder.Decode(frame, &response); err != nil {
		return err
	}
	c.pool.RecordReply(link)
	a, slot := c.attempts.takeAnswer(link, response.ID)
	switch {
	case a == nil:
	case response.Rejection != "":
		c.endAttempt(a, outcome.NewRejection(link.Endpoint, response.Rejection))
	case response.Load.IsForgeryHeld:
		c.recordForgeryHold(a.call)
		c.endAttempt(a, outcome.NewHold(certificate.ReasonOverloaded))
	case response.Result.Reason == certificate.ReasonNoMajority:
		c.failSlot(a, slot, outcome.Outcome{Result: response.Result})
	case response.Result.Reason == certificate.ReasonUnknownCommittee && a.flow != nil:
		c.Directory.ForgetEpoch(a.call.Certificate.Key)
		c.succeed(a, response.Result)
	default:
		isMisdirected := response.IsForwarded && a.flow != nil
		if isMisdirected {
			a.group.AvoidCoordinator(slot)
		}
		a.feedback.SetAll(response.Load)
		c.succeed(a, response.Result)
		// A response has no address book version, so a closed lookup link is the only sign of a move.
		c.lookups.RefreshIfDue(isMisdirected || c.IsCoordinated && c.lookups.RemoveClosedLinks())
	}
	return nil
}

// checkCoordinator abandons the coordinator of a if it is unresponsive, and otherwise schedules the next check.
func (c *Collector) checkCoordinator(a *attempt) {
	slot := a.getAwaited().First()
	if link := a.awaited[slot]; c.pool.IsUnresponsive(link) {
		c.abandonCoordinator(a, slot)
	} else {
		c.clock.SetTimer(&a.call.timer, timing.GetEarlier(a.deadline, c.clock.Now().Add(linkpool.CoordinatorTimeout)))
	}
}

// abandonCoordinator continues a with direct votes, in the time that remains of the attempt.
func (c *Collector) abandonCoordinator(a *attempt, slot int) {
	if a.flow == nil {
		c.failAttempt(a)
		return
	}
	a.group.AvoidCoordinator(slot)
	c.clock.SetTimer(&a.call.timer, a.deadline)
	c.startVoting(a)
}
