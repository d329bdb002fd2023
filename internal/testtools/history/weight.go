package history

import "math/bits"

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

// computeWeight returns the size of the largest subset of members in which no
// two are related. It tries each related member both in and out of the subset.
func (r relations) computeWeight(members Members) int {
	if members == 0 {
		return 0
	}
	first := bits.TrailingZeros32(uint32(members))
	others := members &^ (1 << first)
	withFirst := 1 + r.computeWeight(others&^r[first])
	if others&r[first] == 0 {
		return withFirst
	}
	return max(withFirst, r.computeWeight(others))
}
