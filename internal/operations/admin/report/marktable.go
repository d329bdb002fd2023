package report

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

type markID struct {
	round   uint64
	epochID uint32
	digest  certificate.Digest
}

func (id *markID) compare(other *markID) int {
	switch {
	case id.epochID != other.epochID:
		return cmp.Compare(id.epochID, other.epochID)
	case id.round != other.round:
		return cmp.Compare(id.round, other.round)
	}
	return bytes.Compare(id.digest[:], other.digest[:])
}

// joinedMark has all members, and the earliest time and client, of the owners' marks for one digest.
type joinedMark struct {
	markID
	unixMilli int64
	members   bitset.Set
	// clientIndex is for markTable.getClient. Without a pointer, a mark costs the garbage collector nothing.
	clientIndex uint32
}

// Code implements codec.Value.
func (m *joinedMark) Code(c *codec.Coder) {
	codec.Uint(c, &m.round)
	codec.Uint(c, &m.epochID)
	codec.Digest(&m.digest, c)
	codec.Uint(c, &m.unixMilli)
	codec.Uint(c, &m.members)
	codec.Uint(c, &m.clientIndex)
}

func (m *joinedMark) join(other *joinedMark) {
	m.members |= other.members
	if other.unixMilli < m.unixMilli {
		m.unixMilli, m.clientIndex = other.unixMilli, other.clientIndex
	}
}

// markTable joins marks in memory.
type markTable struct {
	marks []joinedMark
	// slots is a hash table with linear probing of 1 + the indexes of marks. Unlike a map
	// with the IDs as keys, it fits in the CPU cache. See journal/export.md.
	slots []uint32
	seed  maphash.Seed

	clients       []string
	clientIndexes map[string]uint32
}

func newMarkTable() *markTable {
	return &markTable{slots: make([]uint32, 2), seed: maphash.MakeSeed(), clientIndexes: map[string]uint32{}}
}

// findSlot returns the slot of id, or else the empty slot for it.
func (t *markTable) findSlot(id *markID) *uint32 {
	for hash := maphash.Comparable(t.seed, *id); ; hash++ {
		if slot := &t.slots[hash&uint64(len(t.slots)-1)]; *slot == 0 || t.marks[*slot-1].markID == *id {
			return slot
		}
	}
}

func (t *markTable) growSlots() {
	t.slots = make([]uint32, 2*len(t.slots))
	for index := range t.marks {
		*t.findSlot(&t.marks[index].markID) = uint32(index + 1)
	}
}

func (t *markTable) addMark(mark *qcmeshv1.EpochMark) error {
	added := joinedMark{markID: markID{round: mark.Round, epochID: mark.EpochId}, unixMilli: mark.UnixTimeMs, members: bitset.Set(mark.MemberBits)}
	if len(mark.HeadDigest) != len(added.digest) {
		return fmt.Errorf("an owner sent a headDigest of %d bytes, expected %d", len(mark.HeadDigest), len(added.digest))
	}
	added.digest, added.clientIndex = certificate.Digest(mark.HeadDigest), t.internClient(mark.Client)
	slot := t.findSlot(&added.markID)
	if *slot != 0 {
		t.marks[*slot-1].join(&added)
		return nil
	}
	t.marks = append(t.marks, added)
	*slot = uint32(len(t.marks))
	if len(t.slots) < 4*len(t.marks) {
		t.growSlots()
	}
	return nil
}

func (t *markTable) internClient(client string) uint32 {
	index, found := t.clientIndexes[client]
	if !found {
		index = uint32(len(t.clients))
		t.clients, t.clientIndexes[client] = append(t.clients, client), index
	}
	return index
}

// getClient also works for a mark that has left the table.
func (t *markTable) getClient(mark *joinedMark) string { return t.clients[mark.clientIndex] }

func (t *markTable) countMarks() int { return len(t.marks) }

// drainMarks empties the table. The result is ordered by ID, and valid until the next addMark.
func (t *markTable) drainMarks() []joinedMark {
	sorted := t.marks
	slices.SortFunc(sorted, func(a, b joinedMark) int { return a.compare(&b.markID) })
	t.marks = t.marks[:0]
	clear(t.slots)
	return sorted
}
