package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// maxDisputeCount bounds the table. A mark beyond it remains, and is listed as possibly accepted.
const maxDisputeCount = 1 << 15

// disputeCountKey has the number of stored entries, whose keys follow it.
var disputeCountKey = storage.Key{Space: host.SpaceReplica, Round: 1 << 32}

func getDisputeEntryKey(index int) storage.Key {
	return storage.Key{Space: disputeCountKey.Space, Round: disputeCountKey.Round + 1 + uint64(index)}
}

type disputeCount int

func (n *disputeCount) Code(c *codec.Coder) { codec.Uint(c, n) }

type disputeKey struct {
	storage.Key
	digest certificate.Digest
}

// dispute is this owner's attempt to prove that a mark is void.
type dispute struct {
	disputeKey
	signerSets []bitset.Set
	// incarnation is the one that is known not to have endorsed the mark, or 0.
	incarnation quorum.Incarnation

	// The remaining fields are not stored. index is that in disputeTable.entries.
	index    int
	nextRead time.Time
	// These describe the latest read. version is that of the epoch, which every reply has durably.
	id       wire.RequestID
	version  uint64
	tally    quorum.Tally
	refusing quorum.Slots
	marking  quorum.Slots
}

func (d *dispute) Code(c *codec.Coder) {
	codec.Uint(c, &d.Space)
	codec.Uint(c, &d.Round)
	codec.Digest(&d.digest, c)
	codec.Slice(c, &d.signerSets, func(members *bitset.Set, c *codec.Coder) { codec.Uint(c, members) })
	codec.Uint64(c, &d.incarnation)
}

// disputeTable is stored with the records, because nothing else would start a dispute again after a restart.
// Losing an entry leaves a mark listed, which is safe.
type disputeTable struct {
	byKey map[disputeKey]*dispute
	byID  map[wire.RequestID]*dispute
	// queue is ordered by nextRead, and may have disputes that have ended.
	queue []*dispute
	// entries has no gaps. The store differs from it only in storedCount, and at the indexes in unsaved.
	entries     []*dispute
	unsaved     []int
	storedCount disputeCount
}

// addDispute replaces any dispute with the key of d, and reports whether the table had room.
func (t *disputeTable) addDispute(d *dispute) bool {
	t.removeDispute(d.disputeKey)
	if len(t.entries) == maxDisputeCount {
		return false
	}
	d.index, t.byKey[d.disputeKey] = len(t.entries), d
	t.entries, t.unsaved = append(t.entries, d), append(t.unsaved, d.index)
	return true
}

func (t *disputeTable) removeDispute(key disputeKey) {
	if d := t.byKey[key]; d != nil {
		delete(t.byKey, key)
		delete(t.byID, d.id)
		last := t.entries[len(t.entries)-1]
		last.index, t.entries[d.index] = d.index, last
		t.entries, t.unsaved = t.entries[:len(t.entries)-1], append(t.unsaved, d.index)
	}
}

func (t *disputeTable) load(h *host.Host) {
	t.byKey, t.byID = make(map[disputeKey]*dispute), make(map[wire.RequestID]*dispute)
	h.Load(disputeCountKey, &t.storedCount)
	for index := range int(t.storedCount) {
		// A salvage may have lost an entry, and a crash in save may have left one twice.
		if d := new(dispute); h.Load(getDisputeEntryKey(index), d) && t.addDispute(d) {
			t.queue = append(t.queue, d)
		}
	}
}

func (t *disputeTable) save(h *host.Host) {
	for _, index := range t.unsaved {
		if index < len(t.entries) {
			h.PutUnreported(getDisputeEntryKey(index), 0, t.entries[index])
		}
	}
	t.unsaved = t.unsaved[:0]
	if count := disputeCount(len(t.entries)); count != t.storedCount {
		t.storedCount = count
		h.PutUnreported(disputeCountKey, 0, &t.storedCount)
	}
}
