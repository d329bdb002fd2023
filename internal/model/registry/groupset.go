package registry

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// groupSet is an immutable bitmap of groups, without trailing zero bytes. The 48
// stripes of an epoch on 120 groups take 15 bytes.
type groupSet string

func newGroupSet(groups ...topology.GroupID) groupSet {
	var bitmap []byte
	for _, id := range groups {
		bitmap = bitset.Add(bitmap, int(id))
	}
	return groupSet(bitmap)
}

func (g groupSet) contains(id topology.GroupID) bool { return bitset.Contains(g, int(id)) }

func (g groupSet) union(other groupSet) groupSet { return bitset.Union(g, other) }

// listGroups returns the groups in ascending order.
func (g groupSet) listGroups() []topology.GroupID { return bitset.ListIndexes[topology.GroupID](g) }
