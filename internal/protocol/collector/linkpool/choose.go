package linkpool

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// ChooseRequiredOwners returns the majority with the fewest unanswered requests. That avoids
// an owner that has failed, and gives a slow one less work. Ties are broken against avoided, and then at random.
func (g *Group) ChooseRequiredOwners(avoided quorum.Slots) (required quorum.Slots) {
	var buffer [topology.MaxReplicas]int
	slots, first := buffer[:len(g.owners)], g.pool.random.IntN(len(g.owners))
	for index := range slots {
		slots[index] = (first + index) % len(slots)
	}
	slices.SortStableFunc(slots, func(a, b int) int {
		return cmp.Or(cmp.Compare(g.getLag(a), g.getLag(b)), cmp.Compare(avoided>>a&1, avoided>>b&1))
	})
	for _, slot := range slots[:g.Layout.Majority()] {
		required |= bitset.Only(slot)
	}
	return required
}

// isSpare selects the owners beyond a majority. Each client has its own, so all owners can postpone as many handshakes.
func (g *Group) isSpare(slot int) bool {
	return (slot+len(g.owners)-g.firstSlot)%len(g.owners) >= g.Layout.Majority()
}

// getLag returns the number of unanswered requests, plus one on a congested host.
// It is far higher without a connection, and highest if that would be spare or the owner is skipped.
func (g *Group) getLag(slot int) int {
	switch link := g.GetConnectedLink(slot); {
	case g.IsSkipped(slot), link == nil && g.isSpare(slot):
		return math.MaxInt
	case link == nil:
		return math.MaxInt - 1
	case link.IsHostCongested():
		return link.openCount + 1
	default:
		return link.openCount
	}
}

// ChooseCoordinator returns the link to the owner that coordinates the next call, or nil if none is usable.
func (g *Group) ChooseCoordinator() (chosen *Link) {
	for offset := 0; offset < len(g.owners) && (chosen == nil || chosen.openCount >= spillThreshold); offset++ {
		link := g.OpenVerifyLink((g.coordinatorSlot + offset) % len(g.owners))
		if link != nil && !g.pool.IsUnresponsive(link) && (chosen == nil || link.openCount < chosen.openCount) {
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

// IsUnresponsive reports whether link has open requests, and has answered none for CoordinatorTimeout.
func (p *Pool) IsUnresponsive(link *Link) bool {
	return link.openCount > 0 && p.clock.IsDue(link.activeAt.Add(CoordinatorTimeout))
}
