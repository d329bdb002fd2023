package registry

import (
	"math/bits"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// groupSet is an immutable bitmap of groups, without trailing zero bytes. The 48
// stripes of an epoch on 120 groups take 15 bytes.
type groupSet string

func newGroupSet(groups ...topology.GroupID) groupSet {
	var bitmap []byte
	for _, id := range groups {
		bitmap = extendWithZeros(bitmap, int(id/8)+1)
		bitmap[id/8] |= 1 << (id % 8)
	}
	return groupSet(bitmap)
}

// extendWithZeros returns a slice of at least length elements.
func extendWithZeros[T any](values []T, length int) []T {
	return append(values, make([]T, max(length-len(values), 0))...)
}

func (g groupSet) contains(id topology.GroupID) bool {
	return int(id/8) < len(g) && g[id/8]&(1<<(id%8)) != 0
}

// union allocates only if other has a group that g lacks.
func (g groupSet) union(other groupSet) groupSet {
	isSubset := len(other) <= len(g)
	for index := 0; isSubset && index < len(other); index++ {
		isSubset = other[index]&^g[index] == 0
	}
	if isSubset {
		return g
	}
	bitmap := extendWithZeros([]byte(g), len(other))
	for index := range len(other) {
		bitmap[index] |= other[index]
	}
	return groupSet(bitmap)
}

// listGroups returns the groups in ascending order.
func (g groupSet) listGroups() []topology.GroupID {
	if g == "" {
		return nil
	}
	count := 0
	for index := range len(g) {
		count += bits.OnesCount8(g[index])
	}
	groups := make([]topology.GroupID, 0, count)
	for index := range len(g) {
		for rest := g[index]; rest != 0; rest &= rest - 1 {
			groups = append(groups, topology.GroupID(8*index+bits.TrailingZeros8(rest)))
		}
	}
	return groups
}
