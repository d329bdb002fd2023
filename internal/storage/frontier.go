package storage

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
