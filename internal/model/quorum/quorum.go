// Package quorum counts the replies of a group's owners. It applies the discard rule: a
// reply does not count if another reply shows that its sender has restarted since.
//
// An owner that restarts from an old disk forgets what it acknowledged. Before
// it votes again it takes a new incarnation and fences the old one at enough
// peers that every majority contains one of them. Each reply carries the
// sender's vector of fenced incarnations, so a majority that includes a
// forgotten acknowledgement also includes the proof that it is obsolete.
package quorum

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Incarnation orders the starts of one node. The high half is a counter. The
// low half is random, which separates two copies of one disk.
type Incarnation uint64

// Next returns an incarnation above i.
func (i Incarnation) Next(nonce uint32) Incarnation { return (i>>32+1)<<32 | Incarnation(nonce) }

// Code implements codec.Value.
func (i *Incarnation) Code(c *codec.Coder) { codec.Uint64(c, i) }

// Slots is a set of a group's slots.
type Slots = bitset.Set

// Vector holds one incarnation per slot of a group.
type Vector [topology.MaxReplicas]Incarnation

// Join raises each element to at least the one in other.
func (v *Vector) Join(other *Vector) {
	for slot, incarnation := range other {
		v[slot] = max(v[slot], incarnation)
	}
}

// Fences reports whether v shows that the owner at slot has restarted since it sent other.
func (v *Vector) Fences(slot int, other *Vector) bool { return v[slot] > other[slot] }

// Code implements codec.Value. Trailing zero elements are omitted.
func (v *Vector) Code(c *codec.Coder) {
	count := len(v)
	for count > 0 && v[count-1] == 0 {
		count--
	}
	codec.Uint(c, &count)
	if count > len(v) {
		c.Fail("vector has %d elements, at most %d are allowed", count, len(v))
		return
	}
	for slot := range count {
		codec.Uint64(c, &v[slot])
	}
	if c.IsDecoding() {
		clear(v[count:])
	}
}

// Tally tracks the replies to one request. The zero value has none.
type Tally struct {
	replied      Slots
	incarnations Vector // of the recorded replies
	fenced       Vector // the join of every reply's vector
}

// Add records the reply of an active owner, whose incarnation is its own
// element of vector. It returns false, and the caller must ignore the reply's
// content, if a later incarnation of that owner has already replied.
func (t *Tally) Add(slot int, vector *Vector) bool {
	incarnation := vector[slot]
	t.fenced.Join(vector)
	if incarnation < t.incarnations[slot] {
		return false
	}
	t.replied |= bitset.Only(slot)
	t.incarnations[slot] = incarnation
	return true
}

// GetValid returns the slots whose reply no other reply supersedes. The caller
// asks the remaining slots again.
func (t *Tally) GetValid() Slots {
	var valid Slots
	for slot := range t.replied.All() {
		if t.incarnations[slot] >= t.fenced[slot] {
			valid |= bitset.Only(slot)
		}
	}
	return valid
}

// FindCompatible returns count of the candidates such that isCompatible holds for
// each two of them in both orders, or the empty set.
func FindCompatible(candidates Slots, count int, isCompatible func(a, b int) bool) Slots {
	for ; candidates.Count() >= count; candidates &= candidates - 1 {
		first := candidates.First()
		if count == 1 {
			return bitset.Only(first)
		}
		var partners Slots
		for other := range (candidates &^ bitset.Only(first)).All() {
			if isCompatible(first, other) && isCompatible(other, first) {
				partners |= bitset.Only(other)
			}
		}
		if rest := FindCompatible(partners, count-1, isCompatible); rest != 0 {
			return rest | bitset.Only(first)
		}
	}
	return 0
}
