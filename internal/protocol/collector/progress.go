package collector

import (
	"errors"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

var errStalled = errors.New("the network loses the connection's packets")

// scheduleVotingTimeout sets the call's timer to the next time at which a must act without a reply.
func (c *Collector) scheduleVotingTimeout(a *attempt) {
	next := getEarlier(a.deadline, a.progressCheckAt)
	for _, candidate := range [...]time.Time{a.optional.fallbackAt, a.markDeadline} {
		if !c.isDue(candidate) {
			next = getEarlier(next, candidate)
		}
	}
	c.setTimer(&a.call.timer, next)
}

func (c *Collector) handleVotingTimeout(a *attempt) {
	if c.isDue(a.progressCheckAt) {
		a.progressCheckAt = c.now.Add(progressCheckInterval)
		c.askUnreachedOwners(a)
		c.requestNewerAddresses(a)
	}
	c.scheduleVotingTimeout(a)
	c.advanceVoting(a)
}

// askUnreachedOwners asks the owners that the overdue attempt a has skipped, or whose links have failed. An
// awaited owner may never answer, so a majority may need them. It also replaces stalled links, because
// TCP's backoff can outlast a partition by many seconds.
func (c *Collector) askUnreachedOwners(a *attempt) {
	g := a.flow.group
	for slot := range g.owners {
		o := &g.owners[slot]
		c.closeIfUnusable(o.voteLink)
		c.closeIfStalled(o.voteLink)
		if link := a.awaited[slot]; link != nil && link.isClosed {
			a.awaited[slot] = nil
			a.disconnected |= bitset.Only(slot)
		}
		isUnreached := a.disconnected.Has(slot) || !a.repair.asked.Has(slot)
		if isUnreached && a.repair.requestCounts[slot] < maxRequestsPerOwner {
			c.askOwners(a, bitset.Only(slot), c.isDue(o.dialedAt.Add(progressCheckInterval)))
		}
	}
}

func (c *Collector) closeIfStalled(link *Link) {
	if link.isOpen() && link.openCount > 0 && c.isDue(link.activeAt.Add(minStallTime)) && c.Environment.IsStalled(link) {
		c.closeLink(link, errStalled)
	}
}
