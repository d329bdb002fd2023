package collector

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/tally"
)

func (c *Collector) startVoting(a *attempt) {
	g := a.group
	a.phase, a.awaited = phaseVoting, [topology.MaxReplicas]*Link{}
	a.tally.Begin(g.Layout)
	a.optional = optionalState{sentAt: c.clock.Now()}
	a.stallCheckAt = c.clock.Now().Add(g.GetStallCheckDelay())
	c.scheduleVotingTimeout(a)
	a.hasDialed = g.DialForVotes()
	c.sendFirstRequests(a)
	c.advanceVoting(a)
}

// askOwners sends the attempt's request to the owners at slots. It skips an owner that lags
// too far and, unless isNeeded is set, one whose dial is not due.
func (c *Collector) askOwners(a *attempt, slots quorum.Slots, isNeeded bool) {
	c.sendVoteRequests(a, slots, 0, isNeeded)
}

// sendVoteRequests is askOwners, and lets the owners in optional decline.
func (c *Collector) sendVoteRequests(a *attempt, slots, optional quorum.Slots, isNeeded bool) {
	c.voteRequest = clientwire.VoteRequest{ID: a.id, Client: a.call.Client, Certificate: *a.call.Certificate, Repair: a.tally.GetRepair()}
	c.voteRequest.IncludeReceipt = a.call.IncludeReceipt
	a.optional.slots = a.optional.slots&^slots | optional
	var frame []byte
	for slot := range slots.All() {
		link := a.group.OpenVoteLink(slot, isNeeded)
		if link == nil {
			continue
		}
		if a.needsRecheckAudit(slot, link) {
			a.recheck = recheckNeedsAudit
			return
		}
		if frame == nil || c.voteRequest.IsOptional != optional.Has(slot) {
			c.voteRequest.IsOptional = optional.Has(slot)
			frame = c.links.Encode(&c.voteRequest)
		}
		a.awaited[slot] = link
		a.tally.RecordRequest(slot)
		c.links.Send(link, frame)
	}
}

func (c *Collector) handleVote(link *Link, vote *clientwire.Vote) {
	a, slot := c.attempts.takeAnswer(link, vote.ID)
	if a == nil {
		c.abandoned.HandleAnswer(vote.ID, min(vote.Load, clientwire.LoadCongested))
		return
	}
	isFirst := a.tally.GetVoted() == 0
	if a.phase != phaseVoting || !a.tally.AddVote(slot, vote, len(a.call.Certificate.Signatures)) {
		c.failSlot(a, slot, outcome.Outcome{Err: fmt.Errorf("%s sent an invalid vote", link.Node)}, clientwire.LoadNormal)
		return
	}
	if isFirst {
		a.firstVoteAt = c.clock.Now()
	}
	a.lastVoteLoad = vote.Load
	c.advanceVoting(a)
}

func (c *Collector) handleProofs(link *Link, m *clientwire.Proofs) {
	a, _ := c.attempts.findAwaiting(link, m.ID)
	if a == nil || a.phase != phaseVoting {
		return
	}
	a.flow.ExpectDelay(a.deadline) // The owner delays its vote for the evidence, and not for its load.
	for index := range min(len(m.Evidence), certificate.MaxMembers) {
		a.tally.AddProof(&m.Evidence[index], a.call.Certificate, &c.proofs)
	}
	c.advanceVoting(a)
}

// advanceVoting takes the verdict if the votes so far give one. Otherwise it asks
// again where that can help, and ends the attempt once no majority is possible.
func (c *Collector) advanceVoting(a *attempt) {
	g := a.group
	if deciding := a.tally.FindMajority(); deciding.Slots != 0 {
		c.decide(a, deciding)
		return
	}
	if outdated := a.tally.PlanRepair(a.getAwaited()); outdated != 0 {
		c.askOwners(a, outdated, false)
	}
	c.askDeclinedOwners(a)
	if unasked := g.GetOpenSlots() & a.getUnaskedOwners(); unasked != 0 {
		c.askOwners(a, unasked, false)
	}
	c.askFurtherOwners(a, g.Layout.Majority()-(a.tally.GetVoted()|a.getAwaited()).Count())
	if a.recheck == recheckNeedsAudit {
		c.startRecheckAudit(a)
	} else if awaited := a.getAwaited(); awaited == 0 || (a.tally.GetVoted()|awaited).Count() < g.Layout.Majority() && a.hasAnswer() {
		c.failAttempt(a)
	}
}

// decide ends a with the verdict of the deciding votes, after an audit if one is due.
func (c *Collector) decide(a *attempt, deciding tally.Majority) {
	if a.group.audit.IsAuditDue(deciding, a.group.Layout) {
		c.startAudit(a, deciding)
	} else {
		c.deliverVerdict(a, deciding)
	}
}

func (c *Collector) deliverVerdict(a *attempt, deciding tally.Majority) {
	if a.group.audit.NeedsRestore(deciding) {
		c.reportRollback(a)
		return
	}
	result := deciding.BuildResult(a.call.Certificate, &c.coder)
	if result == nil {
		a.failure = outcome.Outcome{Err: fmt.Errorf("no vote of group %d describes the signers that it counts", a.group.ID)}
		c.failAttempt(a)
		return
	}
	a.group.audit.RememberVerdict(a.call.Certificate, deciding, a.group.Group)
	load, isOutdated := clientwire.LoadNormal, false
	for slot := range deciding.Slots.All() {
		load = max(load, deciding.Votes[slot].Load)
		isOutdated = isOutdated || c.Directory.IsBehind(&deciding.Votes[slot])
	}
	if c.clock.Now().Sub(a.optional.sentAt) < minCongestedLatency {
		load = a.lastVoteLoad
	}
	c.succeed(a, result, min(load, clientwire.LoadCongested))
	c.lookups.RefreshIfDue(isOutdated)
}
