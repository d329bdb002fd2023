// Package record is the replicated state of one decision key: a grow-only set
// of authentic statements and acceptance marks.
//
// Each committee member has one of three states in a record, and only moves up:
//
//	empty < statement (one digest) < conflict (two digests)
//
// A conflict is final, so a record's size is bounded whatever is submitted.
// Statements are grouped by digest, because nearly every record has one digest.
//
// A store may also have a record whose statements only a client has checked (stored.go). encoding.go has the byte layouts.
package record

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/dchest/siphash"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// StatementSet holds the signatures of several members on one digest.
type StatementSet struct {
	Digest  certificate.Digest
	Members bitset.Set
	// Signatures has 64 bytes per member, in index order. Sets share these
	// bytes and never modify them.
	Signatures []byte
}

// Code implements codec.Value.
func (s *StatementSet) Code(c *codec.Coder) {
	codec.Digest(&s.Digest, c)
	codec.Uint(c, &s.Members)
	c.Raw(&s.Signatures, s.Members.Count()*ed25519.SignatureSize)
}

// GetSignature returns the signature of a member of the set.
func (s *StatementSet) GetSignature(index int) []byte {
	return s.Signatures[s.Members.Rank(index)*ed25519.SignatureSize:][:ed25519.SignatureSize]
}

// combineSets returns the statements of members, from first where it has them
// and otherwise from second. Both sets have the same digest.
func combineSets(members bitset.Set, first, second *StatementSet) StatementSet {
	if members == first.Members {
		return *first
	}
	signatures := make([]byte, 0, members.Count()*ed25519.SignatureSize)
	for index := range members.All() {
		source := second
		if first.Members.Has(index) {
			source = first
		}
		signatures = append(signatures, source.GetSignature(index)...)
	}
	return StatementSet{Digest: first.Digest, Members: members, Signatures: signatures}
}

// Record is the state of one decision key. All slices are ordered by digest.
type Record struct {
	Sets []StatementSet
	// A digest has a mark in at most one of Marks and VoidMarks, according to IsVoid.
	// VoidMarks are one owner's findings, which only a refill copies.
	Marks, VoidMarks []Mark
	// SignerSets has the result of ListSignerSets for each mark with more than one.
	SignerSets map[certificate.Digest][]bitset.Set
	// RecheckUnixMilli is the time of the latest recorded endorsement of an existing mark, or 0.
	RecheckUnixMilli uint64
}

// Reset empties the record and keeps its capacity.
func (r *Record) Reset() { *r = Record{Sets: r.Sets[:0], Marks: r.Marks[:0]} }

// GetConflicting returns the members that have signed two digests.
func (r *Record) GetConflicting() bitset.Set {
	var seen, conflicting bitset.Set
	for index := range r.Sets {
		conflicting |= seen & r.Sets[index].Members
		seen |= r.Sets[index].Members
	}
	return conflicting
}

// GetOtherSigners returns the members that have signed another digest than digest.
func (r *Record) GetOtherSigners(digest certificate.Digest) (members bitset.Set) {
	for index := range r.Sets {
		if r.Sets[index].Digest != digest {
			members |= r.Sets[index].Members
		}
	}
	return members
}

// JoinSet adds authentic statements, except those of members already in conflict, and
// reports whether the record changed.
func (r *Record) JoinSet(set *StatementSet) bool {
	added := set.Members &^ r.GetConflicting()
	index, found := slices.BinarySearchFunc(r.Sets, &set.Digest, func(s StatementSet, digest *certificate.Digest) int {
		return bytes.Compare(s.Digest[:], digest[:])
	})
	if found {
		added &^= r.Sets[index].Members
	}
	switch {
	case added == 0:
		return false
	case found:
		r.Sets[index] = combineSets(r.Sets[index].Members|added, &r.Sets[index], set)
	default:
		r.Sets = slices.Insert(r.Sets, index, combineSets(added, set, set))
	}
	return true
}

