package topology

import (
	"cmp"
	"math"
	"time"
)

// RetiredGeneration is the KeyState.MinGeneration of a node whose group is retired.
// It revokes every key that the node can have, so peers and clients learn of a
// retirement as they do of a revocation, and never forget it.
const RetiredGeneration KeyGeneration = math.MaxUint32

// IsRetired reports whether a minimum generation is that of a retired node.
func (g KeyGeneration) IsRetired() bool { return g >= RetiredGeneration }

// IsRetired reports whether the group of the address's node is retired.
func (a Address) IsRetired() bool { return a.Keys.MinGeneration.IsRetired() }

// Progress is a log position that a node reached in one incarnation.
type Progress struct{ Incarnation, Position uint64 }

// Join returns the later of two progress values of one node.
func (p Progress) Join(other Progress) Progress {
	if cmp.Or(cmp.Compare(p.Incarnation, other.Incarnation), cmp.Compare(p.Position, other.Position)) < 0 {
		return other
	}
	return p
}

// IsRetired reports whether group is retired.
func (b *AddressBook) IsRetired(layout Layout, group GroupID) bool {
	return b.GetKeys(layout.Owner(group, 0)).MinGeneration.IsRetired()
}

// FindNextGroup returns the lowest ID above group that is not retired. The book
// need not have that group.
func (b *AddressBook) FindNextGroup(layout Layout, group GroupID) GroupID {
	next := group + 1
	for b.IsRetired(layout, next) {
		next++
	}
	return next
}

// Retire marks the owners of groups as retired.
func (b *AddressBook) Retire(layout Layout, groups []GroupID) {
	if b.Growth != GrowthNone {
		layout = GrownLayout
	}
	for _, group := range groups {
		for _, owner := range layout.ListOwners(group) {
			address := b.Find(owner)
			address.Keys, address.MinProgress = KeyState{MinGeneration: RetiredGeneration}, Progress{}
		}
	}
}

// DateRetiredGroups gives each retired group that has no LastReleaseUnixMilli the result of getLastRelease.
func (b *AddressBook) DateRetiredGroups(layout Layout, getLastRelease func(GroupID) time.Time) {
	for group := range GroupID(b.CountGroups(layout)) {
		if address := b.Find(layout.Owner(group, 0)); address.IsRetired() && address.LastReleaseUnixMilli == 0 {
			address.LastReleaseUnixMilli = max(getLastRelease(group).UnixMilli(), 1)
		}
	}
}

// GetLastRetiredRelease returns the highest LastReleaseUnixMilli of the retired groups, or 0 if one of them has none.
func (b *AddressBook) GetLastRetiredRelease(layout Layout) (unixMilli int64) {
	for group := range GroupID(b.CountGroups(layout)) {
		if address := b.Find(layout.Owner(group, 0)); address.IsRetired() && address.LastReleaseUnixMilli == 0 {
			return 0
		} else if address.IsRetired() {
			unixMilli = max(unixMilli, address.LastReleaseUnixMilli)
		}
	}
	return unixMilli
}
