package storage

import "maps"

// frontierWidth is how far out of order a new round may arrive without causing a disk read.
const frontierWidth = 64

// frontier describes the upper end of a set of rounds exactly. The zero value is the empty set.
type frontier struct {
	highest uint64
	present uint64 // Bit i is set if round highest-i is in the set.
}

func newFrontier(round uint64) frontier { return frontier{highest: round, present: 1} }

// join returns the frontier of the union of both sets.
func (f frontier) join(other frontier) frontier {
	highest := max(f.highest, other.highest)
	return frontier{highest, f.present<<(highest-f.highest) | other.present<<(highest-other.highest)}
}

func (f frontier) mayContain(round uint64) bool {
	distance := f.highest - round
	return round <= f.highest && (distance >= frontierWidth || f.present>>distance&1 != 0)
}

// frontierSet has the frontier of each space over all runs, so that the lookup of a new key consults no run. It is immutable.
type frontierSet struct {
	base map[uint32]frontier
	// changed overrides base, so that a flush copies only the spaces in use.
	changed map[uint32]frontier
	// baseRowCount is the number of rows from which base was computed.
	baseRowCount int
}

func newFrontierSet(runs []*run) frontierSet {
	set := frontierSet{base: map[uint32]frontier{}, changed: map[uint32]frontier{}, baseRowCount: countRows(runs)}
	for _, source := range runs {
		for _, row := range source.spaces {
			set.base[row.space] = row.join(set.base[row.space])
		}
	}
	return set
}

func countRows(runs []*run) (count int) {
	for _, source := range runs {
		count += len(source.spaces)
	}
	return count
}

func (s *frontierSet) getFrontier(space uint32) frontier {
	if found, isChanged := s.changed[space]; isChanged {
		return found
	}
	return s.base[space]
}

// withRuns returns a set for runs. The receiver must be the zero value, or a set for previous.
func (s *frontierSet) withRuns(previous, runs []*run) frontierSet {
	if rowCount := countRows(runs); s.base == nil || s.baseRowCount > rowCount+rowCount/4 || len(s.changed) > rowCount/16 {
		return newFrontierSet(runs)
	}
	isKnown := make(map[*run]bool, len(previous))
	for _, source := range previous {
		isKnown[source] = true
	}
	next := frontierSet{s.base, maps.Clone(s.changed), s.baseRowCount}
	for _, source := range runs {
		if !isKnown[source] {
			for _, row := range source.spaces {
				next.changed[row.space] = row.join(next.getFrontier(row.space))
			}
		}
	}
	return next
}
