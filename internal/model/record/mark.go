package record

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

const (
	// voidFlag is set in the encoded member bitmask of a void mark.
	voidFlag = 1 << 32
	// reportedFlag is set there if Mark.Reported follows the mark.
	reportedFlag = 1 << 33
	// maxSignerSetCount bounds a mark's size. More sets are replaced by their union, which is harder to void.
	maxSignerSetCount = 16
)

// Mark records that an owner endorsed Digest, which may then have been accepted.
type Mark struct {
	Digest certificate.Digest
	// Members are the signers of the endorsed certificates.
	Members bitset.Set
	// UnixMilli and Client describe the earliest endorsement. No verdict depends on them.
	UnixMilli uint64
	Client    string
	// Reported is the least stamp that a read has returned, or zero. Unlike the fields above, anti-entropy spreads it.
	Reported Stamp
	// IsVoid means that no certificate for Digest within one of the signer sets was accepted, or ever will be.
	IsVoid bool
}

// Code implements codec.Value.
func (m *Mark) Code(c *codec.Coder) {
	codec.Digest(&m.Digest, c)
	members := uint64(m.Members)
	if m.IsVoid {
		members |= voidFlag
	}
	if m.Reported != (Stamp{}) {
		members |= reportedFlag
	}
	codec.Uint(c, &members)
	if c.IsDecoding() {
		m.Members, m.IsVoid = bitset.Set(members), members&voidFlag != 0
		m.Reported = Stamp{}
		if members >= 2*reportedFlag {
			c.Fail("a mark has the member bitmask %#x, expected at most 34 bits", members)
		}
	}
	codec.Uint(c, &m.UnixMilli)
	c.String(&m.Client)
	if members&reportedFlag != 0 {
		codec.Uint(c, &m.Reported.UnixMilli)
		c.String(&m.Reported.Client)
	}
}

// listElements returns the marks, their signer sets and the time of a re-check, in the order of their encoding.
func (r *Record) listElements() (elements []Mark) {
	for _, mark := range slices.Concat(r.Marks, r.VoidMarks) {
		elements = append(elements, mark)
		for _, members := range r.SignerSets[mark.Digest] {
			elements = append(elements, Mark{Digest: mark.Digest, Members: members})
		}
	}
	if r.RecheckUnixMilli > 0 {
		elements = append(elements, Mark{Digest: elements[len(elements)-1].Digest, UnixMilli: r.RecheckUnixMilli})
	}
	return elements
}

// separateElements is the inverse of listElements, whose result it takes from Marks.
func (r *Record) separateElements() {
	elements := r.Marks
	r.Marks, r.VoidMarks, r.SignerSets, r.RecheckUnixMilli = elements[:0], nil, nil, 0
	var previous certificate.Digest
	for index, element := range elements {
		switch {
		case index > 0 && element.Members == 0:
			r.RecheckUnixMilli = element.UnixMilli
		case index > 0 && element.Digest == previous:
			r.putSignerSets(previous, append(r.SignerSets[previous], element.Members))
		case element.IsVoid:
			r.VoidMarks = append(r.VoidMarks, element)
		default:
			r.Marks = append(r.Marks, element)
		}
		previous = element.Digest
	}
}

func (r *Record) putSignerSets(digest certificate.Digest, sets []bitset.Set) {
	if r.SignerSets == nil {
		r.SignerSets = make(map[certificate.Digest][]bitset.Set)
	}
	r.SignerSets[digest] = sets
}

// ListSignerSets returns the signers of each certificate that was endorsed for mark, which is in the
// record. The sets are in ascending order, and none is within another. The caller must not modify them.
func (r *Record) ListSignerSets(mark *Mark) []bitset.Set {
	if sets := r.SignerSets[mark.Digest]; len(sets) > 0 {
		return sets
	}
	return []bitset.Set{mark.Members}
}

// coversSets reports whether each of inner is within one of outer.
func coversSets(outer, inner []bitset.Set) bool {
	for _, members := range inner {
		if !slices.ContainsFunc(outer, func(other bitset.Set) bool { return members&^other == 0 }) {
			return false
		}
	}
	return true
}

