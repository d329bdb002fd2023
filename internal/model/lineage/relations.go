package lineage

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// Relations says which members of a committee share an ancestor. It is
// immutable and safe for concurrent use. In the zero value none do.
type Relations struct {
	anyRelated bitset.Set // the members whose element of related is not empty
	related    [certificate.MaxMembers]bitset.Set

	ancestorIDs   []string
	pairAncestors []uint16 // getPairIndex(a, b) -> index into ancestorIDs
}

// unrelated serves every committee without a shared ancestor: the usual case.
var unrelated Relations

func newRelations(memberCount int) *Relations {
	return &Relations{pairAncestors: make([]uint16, getPairIndex(0, memberCount))}
}

// addAncestor records id for each pair of descendants that has no ancestor yet.
func (r *Relations) addAncestor(id string, descendants bitset.Set) {
	isUsed := false
	for a := range descendants.All() {
		added := descendants &^ bitset.Only(a) &^ r.related[a]
		r.related[a] |= added
		for b := range added.All() {
			r.pairAncestors[getPairIndex(a, b)] = uint16(len(r.ancestorIDs))
			isUsed = true
		}
	}
	if isUsed {
		r.anyRelated |= descendants
		r.ancestorIDs = append(r.ancestorIDs, id)
	}
}

// getPairIndex numbers the unordered pairs of distinct members.
func getPairIndex(a, b int) int {
	high := max(a, b)
	return high*(high-1)/2 + min(a, b)
}

// Related returns the other members that share an ancestor with member index.
func (r *Relations) Related(index int) bitset.Set { return r.related[index] }

// SharedAncestor returns the lineage ID of an ancestor of the distinct members
// a and b, or "" if they share none. Verifiers with the same log name the same
// one. Without cycles it is a lowest common ancestor, unless the related members
// have more than maxNamingEdgeCount edges above them. It is then a shared ancestor
// among the nearest edges or, if those have none, the one that was declared first.
func (r *Relations) SharedAncestor(a, b int) string {
	if !r.related[a].Has(b) {
		return ""
	}
	return r.ancestorIDs[r.pairAncestors[getPairIndex(a, b)]]
}
