package topology

import (
	"fmt"
	"slices"
)

// Includes reports whether b has every node and every revocation of other.
func (b *AddressBook) Includes(other *AddressBook) bool {
	return len(b.Nodes) >= len(other.Nodes) && len(b.ListMissingRevocations(other)) == 0
}

// Merge returns a book that includes b and other, with the higher of their versions. Each node has the address
// of its newest key. It fails if that is ambiguous, or if the books disagree about a majority of an unretired group.
func (b *AddressBook) Merge(layout Layout, other *AddressBook) (*AddressBook, error) {
	commonCount := min(len(b.Nodes), len(other.Nodes))
	merged := &AddressBook{Version: max(b.Version, other.Version), Nodes: slices.Concat(b.Nodes, other.Nodes[commonCount:])}
	differenceCounts := map[GroupID]int{}
	for index, address := range other.Nodes[:commonCount] {
		node, own := NodeID(index), b.Nodes[index]
		result, group := &merged.Nodes[index], layout.Group(node)
		if address.Keys.MinGeneration > own.Keys.MinGeneration {
			*result = address
		}
		result.MinProgress = own.MinProgress.Join(address.MinProgress)
		if result.IsRetired() {
			continue
		}
		result.Keys.MayStillRun = own.Keys.MayStillRun || address.Keys.MayStillRun
		if address.Keys.MinGeneration != own.Keys.MinGeneration {
			differenceCounts[group]++
		} else if address.Peer != own.Peer {
			return nil, fmt.Errorf("%s has the addresses %s and %s", node, own.Peer, address.Peer)
		}
		if differenceCounts[group] >= layout.Majority() {
			return nil, fmt.Errorf("the books have different keys for a majority of group %d", group)
		}
	}
	return merged, nil
}
