// Package locator has the types that identify stored values. Peer messages carry them,
// so they are apart from the storage engine.
package locator

import "cmp"

// Key identifies a value. Keys are ordered by Space, then Round.
type Key struct {
	Space uint32
	Round uint64
}

// IsLess reports whether k is ordered before other.
func (k Key) IsLess(other Key) bool {
	return k.Space < other.Space || k.Space == other.Space && k.Round < other.Round
}

// Compare returns -1, 0 or 1 if k is before, equal to or after other.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Space, other.Space), cmp.Compare(k.Round, other.Round))
}

// Position is a logical offset in the log. It rises with every Put; 0 is the start.
type Position uint64

// Summary describes a record without its value.
type Summary struct {
	Key         Key
	Fingerprint uint64
	Position    Position // Start of the record.
}
