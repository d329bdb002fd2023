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

// frontierSet has the frontier of each space over all runs, so that the lookup of a new key consults
// no run. It is immutable. A nil set may contain any key.
type frontierSet struct {
	base map[uint32]frontier
	// changed overrides base, so that a flush copies only the spaces in use.
	changed map[uint32]frontier
	// baseRowCount is the number of rows from which base was computed.
	baseRowCount int
}

func newFrontierSet(tables []spaceTable) *frontierSet {
	set := &frontierSet{base: map[uint32]frontier{}, changed: map[uint32]frontier{}}
	for _, table := range tables {
		set.baseRowCount += len(table)
		for i := range table {
			set.base[table[i].space] = table[i].join(set.base[table[i].space])
		}
	}
	return set
}

func (s *frontierSet) getFrontier(space uint32) frontier {
	if found, isChanged := s.changed[space]; isChanged {
		return found
	}
	return s.base[space]
}

func (s *frontierSet) mayContain(key Key) bool {
	return s == nil || s.getFrontier(key.Space).mayContain(key.Round)
}

// isOversized reports whether the set is due to be computed again, now that the index has rowCount rows.
func (s *frontierSet) isOversized(rowCount int) bool {
	return max(s.baseRowCount, len(s.changed)) > rowCount+rowCount/4
}

// withRun returns a set that includes the keys of added, which is nil if that would take I/O.
func (s *frontierSet) withRun(added *run) *frontierSet {
	table := added.spaces.Load()
	if s == nil || table == nil {
		return nil
	}
	next := &frontierSet{s.base, maps.Clone(s.changed), s.baseRowCount}
	for _, row := range *table {
		next.changed[row.space] = row.join(s.getFrontier(row.space))
	}
	return next
}
