// Package refweight computes the weight of a set of signers by exhaustive search. It is the
// reference of the checkers and tests, so it must share no code with package lineage.
package refweight

import "github.com/wilhaven/qcmesh/internal/base/bitset"

// Compute returns the size of the largest subset of members in which no two are related.
// related[i] has the members that share an ancestor with member i.
func Compute(related []bitset.Set, members bitset.Set) int {
	if members == 0 {
		return 0
	}
	first := members.First()
	others := members &^ bitset.Only(first)
	withFirst := 1 + Compute(related, others&^related[first])
	if others&related[first] == 0 {
		return withFirst
	}
	return max(withFirst, Compute(related, others))
}