func compareMark(mark Mark, digest certificate.Digest) int {
	return bytes.Compare(mark.Digest[:], digest[:])
}

func findMark(marks []Mark, digest certificate.Digest) *Mark {
	if index, found := slices.BinarySearchFunc(marks, digest, compareMark); found {
		return &marks[index]
	}
	return nil
}

// FindMark returns the element of Marks for digest, or nil.
func (r *Record) FindMark(digest certificate.Digest) *Mark { return findMark(r.Marks, digest) }

// FindVoidMark returns the element of VoidMarks for digest, or nil.
func (r *Record) FindVoidMark(digest certificate.Digest) *Mark { return findMark(r.VoidMarks, digest) }

// JoinMark adds the endorsement of one certificate, and reports whether the record changed. The audit
// fields become the lesser of both marks', so the result does not depend on the order of joins.
// They do not count as a change: each owner stamps its own time, so a copy between
// owners would otherwise rewrite nearly every record.
func (r *Record) JoinMark(mark *Mark) bool { return r.joinMark(mark, []bitset.Set{mark.Members}) }

// joinMark adds mark with its signer sets. It replaces a void mark that does not cover them.
func (r *Record) joinMark(mark *Mark, sets []bitset.Set) bool {
	if index, found := slices.BinarySearchFunc(r.VoidMarks, mark.Digest, compareMark); found {
		if coversSets(r.ListSignerSets(&r.VoidMarks[index]), sets) {
			return false
		}
		r.VoidMarks = slices.Delete(r.VoidMarks, index, index+1)
		delete(r.SignerSets, mark.Digest)
	}
	index, found := slices.BinarySearchFunc(r.Marks, mark.Digest, compareMark)
	if !found {
		r.Marks = slices.Insert(r.Marks, index, *mark)
		if len(sets) > 1 {
			r.putSignerSets(mark.Digest, slices.Clone(sets))
		}
		return true
	}
	stored := &r.Marks[index]
	if mark.getStamp().isBefore(stored.getStamp()) {
		stored.UnixMilli, stored.Client = mark.UnixMilli, mark.Client
	}
	isReportChanged := stored.JoinReported(mark.Reported)
	storedSets := r.ListSignerSets(stored)
	if coversSets(storedSets, sets) {
		return isReportChanged
	}
	stored.Members |= mark.Members
	delete(r.SignerSets, mark.Digest)
	if maximal := selectMaximalSets(slices.Concat(storedSets, sets)); len(maximal) > 1 && len(maximal) <= maxSignerSetCount {
		r.putSignerSets(mark.Digest, maximal)
	}
	return true
}

// selectMaximalSets sorts sets, and returns those that are within no other.
func selectMaximalSets(sets []bitset.Set) (maximal []bitset.Set) {
	slices.Sort(sets) // A set sorts before its supersets.
	for index, members := range sets {
		if !coversSets(sets[index+1:], sets[index:index+1]) {
			maximal = append(maximal, members)
		}
	}
	return maximal
}

// VoidMark makes the mark of digest void, and reports whether it did. The caller has proved that no certificate
// within one of sets was accepted or ever will be. A mark with a certificate outside them remains.
func (r *Record) VoidMark(digest certificate.Digest, sets []bitset.Set) bool {
	index, found := slices.BinarySearchFunc(r.Marks, digest, compareMark)
	if !found || !coversSets(sets, r.ListSignerSets(&r.Marks[index])) {
		return false
	}
	void := r.Marks[index]
	void.IsVoid, r.Marks = true, slices.Delete(r.Marks, index, index+1)
	index, _ = slices.BinarySearchFunc(r.VoidMarks, digest, compareMark)
	r.VoidMarks = slices.Insert(r.VoidMarks, index, void)
	if len(r.Marks) == 0 {
		r.RecheckUnixMilli = 0
	}
	return true
}

// JoinVoidMarks joins the void marks of other as marks that are not void, and reports whether the record changed.
func (r *Record) JoinVoidMarks(other *Record) (isChanged bool) {
	for _, mark := range other.VoidMarks {
		mark.IsVoid = false
		isChanged = r.joinMark(&mark, other.ListSignerSets(&mark)) || isChanged
	}
	return isChanged
}
