package topology

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// KeyGeneration orders the TLS keys of one node ID, and is written into their
// certificates. A node's first key has generation 0. A replacement's key has one
// above every known key and GetClockGeneration. Renewal keeps the generation.
type KeyGeneration uint64

const (
	// KeyGenerationInterval is the time in which GetClockGeneration rises by 1.
	KeyGenerationInterval = 500 * time.Millisecond
	// maxClockGeneration is reached in 2081, and leaves room below RetiredGeneration for the versions.
	maxClockGeneration = 3_500_000_000
)

var clockOrigin = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// GetClockGeneration orders the keys from copies of the admin directory that know nothing
// of each other. It returns 0 for a time outside its range.
func GetClockGeneration(now time.Time) KeyGeneration {
	if count := now.Sub(clockOrigin) / KeyGenerationInterval; count > 0 && count < maxClockGeneration {
		return KeyGeneration(count)
	}
	return 0
}

// GetClockIntervalEnd returns the time from which GetClockGeneration exceeds g, if g is within its range.
func (g KeyGeneration) GetClockIntervalEnd() (end time.Time, isInRange bool) {
	return clockOrigin.Add(time.Duration(g+1) * KeyGenerationInterval), g < maxClockGeneration
}

// GetMaxKeyGeneration returns the highest generation that a command gives to a key up to that address book version.
func GetMaxKeyGeneration(version uint64) KeyGeneration {
	return maxClockGeneration + KeyGeneration(version)
}

// KeyState says which of a node's TLS keys are revoked. Clients use only the minimum,
// so one with an old address book accepts a replacement. Peers admit only the key that IsListed.
type KeyState struct {
	// MinGeneration revokes every key of a lower generation.
	MinGeneration KeyGeneration `json:"minGeneration"`
	// AwaitsReplacement is set while the node has only revoked keys.
	AwaitsReplacement bool `json:"awaitsReplacement"`
	// MayStillRun is set until the operator confirms that every machine with a
	// revoked key is off.
	MayStillRun bool `json:"mayStillRun"`
	// Hash is that of the node's current key, which a rotation of an earlier release can have left above MinGeneration. Code omits it.
	Hash KeyHash `json:"-"`
}

// IsZero reports whether the JSON form has only zero values.
func (s KeyState) IsZero() bool { return s == KeyState{Hash: s.Hash} }

// IsRevoked reports whether the node's key of that generation is revoked.
func (s KeyState) IsRevoked(generation KeyGeneration) bool { return generation < s.MinGeneration }

// ListMissingRevocations returns the nodes of which other revokes a key that b does not.
func (b *AddressBook) ListMissingRevocations(other *AddressBook) (nodes []NodeID) {
	for node, address := range other.All() {
		if b.GetKeys(node).MinGeneration < address.Keys.MinGeneration {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Code implements codec.Value.
func (s *KeyState) Code(c *codec.Coder) {
	codec.Uint(c, &s.MinGeneration)
	c.Bool(&s.AwaitsReplacement)
	c.Bool(&s.MayStillRun)
}
