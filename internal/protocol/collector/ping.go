package collector

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
)

// pingSchedule says when an attempt pings the owners that it waits for, in case a packet is lost.
type pingSchedule struct {
	// earliestLate is LateVoteMargin after the vote that leaves only one missing, and zero before it.
	// Several votes that are missing together wait in a queue, and are not lost.
	earliestLate time.Time
	// next is zero while no ping is planned.
	next time.Time
	// silent are the owners that a voter has reported as silent. A false report causes only pings and requests.
	silent quorum.Slots
}

// hasSpareOwner reports whether a would get a majority although one more vote were delayed.
func (a *attempt) hasSpareOwner(pool *linkpool.Pool) bool {
	count := a.voted.Count()
	for slot, link := range &a.awaited {
		if link != nil && !pool.IsLate(link) && !a.pings.silent.Has(slot) {
			count++
		}
	}
	return count > a.group.Layout.Majority()
}

// sendDuePings also plans the next ping. Without a spare owner, as while a site is down, it does not wait until
// a vote is late, which saves half a round trip and the margin. A group that declines requests gets no ping, nor does a congested path.
func (a *attempt) sendDuePings(pool *linkpool.Pool, now time.Time) {
	a.pings.next = time.Time{}
	hasSpare := a.hasSpareOwner(pool)
	if a.optional.declined != 0 || a.isCongested || hasSpare && a.pings.earliestLate.IsZero() {
		return
	}
	for slot, link := range &a.awaited {
		if link == nil {
			continue
		}
		isEarly := !hasSpare && !pool.IsLate(link) && !a.pings.silent.Has(slot)
		due := link.GetPingTime(isEarly, a.pings.earliestLate)
		if !due.IsZero() && !due.After(now) {
			pool.SendPing(link)
			due = link.GetPingTime(isEarly, a.pings.earliestLate)
		}
		a.pings.planPing(due)
	}
}

// planPing ignores a zero time.
func (s *pingSchedule) planPing(due time.Time) {
	if !due.IsZero() && (s.next.IsZero() || due.Before(s.next)) {
		s.next = due
	}
}

// updatePings follows a vote of link. Each ping causes three packets, so any that a queue could cause would lengthen that queue.
func (c *Collector) updatePings(a *attempt, link *Link, vote *clientwire.Vote) {
	votedCount, majority := a.voted.Count(), a.group.Layout.Majority()
	if a.isCongested = c.pool.IsReplyLate(link); votedCount == 1 {
		c.isCongested = a.isCongested
	}
	a.pings.silent |= vote.SilentPeers
	c.reviewSkippedOwners(a, vote)
	if votedCount >= majority {
		return
	}
	if votedCount == majority-1 {
		a.pings.earliestLate = c.clock.Now().Add(linkpool.LateVoteMargin)
	}
	previous := a.pings.next
	if a.sendDuePings(c.pool, c.clock.Now()); !a.pings.next.Equal(previous) {
		c.scheduleVotingTimeout(a)
	}
}
