package history

import "github.com/wilhaven/qcmesh/internal/testtools/refweight"

// relations holds, for each member of a committee, the members with which it
// shares an ancestor, itself included.
type relations []Members

func findRelations(lineage []Declaration, committee Committee) relations {
	descendants := make(map[int]Members)
	var markAncestors func(node int, member Members)
	markAncestors = func(node int, member Members) {
		if descendants[node]&member != 0 {
			return
		}
		descendants[node] |= member
		for _, parent := range lineage[node].Parents {
			markAncestors(parent, member)
		}
	}
	for index, signer := range committee.Members {
		markAncestors(signer, 1<<index)
	}
	related := make(relations, len(committee.Members))
	for _, members := range descendants {
		for index := range members.All() {
			related[index] |= members
		}
	}
	return related
}

func (r relations) computeWeight(members Members) int { return refweight.Compute(r, members) }
