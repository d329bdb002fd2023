package record

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// Stored is the value of a key in a store, and in a copy between stores.
//
// An unverified value has one statement set, which only a client has checked, and its mark. It stands for Record if
// all of its signatures are valid, and for the empty record otherwise. It may be joined only with the same bytes.
// Every other use needs Authenticate first. journal/decisions/client-prechecks.md has the safety argument.
type Stored struct {
	Record       Record
	IsUnverified bool
}

// Reset empties the value and keeps its capacity.
func (s *Stored) Reset() {
	s.Record.Reset()
	s.IsUnverified = false
}

// IsEmpty reports whether the key has no value.
func (s *Stored) IsEmpty() bool {
	return len(s.Record.Sets)+len(s.Record.Marks)+len(s.Record.VoidMarks) == 0
}

// AdmitsUnverified reports whether set may be joined without a check: the value is empty, or unverified with exactly those bytes.
func (s *Stored) AdmitsUnverified(set *StatementSet) bool {
	return s.IsEmpty() || s.IsUnverified && s.Record.Sets[0].Members == set.Members && s.Record.Sets[0].FindEqualStatements(set) == set.Members
}

// Authenticate makes the value the verified record that it stands for, and returns that. It calls
// isAuthentic, which reports whether all signatures of a set are valid, only for an unverified value.
func (s *Stored) Authenticate(isAuthentic func(*StatementSet) bool) *Record {
	if s.IsUnverified && !isAuthentic(&s.Record.Sets[0]) {
		s.Record.Reset()
	}
	s.IsUnverified = false
	return &s.Record
}

// ComputeFingerprint is that of Record for a verified value. For an unverified one it also covers the
// signature bytes, so that a forgery never matches the authentic record.
func (s *Stored) ComputeFingerprint(key *FingerprintKey) uint64 {
	fingerprint := s.Record.ComputeFingerprint(key)
	if !s.IsUnverified {
		return fingerprint
	}
	const typicalInputBytes = 1024
	input := binary.LittleEndian.AppendUint64(make([]byte, 0, typicalInputBytes), math.MaxUint64) // No input of a Record starts so.
	return computeKeyedHash(key, append(binary.LittleEndian.AppendUint64(input, fingerprint), s.Record.Sets[0].Signatures...))
}

// FindEqualStatements returns the members that have the same statement in s and other, with the same signature bytes.
func (s *StatementSet) FindEqualStatements(other *StatementSet) (equal bitset.Set) {
	if s.Digest != other.Digest {
		return 0
	}
	for index := range (s.Members & other.Members).All() {
		if bytes.Equal(s.GetSignature(index), other.GetSignature(index)) {
			equal |= bitset.Only(index)
		}
	}
	return equal
}
