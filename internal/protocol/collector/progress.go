package collector

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// scheduleVotingTimeout sets the call's timer to the next time at which a must act without a reply.
func (c *Collector) scheduleVotingTimeout(a *attempt) {
	next := timing.GetEarlier(a.deadline, a.progressCheckAt)
	if !a.pings.next.IsZero() {
		next = timing.GetEarlier(next, a.pings.next)
	}
	for _, candidate := range [...]time.Time{a.optional.fallbackAt, a.markDeadline} {
		if !c.clock.IsDue(candidate) {
			next = timing.GetEarlier(next, candidate)
		}
	}
	c.clock.SetTimer(&a.call.timer, next)
}

func (c *Collector) handleVotingTimeout(a *attempt) {
	if c.clock.IsDue(a.progressCheckAt) {
		a.progressCheckAt = c.clock.Now().Add(progressCheckInterval)
		c.checkPath(a)
		c.askUnreachedOwners(a)
		c.requestNewerAddresses(a)
	}
	a.sendDuePings(c.pool, c.clock.Now())
	c.scheduleVotingTimeout(a)
	c.advanceVoting(a)
}

// extendAttempt lets a, whose deadline is due, wait until its next progress check.
func (c *Collector) extendAttempt(a *attempt) {
	a.deadline = timing.GetEarlier(a.call.Deadline, c.clock.Now().Add(progressCheckInterval))
	c.handleVotingTimeout(a)
}

// askUnreachedOwners asks the owners that the overdue attempt a has skipped, whose links have failed, or that were not ready. An
// awaited owner may never answer, so a majority may need them. It also replaces stalled links, because
// TCP's backoff can outlast a partition by many seconds.
func (c *Collector) askUnreachedOwners(a *attempt) {
	var probed quorum.Slots
	for slot := range a.group.Layout.Replicas {
		// A busy mesh has many overdue calls, so a lost site gets at most a probe from one that lacks votes.
		isSkipped := a.awaited[slot] == nil && a.voted.Count() < a.group.Layout.Majority() && a.group.IsSkipped(slot)
		if isSkipped && !c.clock.IsDue(a.optional.sentAt.Add(maxSkipTime)) {
			continue
		}
		if isSkipped && a.group.IsSiteSilent(slot) {
			probed |= bitset.Only(slot)
			continue
		}
		a.group.CloseIfFailed(slot, a.isCongested && a.voted != 0)
		if link := a.awaited[slot]; link != nil && !link.IsOpen() {
			a.awaited[slot] = nil
			a.disconnected |= bitset.Only(slot)
		}
		isUnreached := a.disconnected.Has(slot) || !a.repair.asked.Has(slot)
		if isUnreached && a.repair.requestCounts[slot] < clientwire.MaxRequestsPerAttempt {
			c.askOwners(a, bitset.Only(slot), c.clock.IsDue(a.group.GetDialedAt(slot).Add(progressCheckInterval)))
		}
	}
	a.group.ProbeSilentSites(probed, false)
}

// askNeededOwners asks the owners that were left out, if no majority is possible without them. Those of a lost site come last.
func (c *Collector) askNeededOwners(a *attempt) {
	g := a.group
	if a.getAwaited() == 0 && a.voted.Count() >= g.Layout.Majority() {
		c.askRestartedOwners(a)
	}
	for _, includesSkipped := range [...]bool{false, true} {
		if (a.voted | a.getAwaited()).Count() >= g.Layout.Majority() {
			return
		}
		var slots quorum.Slots
		for slot := range g.Layout.Replicas {
			if !a.repair.asked.Has(slot) && (includesSkipped || !g.IsSkipped(slot)) {
				slots |= bitset.Only(slot)
			}
		}
		c.askOwners(a, slots, true)
	}
}

// askRestartedOwners follows votes that disagree. It asks the owners whose redial is deferred. A silent
// site gets only a probe, because the retry would otherwise wait for the timeout of a.
func (c *Collector) askRestartedOwners(a *attempt) {
	g := a.group
	unasked := (bitset.Only(g.Layout.Replicas) - 1) &^ a.repair.asked
	g.ProbeSilentSites(unasked, false)
	for slot := range unasked.All() {
		if g.IsSkipped(slot) && !g.IsSiteSilent(slot) {
			c.askOwners(a, bitset.Only(slot), true)
		}
	}
}

// reviewSkippedOwners considers the owners that a has not asked, and that the sender of vote has lately heard. It asks
// them if too many of the others are reported as silent, and otherwise only probes their site.
func (c *Collector) reviewSkippedOwners(a *attempt, vote *clientwire.Vote) {
	heard := (bitset.Only(a.group.Layout.Replicas) - 1) &^ a.repair.asked &^ vote.SilentPeers
	switch {
	case heard == 0:
	case (a.voted | a.getAwaited()&^a.pings.silent).Count() < a.group.Layout.Majority():
		c.askOwners(a, heard, true)
	default:
		a.group.ProbeSilentSites(heard, true)
	}
}

// awaitsHandshakes reports whether a lacks a majority of votes only because of slow handshakes. It does
// not if a majority has answered, and only a retry would ask those that gave no vote again.
func (a *attempt) awaitsHandshakes(pool *linkpool.Pool) bool {
	owners, answered, majority := a.voted, a.voted, a.group.Layout.Majority()
	for slot, link := range a.awaited[:a.group.Layout.Replicas] {
		requestCount := a.repair.requestCounts[slot]
		switch {
		case link != nil && pool.IsDelayedByHandshake(link):
			owners |= bitset.Only(slot)
		case link == nil && a.group.GetConnectedLink(slot) != nil && requestCount > 0 &&
			(!a.disconnected.Has(slot) || requestCount >= clientwire.MaxRequestsPerAttempt):
			answered |= bitset.Only(slot)
		}
	}
	return answered.Count() < majority && owners.Count() >= majority
}

// awaitsRetransmissions reports whether a lacks a majority of votes only because of a congested path. A retry would discard the votes so far.
func (a *attempt) awaitsRetransmissions(clock *timing.Clock) bool {
	majority := a.group.Layout.Majority()
	isCongested := a.isCongested || slices.ContainsFunc(a.awaited[:], (*Link).IsHostCongested)
	return isCongested && a.voted != 0 && a.failure.IsZero() && a.voted.Count() < majority && (a.voted|a.getAwaited()).Count() >= majority &&
		!clock.IsDue(a.optional.sentAt.Add(linkpool.LinkTimeout))
}
