package topology

import "fmt"

// Includes reports whether b can be a successor of other. See CheckIncludes.
func (b *AddressBook) Includes(other *AddressBook) bool { return b.CheckIncludes(other) == nil }

// CheckIncludes returns nil if b has every node, revocation and growth step of other, lists no other key of the same generation,
// and has moved no node without a new key.
func (b *AddressBook) CheckIncludes(other *AddressBook) error { return b.CheckIncludesFrom(other, 0) }

// CheckIncludesFrom is CheckIncludes that compares the addresses only from firstNode on.
func (b *AddressBook) CheckIncludesFrom(other *AddressBook, firstNode NodeID) error {
	if nodes := b.ListMissingRevocations(other); len(nodes) > 0 {
		return fmt.Errorf("lacks the revocations of %v", nodes)
	}
	for node, address := range other.All() {
		own := b.Find(node)
		if own == nil {
			return fmt.Errorf("lacks %s", node)
		}
		if node >= firstNode && own.Peer != address.Peer && own.Keys.MinGeneration == address.Keys.MinGeneration && !own.IsRetired() && !other.IsFirstFormat {
			return fmt.Errorf("has %s at %s, expected %s", node, own.Peer, address.Peer)
		}
		if own.Keys.contradicts(address.Keys) {
			return fmt.Errorf("has another key of generation %d for %s", address.Keys.MinGeneration, node)
		}
	}
	if b.Growth < other.Growth {
		return fmt.Errorf("has growth step %d, expected at least %d", b.Growth, other.Growth)
	}
	return nil
}

// Merge returns a book that includes b and other, with the higher of their versions. Each node has the address
// of its newest key, and gets neither of two keys of one generation. It fails if the address is ambiguous,
// or if the books disagree about a majority of an unretired group.
func (b *AddressBook) Merge(layout Layout, other *AddressBook) (*AddressBook, error) {
	merged := &AddressBook{Version: max(b.Version, other.Version), Growth: max(b.Growth, other.Growth)}
	merged.Extend(b)
	merged.Extend(other)
	majority := merged.GetLayout(layout.CountInitialOwners()).Majority()
	if merged.Growth != GrowthNone {
		if layout = GrownLayout; len(merged.AddedNodes) != merged.CountGroups(layout) {
			return nil, fmt.Errorf("one book has groups of six, and the other adds group %d with five owners", len(merged.AddedNodes))
		}
	}
	differenceCounts := map[GroupID]int{}
	for node, address := range other.All() {
		own, result, group := b.Find(node), merged.Find(node), layout.Group(node)
		if own == nil {
			continue
		}
		if address.Keys.MinGeneration > own.Keys.MinGeneration {
			*result = *address
		}
		result.MinProgress = own.MinProgress.Join(address.MinProgress)
		if result.IsRetired() {
			continue
		}
		result.Keys.MayStillRun = own.Keys.MayStillRun || address.Keys.MayStillRun
		switch {
		case address.Keys.MinGeneration != own.Keys.MinGeneration:
			differenceCounts[group]++
		case address.Peer != own.Peer:
			return nil, fmt.Errorf("%s has the addresses %s and %s", node, own.Peer, address.Peer)
		case address.Keys.contradicts(own.Keys):
			result.Keys = KeyState{MinGeneration: own.Keys.MinGeneration + 1, AwaitsReplacement: true, MayStillRun: true}
			differenceCounts[group]++
		case own.Keys.LacksHash():
			result.Keys.Hash = address.Keys.Hash
		}
		if differenceCounts[group] >= majority {
			return nil, fmt.Errorf("the books have different keys for a majority of group %d", group)
		}
	}
	return merged, nil
}

// ListForeignNodes returns the nodes that other adds, moves or retires, for which it admits another key than b does,
// or whose removed machines it declares stopped. A revocation alone admits none.
func (b *AddressBook) ListForeignNodes(other *AddressBook) (nodes []NodeID) {
	for node, address := range other.All() {
		if own := b.Find(node); own == nil || own.isChangedBy(*address) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (a Address) isChangedBy(next Address) bool {
	if a.IsRetired() || next.IsRetired() {
		return a.IsRetired() != next.IsRetired()
	}
	isMoved := a.API != next.API || a.Peer != next.Peer || a.Metrics != next.Metrics || a.Site != next.Site
	hasSameKey := !a.Keys.AwaitsReplacement && a.Keys.MinGeneration == next.Keys.MinGeneration && a.Keys.Hash == next.Keys.Hash
	isDeclaredStopped := !next.Keys.MayStillRun && (a.Keys.MayStillRun || next.Keys.MinGeneration > a.Keys.MinGeneration)
	return isMoved || isDeclaredStopped || !next.Keys.AwaitsReplacement && !hasSameKey
}
