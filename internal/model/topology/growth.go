package topology

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// GrowableReplicas is the only group size that can be extended. It is also the slot of the added owner.
const GrowableReplicas = 5

// GrownLayout is the layout of groups of five with one added owner each.
var GrownLayout = Layout{Replicas: GrowableReplicas + 1, HasAddedOwner: true}

// IsAdded reports whether n is the ID of an owner that extends a group of five.
func (n NodeID) IsAdded() bool { return n/AddedOwnerIDStride == GrowableReplicas }

// GetMaxReplicas returns the size that groups of this layout can reach.
func (l Layout) GetMaxReplicas() int {
	if l.Replicas == GrowableReplicas {
		return GrownLayout.Replicas
	}
	return l.Replicas
}

// GrowthStep says how far groups of five have been extended to six. The authority signs a step only
// once every node has completed the previous one. docs/membership.md has the safety argument.
type GrowthStep uint8

// The values are part of the address book's format.
const (
	// GrowthNone is the step of a book without added owners.
	GrowthNone GrowthStep = iota
	// GrowthListed gives the added owners addresses and keys, so that they can start. They count in no quorum.
	GrowthListed
	// GrowthCounted makes every quorum four of six, which includes three of the initial five.
	GrowthCounted
	// growthFirstRecovery + s makes the owners at slot s recover, and so copy every write that only three owners have.
	growthFirstRecovery
	// GrowthComplete lets a recovery rely on four copies of every write.
	GrowthComplete = growthFirstRecovery + GrowableReplicas + 1
)

// HasBegunRecoveryOf reports whether the owner at slot must have begun a recovery since the step that is its own.
func (s GrowthStep) HasBegunRecoveryOf(slot int) bool { return int(s) >= int(growthFirstRecovery)+slot }

// IsUnfinished reports whether the growth has begun and is not complete.
func (s GrowthStep) IsUnfinished() bool { return s != GrowthNone && s != GrowthComplete }

// GetLayout returns the layout of the book's quorums in a mesh that was created with groups of initialReplicas.
func (b *AddressBook) GetLayout(initialReplicas int) Layout {
	if b.Growth < GrowthCounted {
		return Layout{Replicas: initialReplicas}
	}
	layout := GrownLayout
	layout.IsGrowing = b.Growth.IsUnfinished()
	return layout
}

// Shrinks reports whether b would make three votes a quorum again after current has required four.
func (b *AddressBook) Shrinks(current *AddressBook) bool {
	return current.Growth >= GrowthCounted && b.Growth < GrowthCounted
}

// codeGrowth codes the end of a book, which is absent without added owners.
func (b *AddressBook) codeGrowth(c *codec.Coder) {
	if !c.HasInput() && b.Growth == GrowthNone {
		return
	}
	codec.Uint(c, &b.Growth)
	codec.Slice(c, &b.AddedNodes, func(address *Address, c *codec.Coder) {
		address.codeLocation(c)
		address.Keys.Code(c)
		address.Keys.Hash.Code(c)
	})
	if b.Growth == GrowthNone || b.Growth > GrowthComplete || len(b.Nodes) == 0 || len(b.AddedNodes)*GrowableReplicas != len(b.Nodes) {
		c.Fail("the book has growth step %d and %d added owners for %d nodes, expected step 1 to %d and one owner per %d nodes",
			b.Growth, len(b.AddedNodes), len(b.Nodes), GrowthComplete, GrowableReplicas)
	}
}
