package lineage

import "github.com/wilhaven/qcmesh/internal/base/bitset"

// SelectIndependent returns a largest subset of eligible in which no two members
// share an ancestor. Its size is the weight. Among several such subsets it
// returns the one whose ascending member indexes sort first.
func (r *Relations) SelectIndependent(eligible bitset.Set) bitset.Set {
	selected, candidates := eligible&^r.anyRelated, eligible&r.anyRelated
	weight := 0 // of eligible; computed only if a choice needs it
	for candidates != 0 {
		first := candidates.First()
		others := candidates &^ bitset.Only(first)
		compatible := others &^ r.related[first]
		if !r.isClique(others & r.related[first]) {
			if weight == 0 {
				weight = selected.Count() + r.computeWeight(candidates)
			}
			if selected.Count()+1+r.computeWeight(compatible) < weight {
				candidates = others
				continue
			}
		}
		selected, candidates = selected|bitset.Only(first), compatible
	}
	return selected
}

// computeWeight returns the size of a maximum independent set of the relation
// graph induced by candidates, by branch and reduce.
func (r *Relations) computeWeight(candidates bitset.Set) int {
	weight, pivot, pivotDegree := 0, 0, 0
	for previous := bitset.Set(0); candidates != previous; {
		previous, pivotDegree = candidates, 0
		for rest := candidates; rest != 0; rest &= (rest - 1) & candidates {
			index := rest.First()
			neighbors := r.related[index] & candidates
			// An independent set has at most one member of a clique, and that
			// member can be exchanged for index.
			if r.isClique(neighbors) {
				weight++
				candidates &^= neighbors | bitset.Only(index)
			} else if degree := neighbors.Count(); degree > pivotDegree {
				pivot, pivotDegree = index, degree
			}
		}
	}
	if candidates == 0 {
		return weight
	}
	candidates &^= bitset.Only(pivot)
	withPivot := 1 + r.computeWeight(candidates&^r.related[pivot])
	if pivotDegree == 2 {
		// Only cycles remain, and by symmetry any member of one can be selected.
		return weight + withPivot
	}
	return weight + max(withPivot, r.computeWeight(candidates))
}

// isClique reports whether every two of members share an ancestor.
func (r *Relations) isClique(members bitset.Set) bool {
	for members != 0 {
		first := members.First()
		members &= members - 1
		if members&^r.related[first] != 0 {
			return false
		}
	}
	return true
}
