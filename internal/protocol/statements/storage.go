package statements

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Each entry is stored in a numbered slot, which is reused once all of its statements are evicted.
// An eviction writes nothing: a start joins all slots, and so evicts the same statements again.
//
// Format version 3 used the first ringLength slots as a ring, and stored no times. Its entries
// stay where they are until they are evicted.
const ringLength = 1 << 13

var (
	// ringCountKey has the number of entries that the ring has had, including the overwritten ones.
	ringCountKey = storage.Key{Space: host.SpaceStatements}
	// slotCountKey has the number of slots, if that has exceeded the ring's.
	slotCountKey = storage.Key{Space: host.SpaceStatements, Round: 1 << 32}
)

func getSlotKey(slot uint64) storage.Key {
	return storage.Key{Space: host.SpaceStatements, Round: 1 + slot}
}

type slotCount uint64

func (n *slotCount) Code(c *codec.Coder) { codec.Uint(c, n) }

// storedEntry leaves the fields after the certificate unchanged when it decodes an entry of the ring.
type storedEntry wire.SavedCertificate

func (e *storedEntry) Code(c *codec.Coder) {
	if codec.Certificate(&e.Certificate, c); !c.IsDecoding() || c.HasInput() {
		(*wire.SavedCertificate)(e).CodeOrigin(c)
	}
}

// Load reads the list from the store. It may submit a proof, and so write. An error stops the host.
func (l *List) Load() {
	var ringCount slotCount
	l.host.Load(ringCountKey, &ringCount)
	l.slotCount = min(ringCount, ringLength)
	oldestRingSlot := uint64(ringCount-l.slotCount) % ringLength
	l.host.Load(slotCountKey, &l.slotCount)
	for slot := range uint64(l.slotCount) {
		// The ring's entries keep their order, and are older than all others.
		stored := storedEntry{UnixMilli: (slot + ringLength - oldestRingSlot) % ringLength}
		var added *entry
		if l.host.Load(getSlotKey(slot), &stored) { // A salvage may have lost it.
			added = l.joinCertificate((*wire.SavedCertificate)(&stored), true)
		}
		if added != nil {
			added.slot = slot
		} else {
			l.freeSlots = append(l.freeSlots, slot)
		}
	}
}

// saveEntry writes an entry that has no slot.
func (l *List) saveEntry(e *entry) {
	if e.unsaved != nil {
		l.unsaved.Remove(e.unsaved)
		e.unsaved = nil
	}
	if last := len(l.freeSlots) - 1; last >= 0 {
		e.slot, l.freeSlots = l.freeSlots[last], l.freeSlots[:last]
	} else {
		e.slot = uint64(l.slotCount)
		l.slotCount++
		l.host.Put(slotCountKey, 0, &l.slotCount)
	}
	l.host.Put(getSlotKey(e.slot), 0, new(storedEntry(e.buildCertificate())))
}

func (l *List) releaseEntry(e *entry) {
	l.sequences.removeEntry(e)
	if e.unsaved != nil {
		l.unsaved.Remove(e.unsaved)
	} else {
		l.freeSlots = append(l.freeSlots, e.slot)
	}
}