// JoinRecheck raises RecheckUnixMilli to unixMilli, and reports whether the record changed.
// Unless unixMilli is 0, the record must have a mark.
func (r *Record) JoinRecheck(unixMilli uint64) bool {
	if unixMilli <= r.RecheckUnixMilli {
		return false
	}
	r.RecheckUnixMilli = unixMilli
	return true
}

// GetLatestUnixMilli returns the latest time in the record, or 0 if it has no mark.
func (r *Record) GetLatestUnixMilli() uint64 {
	latest := r.RecheckUnixMilli
	for index := range r.Marks {
		latest = max(latest, r.Marks[index].UnixMilli)
	}
	return latest
}

// Join joins all of other, except its void marks, and reports whether the record changed.
func (r *Record) Join(other *Record) bool {
	changed := false
	for index := range other.Sets {
		changed = r.JoinSet(&other.Sets[index]) || changed
	}
	for index := range other.Marks {
		changed = r.joinMark(&other.Marks[index], other.ListSignerSets(&other.Marks[index])) || changed
	}
	return len(r.Marks) > 0 && r.JoinRecheck(other.RecheckUnixMilli) || changed
}

// CopyStatements returns the statements of members, sharing no memory with r.
func (r *Record) CopyStatements(members bitset.Set) []StatementSet {
	var sets []StatementSet
	for index := range r.Sets {
		if set := &r.Sets[index]; set.Members&members != 0 {
			subset := combineSets(set.Members&members, set, set)
			subset.Signatures = bytes.Clone(subset.Signatures)
			sets = append(sets, subset)
		}
	}
	return sets
}

// GetStatements returns the zero to two statements of a member.
func (r *Record) GetStatements(memberIndex int) []certificate.Statement {
	var statements []certificate.Statement
	for index := range r.Sets {
		if set := &r.Sets[index]; set.Members.Has(memberIndex) {
			statements = append(statements, certificate.Statement{
				HeadDigest: set.Digest,
				Signature:  certificate.SignatureBytes(set.GetSignature(memberIndex)),
			})
		}
	}
	return statements
}

// FingerprintKey is a secret of the mesh's nodes. Without it a signer cannot
// search for two records with one 64-bit fingerprint.
type FingerprintKey = [16]byte

// ComputeFingerprint returns a value that is equal for two records when joining
// them would change neither. It ignores what Join does not report: signature bytes,
// audit fields, void marks, and which two digests prove a conflict.
func (r *Record) ComputeFingerprint(key *FingerprintKey) uint64 {
	conflicting := r.GetConflicting()
	input := binary.LittleEndian.AppendUint32(make([]byte, 0, 128), uint32(conflicting))
	setCount := 0
	for index := range r.Marks {
		setCount += len(r.ListSignerSets(&r.Marks[index]))
	}
	input = binary.LittleEndian.AppendUint32(input, uint32(setCount))
	for index := range r.Marks {
		for _, members := range r.ListSignerSets(&r.Marks[index]) {
			input = append(input, r.Marks[index].Digest[:]...)
			input = binary.LittleEndian.AppendUint32(input, uint32(members))
		}
	}
	for index := range r.Sets {
		if members := r.Sets[index].Members &^ conflicting; members != 0 {
			input = append(input, r.Sets[index].Digest[:]...)
			input = binary.LittleEndian.AppendUint32(input, uint32(members))
		}
	}
	for index := range r.Marks {
		if reported := &r.Marks[index].Reported; *reported != (Stamp{}) {
			input = binary.LittleEndian.AppendUint64(append(input, r.Marks[index].Digest[:]...), reported.UnixMilli)
			input = append(append(input, reported.Client...), 0)
		}
	}
	if r.RecheckUnixMilli != 0 {
		input = binary.LittleEndian.AppendUint64(input, r.RecheckUnixMilli)
	}
	return computeKeyedHash(key, input)
}

func computeKeyedHash(key *FingerprintKey, input []byte) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(key[:8]), binary.LittleEndian.Uint64(key[8:]), input)
}
