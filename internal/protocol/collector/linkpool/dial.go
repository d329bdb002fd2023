package linkpool

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// openMajority dials as many owners of g as a majority lacks, and reports whether it dialed any. All clients
// may be doing the same, so it postpones the spare links: those beyond a majority.
func (g *Group) openMajority() (hasDialed bool) {
	for closed := g.GetAllSlots() &^ g.GetOpenSlots(); closed != 0 && g.LacksMajority(); {
		slot := g.ChooseOwner(closed)
		closed &^= bitset.Only(slot)
		hasDialed = g.OpenVoteLink(slot, true) != nil || hasDialed
	}
	if hasDialed {
		g.PostponeSpareDials()
	}
	return hasDialed
}

// PostponeSpareDials gives all clients time to reach a majority first.
func (g *Group) PostponeSpareDials() {
	for slot := range g.owners {
		g.owners[slot].spareDialAt = g.pool.clock.Now().Add(MinSpareDialDelay + time.Duration(g.pool.Random.Int64N(int64(SpareDialJitter))))
	}
}

// advanceSpareDials follows a verdict at the usual latency, which shows that the group has time for handshakes.
func (g *Group) advanceSpareDials() {
	latest := g.pool.clock.Now().Add(MinSpareDialDelay)
	for slot := range g.owners {
		if o := &g.owners[slot]; o.spareDialAt.After(latest) {
			o.spareDialAt = g.pool.clock.Now().Add(time.Duration(g.pool.Random.Int64N(int64(MinSpareDialDelay))))
		}
	}
}

func (g *Group) isSpareDialDue(o *owner) bool {
	return g.pool.clock.IsDue(o.redialAt) && g.pool.clock.IsDue(o.spareDialAt) && g.pool.hasRoomForSpareLink()
}

// ChooseOwner returns the one of candidates that is likely to answer first: one with
// a link, or else with the fewest consecutive failures. Ties are broken at random.
func (g *Group) ChooseOwner(candidates quorum.Slots) int {
	if open := candidates & g.GetOpenSlots(); open != 0 {
		return open.First()
	}
	chosen, first := -1, g.pool.Random.IntN(len(g.owners))
	for offset := range g.owners {
		slot := (first + offset) % len(g.owners)
		if candidates.Has(slot) && (chosen < 0 || g.owners[slot].failureCount < g.owners[chosen].failureCount) {
			chosen = slot
		}
	}
	return chosen
}

// ReplaceIfStalled dials the owner at slot again if its link is stalled. That link stays open until the
// new one has connected, so an owner that is still cut off, or is paused, loses nothing.
func (g *Group) ReplaceIfStalled(slot int) {
	o := &g.owners[slot]
	if !o.voteLink.IsOpen() || !g.pool.clock.IsDue(o.redialAt) {
		return
	}
	// A working verifier answers within AttemptTimeout. Only that shows a stall of its replies.
	if !o.voteLink.isStalled() && (!o.voteLink.isConnected || !o.voteLink.IsUnresponsive(timing.AttemptTimeout)) {
		return
	}
	if o.replacement.IsOpen() {
		// A client that is cut off would otherwise dial every owner four times a second.
		interval := min(g.pool.clock.Now().Sub(o.voteLink.activeAt)/4, maxReplacementInterval)
		if !o.replacement.isStalled() || !g.pool.clock.IsDue(o.replacement.activeAt.Add(interval)) {
			return
		}
	}
	o.replacement.close(errUnneeded)
	if !g.pool.IsFull() {
		o.replacement = g.dialOwner(slot, clientwire.VoteProtocol)
	}
}

// OpenVoteLink returns the link to the owner at slot. It opens one if there is none, and isNeeded is set
// or a spare link is due. It returns nil otherwise, and if the owner lags by MaxLag requests. It also skips an
// unresponsive link, whose requests would all arrive at the end of a partition, but for a few needed ones.
func (g *Group) OpenVoteLink(slot int, isNeeded bool) *Link {
	o := &g.owners[slot]
	g.pool.CloseIfUnusable(o.voteLink)
	if !o.voteLink.IsOpen() && (isNeeded || g.isSpareDialDue(o)) {
		o.voteLink = g.dialOwner(slot, clientwire.VoteProtocol)
	}
	if !o.voteLink.IsOpen() {
		return nil
	}
	lag, isUnresponsive := o.voteLink.openCount-g.attemptCount, o.voteLink.IsUnresponsive(timing.AttemptTimeout)
	switch {
	case isUnresponsive && !isNeeded:
		return nil
	case lag >= MaxLag, isUnresponsive && lag >= MaxStalledLag && o.voteLink.isStalled():
		g.ReplaceIfStalled(slot) // The attempt may fail before its stall check.
		return nil
	}
	return o.voteLink
}

// openVerifyLink returns nil if the owner at slot has failed recently.
func (g *Group) openVerifyLink(slot int) *Link {
	o := &g.owners[slot]
	g.pool.CloseIfUnusable(o.verifyLink)
	if !o.verifyLink.IsOpen() {
		if !g.pool.clock.IsDue(o.redialAt) {
			return nil
		}
		o.verifyLink = g.dialOwner(slot, clientwire.VerifyProtocol)
	}
	return o.verifyLink
}

func (g *Group) dialOwner(slot int, protocol string) *Link {
	id := g.Layout.Owner(g.ID, slot)
	endpoint := g.pool.Directory.GetNode(id).Endpoint
	if endpoint == "" {
		return nil
	}
	return g.pool.dial(&Link{Address: Address{endpoint, protocol}, Node: id, owner: &g.owners[slot]})
}

// DialForVotes precedes an attempt's first requests, and reports whether g lacked a majority of links.
func (g *Group) DialForVotes() (lackedMajority bool) {
	// A client's first call dials all owners, because it may be the only call.
	if lackedMajority = g.LacksMajority(); lackedMajority && g.pool.hasDialedOwners {
		g.openMajority()
	}
	g.pool.hasDialedOwners = true
	return lackedMajority
}

// Connect opens the links that a call needs and, with includeSpares, the others that it would use. It returns them.
func (g *Group) Connect(includeSpares bool) (links []*Link) {
	if g.pool.IsCoordinated {
		return AppendLink(nil, g.openVerifyLink(g.coordinatorSlot))
	}
	g.pool.hasDialedOwners = true
	g.openMajority()
	for slot := range g.owners {
		if includeSpares {
			g.owners[slot].spareDialAt = time.Time{}
		}
		links = AppendLink(links, g.OpenVoteLink(slot, false))
	}
	return links
}
