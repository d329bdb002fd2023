package record

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// An encoding starts with a varint, its header. Below minFlaggedHeader that is the number of statement sets of the long form:
//
//	count | { 32-byte digest | member bitmask | 64 bytes per member }
//	count | { 32-byte digest | member bitmask | Unix milliseconds | client }
//
// The second list has the marks. Void marks follow the others, and have bit 32 of the bitmask set. A mark with several
// signer sets is followed by one element for each, with the same digest. The time of a re-check is one more element
// after the marks, with the last mark's digest and no members. If bit 33 is set, a reported time and client end the element.
//
// Any other header is minFlaggedHeader + 2 * member bitmask, plus 1 for an unverified record. Without members, the long
// form follows. Otherwise the short form does, for one statement set and the mark of exactly its members:
//
//	32-byte digest | 64 bytes per member | Unix milliseconds | client
//
// No record has minFlaggedHeader sets, because each member is in at most two.
const (
	minFlaggedHeader = 128
	unverifiedFlag   = 1
)

// Code implements codec.Value. It rejects an unverified record.
func (r *Record) Code(c *codec.Coder) {
	if r.codeWithFlag(c, false) {
		c.Fail("the record is unverified, expected a verified one")
	}
}

// Code implements codec.Value.
func (s *Stored) Code(c *codec.Coder) {
	r := &s.Record
	if isUnverified := r.codeWithFlag(c, s.IsUnverified); c.IsDecoding() {
		s.IsUnverified = isUnverified
	}
	if s.IsUnverified && !r.hasOneMarkedSet() {
		c.Fail("an unverified record has %d statement sets, %d marks and %d void marks, expected one set and its mark", len(r.Sets), len(r.Marks), len(r.VoidMarks))
	}
}

func (r *Record) hasOneMarkedSet() bool {
	return len(r.Sets) == 1 && len(r.Marks) == 1 && len(r.VoidMarks) == 0 && r.Marks[0].Digest == r.Sets[0].Digest
}

func (r *Record) computeHeader(isUnverified bool) uint64 {
	var flags uint64
	if r.hasOneMarkedSet() && len(r.SignerSets) == 0 && r.RecheckUnixMilli == 0 && r.Marks[0].Members == r.Sets[0].Members && r.Marks[0].Reported == (Stamp{}) {
		flags = uint64(r.Sets[0].Members) << 1
	}
	if isUnverified {
		flags |= unverifiedFlag
	}
	if flags == 0 {
		return uint64(len(r.Sets))
	}
	return minFlaggedHeader + flags
}

// codeWithFlag returns the flag that it has coded. It ignores isUnverified while c decodes.
func (r *Record) codeWithFlag(c *codec.Coder, isUnverified bool) bool {
	var header uint64
	if !c.IsDecoding() {
		header = r.computeHeader(isUnverified)
	}
	if codec.Uint(c, &header); header < minFlaggedHeader {
		r.codeLongForm(c, int(header))
		return false
	}
	switch members := (header - minFlaggedHeader) >> 1; {
	case members > math.MaxUint32:
		c.Fail("a record has the member bitmask %#x, expected at most 32 bits", members)
	case members > 0:
		r.codeShortForm(c, bitset.Set(members))
	default:
		setCount := len(r.Sets)
		codec.Uint(c, &setCount)
		r.codeLongForm(c, setCount)
	}
	return header&unverifiedFlag != 0
}

func (r *Record) codeShortForm(c *codec.Coder, members bitset.Set) {
	if c.IsDecoding() {
		*r = Record{Sets: append(r.Sets[:0], StatementSet{Members: members}), Marks: slices.Grow(r.Marks[:0], 1)[:1]}
		// The previous client spares an allocation if the next one is the same.
		r.Marks[0] = Mark{Members: members, Client: r.Marks[0].Client}
	}
	set, mark := &r.Sets[0], &r.Marks[0]
	codec.Digest(&set.Digest, c)
	c.Raw(&set.Signatures, members.Count()*ed25519.SignatureSize)
	codec.Uint(c, &mark.UnixMilli)
	if c.String(&mark.Client); c.IsDecoding() {
		mark.Digest = set.Digest
	}
}

func (r *Record) codeLongForm(c *codec.Coder, setCount int) {
	if setCount >= minFlaggedHeader {
		c.Fail("a record has %d statement sets, expected fewer than %d", setCount, minFlaggedHeader)
		return
	}
	codec.Elements(c, &r.Sets, setCount, (*StatementSet).Code)
	switch {
	case c.IsDecoding():
		codec.Slice(c, &r.Marks, (*Mark).Code)
		r.separateElements()
	case r.RecheckUnixMilli == 0 && len(r.VoidMarks) == 0 && len(r.SignerSets) == 0:
		codec.Slice(c, &r.Marks, (*Mark).Code)
	default:
		codec.Slice(c, new(r.listElements()), (*Mark).Code)
	}
}
