// Package locator has the types that identify stored values. Peer messages carry them,
// so they are apart from the storage engine, and the package imports nothing.
package locator

// Key identifies a value. Keys are ordered by Space, then Round.
type Key struct {
	Space uint32
	Round uint64
}

// IsLess reports whether k is ordered before other.
func (k Key) IsLess(other Key) bool {
	return k.Space < other.Space || k.Space == other.Space && k.Round < other.Round
}

// Position is a logical offset in the log. It rises with every Put; 0 is the start.
type Position uint64

// Summary describes a record without its value.
type Summary struct {
	Key         Key
	Fingerprint uint64
	Position    Position // Start of the record.
}

// Record is a value with its key and fingerprint.
type Record struct {
	Key         Key
	Fingerprint uint64
	Value       []byte
}
