package collector

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// HandleConnect reports the identity in the TLS certificate at the other end of
// link. After an error the driver must close the connection without sending.
func (c *Collector) HandleConnect(link *Link, node topology.NodeID, generation topology.KeyGeneration) error {
	if err := c.pool.HandleConnect(link, node, generation); err != nil {
		return err
	}
	if link.HadQuickHandshake() {
		c.path.RecordQuickHandshake()
	}
	if group, isReconnected := c.pool.FindReconnectedGroup(link); isReconnected {
		c.flows.HandleReconnect(group)
	}
	return nil
}

// HandleFrame processes a frame from link. After an error the driver must close the connection.
func (c *Collector) HandleFrame(link *Link, frame []byte) error {
	if !link.IsOpen() {
		return nil
	}
	if link.Protocol == clientwire.VerifyProtocol {
		return c.handleResponse(link, frame)
	}
	message, err := c.decoder.Decode(frame)
	if err != nil {
		return err
	}
	c.pool.RecordSiteAnswer(link)
	if _, isPing := message.(*clientwire.Ping); isPing {
		return nil
	}
	if credit, isCredit := message.(*clientwire.Credit); isCredit {
		if link.HasOwner() {
			c.flows.HandleCredit(c.Directory.GetLayout(), link.Node, credit)
		}
		return nil
	}
	if proofs, isProofs := message.(*clientwire.Proofs); isProofs {
		c.handleProofs(link, proofs)
		return nil
	}
	if reply, isReply := message.(*clientwire.LookupReply); isReply && reply.ID == clientwire.AnnouncementID {
		c.lookups.HandleAnnouncement(link, reply)
		return nil
	}
	c.pool.RecordReply(link)
	switch m := message.(type) {
	case *clientwire.Vote:
		c.pool.RecordVote(link)
		c.lookups.RecordAnswer(link)
		if !c.deferToSignatureCheck(link, m) {
			c.handleVote(link, m)
		}
	case *clientwire.LookupReply:
		c.lookups.RecordAnswer(link)
		c.lookups.HandleReply(link, m)
		c.pool.CloseIfAlias(link)
	case *clientwire.Abstention:
		c.handleAbstention(link, m)
	default:
		return fmt.Errorf("%s sent the request %T", link.Endpoint, message)
	}
	return nil
}

func (c *Collector) handleAbstention(link *Link, m *clientwire.Abstention) {
	failure := outcome.NewHold(certificate.ReasonNoMajority)
	switch m.Reason {
	case certificate.ReasonOverloaded, certificate.ReasonUnknownCommittee:
		failure = outcome.NewHold(m.Reason)
	}
	if m.Rejection != "" {
		failure = outcome.NewRejection(link.Endpoint, m.Rejection)
	}
	if c.lookups.HandleAbstention(link, m.ID, failure) {
		return
	}
	if a, slot := c.attempts.takeAnswer(link, m.ID); a != nil {
		a.feedback[slot] = m.Load
		if m.IsMisrouted || m.Reason == certificate.ReasonUnknownCommittee {
			c.Directory.ForgetEpoch(a.call.Certificate.Key)
			a.isMisrouted = true
			a.serving |= bitset.Only(slot)
		} else if m.IsKeySpecific {
			a.isSprayed = a.isSprayed || failure.IsOverloaded() && !m.Load.IsForgeryHeld
			a.serving |= bitset.Only(slot)
		} else if m.Reason == certificate.ReasonNoMajority && m.Rejection == "" {
			a.disconnected |= bitset.Only(slot) // It may be ready by the next progress check.
		}
		if m.IsDeclined && a.phase == phaseVoting && a.optional.slots.Has(slot) {
			a.optional.declined |= bitset.Only(slot)
			a.flow.RecordDecline(&a.feedback)
			c.advanceVoting(a)
		} else {
			c.failSlot(a, slot, failure)
		}
	} else {
		c.flows.HandleLateReply(m.ID, link.Node, m.Load, m.IsDeclined)
	}
	if link.HasOwner() && c.lastResultAt.After(link.VotedAt) { // other owners decide without this one
		c.lookups.HandleMissingVote(link)
	}
}

// HandleClose reports that link has closed, or could not connect.
func (c *Collector) HandleClose(link *Link, cause error) {
	if !link.IsOpen() {
		return
	}
	c.pool.HandleClose(link, cause)
	failure := outcome.Outcome{Err: cause}
	c.lookups.HandleClose(link, failure)
	affected := c.attempts.listAwaiting(link)
	if len(affected) > 0 && IsDescriptorError(cause) {
		if first := c.attempts.byID[affected[0]]; first.phase == phaseVoting && c.pool.FreeDescriptor(first.group, link) {
			for _, id := range affected { // their next progress check dials again
				a := c.attempts.byID[id]
				a.progressCheckAt = c.clock.Now().Add(linkpool.DescriptorReleaseDelay)
				c.scheduleVotingTimeout(a)
			}
			return
		}
	}
	for _, id := range affected {
		if a, slot := c.attempts.takeAnswer(link, id); a != nil {
			a.disconnected |= bitset.Only(slot)
			if a.phase == phaseVoting && link.MayRedialAtOnce() && !a.group.IsSkipped(slot) && a.repair.requestCounts[slot] < clientwire.MaxRequestsPerAttempt {
				c.askOwners(a, bitset.Only(slot), true)
			}
			c.failSlot(a, slot, failure)
		}
	}
}
