package linkpool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Group has the links to the owners of one group. Whom it dials is in dial.go.
type Group struct {
	// ID and Layout must not be changed.
	ID     topology.GroupID
	Layout topology.Layout

	pool   *Pool
	owners []owner
	// coordinatorSlot is the first choice in coordinated mode.
	coordinatorSlot int
	attemptCount    int
	// latency is the usual time from the requests to a verdict, or 0.
	latency time.Duration
}

// owner is the pool's state for one owner of a group.
type owner struct {
	group                *Group
	voteLink, verifyLink *Link
	// replacement takes the place of a stalled voteLink once it has connected.
	replacement *Link
	// Unless a call needs the owner, it is not dialed before redialAt, which follows a
	// failure, or before spareDialAt, which follows the dials of a majority.
	redialAt, spareDialAt time.Time
	failureCount          int
}

// GetAllSlots returns the slots of all owners.
func (g *Group) GetAllSlots() quorum.Slots { return bitset.Only(len(g.owners)) - 1 }

// GetOpenSlots returns the owners whose vote link is connected or connecting.
func (g *Group) GetOpenSlots() (slots quorum.Slots) {
	for slot := range g.owners {
		if g.owners[slot].voteLink.IsOpen() {
			slots |= bitset.Only(slot)
		}
	}
	return slots
}

func (g *Group) getConnectedSlots() (slots quorum.Slots) {
	for slot := range g.GetOpenSlots().All() {
		if g.owners[slot].voteLink.isConnected {
			slots |= bitset.Only(slot)
		}
	}
	return slots
}

// LacksMajority reports whether fewer than a majority of the vote links are open.
func (g *Group) LacksMajority() bool { return g.GetOpenSlots().Count() < g.Layout.Majority() }

// GetConnectedLink returns the vote link of slot, or nil if that is not connected and open.
func (g *Group) GetConnectedLink(slot int) *Link {
	if link := g.owners[slot].voteLink; link.IsOpen() && link.isConnected {
		return link
	}
	return nil
}

// AddAttempts changes the number of open attempts, whose requests do not count as an owner's lag.
func (g *Group) AddAttempts(delta int) { g.attemptCount += delta }

// RecordLatency adds the duration of an attempt that needed no dial to the group's moving average.
func (g *Group) RecordLatency(latency time.Duration) {
	const weight = 4
	if g.GetOpenSlots() != g.GetAllSlots() && latency < g.GetStallCheckDelay() {
		g.advanceSpareDials()
	}
	if g.latency == 0 {
		g.latency = latency
	}
	g.latency += (min(latency, 2*g.latency) - g.latency) / weight
}

// GetLatency returns the usual time from the requests to a verdict, or 0.
func (g *Group) GetLatency() time.Duration { return g.latency }

// GetStallCheckDelay returns the time after which an attempt is overdue.
func (g *Group) GetStallCheckDelay() time.Duration { return max(2*g.latency, MinStallCheckDelay) }

// ChooseRequiredOwners returns the majority with the fewest unanswered requests. That avoids
// an owner that has failed, and gives a slow one less work. Ties go to the owners that are not
// in busy, and are then broken at random.
func (g *Group) ChooseRequiredOwners(busy quorum.Slots) (required quorum.Slots) {
	var buffer [topology.MaxReplicas]int
	slots, first := buffer[:len(g.owners)], g.pool.Random.IntN(len(g.owners))
	for index := range slots {
		slots[index] = (first + index) % len(slots)
	}
	slices.SortStableFunc(slots, func(a, b int) int {
		return cmp.Or(cmp.Compare(g.getLag(a), g.getLag(b)), cmp.Compare(busy>>a&1, busy>>b&1))
	})
	for _, slot := range slots[:g.Layout.Majority()] {
		required |= bitset.Only(slot)
	}
	return required
}

// getLag returns the number of unanswered requests to slot, or the maximum without a connection.
func (g *Group) getLag(slot int) int {
	if link := g.GetConnectedLink(slot); link != nil {
		return link.openCount
	}
	return math.MaxInt
}

// ChooseCoordinator returns a link to a responsive owner, or nil.
func (g *Group) ChooseCoordinator() (chosen *Link) {
	for offset := 0; offset < len(g.owners) && (chosen == nil || chosen.openCount >= spillThreshold); offset++ {
		link := g.openVerifyLink((g.coordinatorSlot + offset) % len(g.owners))
		if link != nil && !link.IsUnresponsive(CoordinatorTimeout) && (chosen == nil || link.openCount < chosen.openCount) {
			chosen = link
		}
	}
	return chosen
}

// AvoidCoordinator makes another owner than that at slot the first choice.
func (g *Group) AvoidCoordinator(slot int) {
	if g.coordinatorSlot == slot {
		g.coordinatorSlot = (slot + 1) % len(g.owners)
	}
}
