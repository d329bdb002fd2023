package collector

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// scheduleVotingTimeout sets the call's timer to the next of its stall check, hedge and deadline.
func (c *Collector) scheduleVotingTimeout(a *attempt) {
	next := getEarlier(a.deadline, a.stallCheckAt)
	if a.optional.hedgeAt.After(c.clock.Now()) {
		next = getEarlier(next, a.optional.hedgeAt)
	}
	c.clock.SetTimer(&a.call.timer, next)
}

func (c *Collector) handleVotingTimeout(a *attempt) {
	if a.phase != phaseVoting {
		c.clock.SetTimer(&a.call.timer, a.deadline)
		return
	}
	if c.clock.IsDue(a.stallCheckAt) {
		a.stallCheckAt = c.clock.Now().Add(min(c.clock.Now().Sub(a.optional.sentAt), linkpool.MinStallTime/2))
		c.bypassStalledLinks(a)
	}
	c.scheduleVotingTimeout(a)
	c.advanceVoting(a)
}

// bypassStalledLinks runs while a is overdue. It replaces stalled links, and asks further owners in
// place of the late ones.
func (c *Collector) bypassStalledLinks(a *attempt) {
	g, expected := a.group, a.tally.GetVoted()
	for slot := range (g.GetAllSlots() &^ a.tally.GetVoted()).All() {
		g.ReplaceIfStalled(slot)
		switch link := a.awaited[slot]; {
		case link == nil:
		case !link.IsOpen():
			a.awaited[slot] = nil
			a.allowRepeat(slot)
		case !c.isLate(a, link):
			expected |= bitset.Only(slot)
		}
	}
	c.askFurtherOwners(a, g.Layout.Majority()-expected.Count())
}

// isLate reports whether the overdue attempt a should stop counting on link. A busy group is slow on all links, and
// more handshakes would slow it further. So a link is late only if it is stalled, or takes twice as long as the first voter.
func (c *Collector) isLate(a *attempt, link *Link) bool {
	margin := a.group.GetStallCheckDelay()
	if link.IsUnresponsive(margin) && c.Environment.IsStalled(link) {
		return true
	}
	if !link.HasAnswered() {
		margin = slowHandshakeTime
	}
	return a.tally.GetVoted() != 0 && c.clock.IsDue(a.firstVoteAt.Add(max(a.firstVoteAt.Sub(a.optional.sentAt), margin)))
}

// allowRepeat lets a ask the owner at slot again, on a new link.
func (a *attempt) allowRepeat(slot int) {
	if a.phase == phaseVoting {
		a.tally.AllowRepeat(slot)
	}
}

// askFurtherOwners asks count owners that a has skipped so far, and dials them if necessary.
func (c *Collector) askFurtherOwners(a *attempt, count int) {
	g := a.group
	for skipped := a.getUnaskedOwners() &^ a.tally.GetVoted(); skipped != 0 && count > 0; {
		slot := g.ChooseOwner(skipped)
		skipped &^= bitset.Only(slot)
		if g.LacksMajority() {
			a.hasDialed = true
			g.PostponeSpareDials()
		}
		c.askOwners(a, bitset.Only(slot), true)
		if a.awaited[slot] != nil {
			count--
		} else if c.links.IsFull() {
			if err := c.links.CheckDescriptorLimit(); err != nil {
				a.recordFailure(slot, outcome.Outcome{Err: err})
			}
		}
	}
}
