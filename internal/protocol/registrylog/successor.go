package registrylog

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// erasedEntry overwrites a stored entry. No log has its predecessor, so no start replays it.
var erasedEntry = StoredEntry{PreviousHead: [32]byte{0: 1}}

// successorState covers the stored entry that follows the log's end. A salvage keeps the entries
// behind a damaged one, and they link to the log again once peers have supplied the gap. A start
// must not replay them then: a restore may have abandoned them since, unseen by this node's log.
type successorState struct {
	// data is the erased entry that continues the log, or nil.
	data []byte
	// mustErase means that the replay has stopped at an abandoned entry of format 1.
	mustErase bool
	// isTailUnconfirmed means that the log has a restore and ends with an entry of format 1, and too few nodes have shown one as long.
	isTailUnconfirmed bool
	// tailHolders are the other nodes that have shown such a log.
	tailHolders []topology.NodeID
}

// eraseSuccessor must precede the write of the entry that extends the log to end.
func (l *Log) eraseSuccessor(end registry.Checkpoint) {
	h, next := l.host, new(StoredEntry)
	key := getEntryKey(end.Size)
	l.successor.data = nil
	if h.Load(key, next) && next.PreviousHead == end.Head {
		l.successor.data = next.Data
		h.Put(key, 0, &erasedEntry)
	}
}

// appendSuccessors extends the log as the start would have without the damage. It does so only in
// a recovery before any restore order, so that a restore compares the whole of this log.
func (l *Log) appendSuccessors() {
	for h := l.host; l.successor.data != nil && !h.Active && !l.isRestorePending() && h.Err() == nil; {
		l.appendEntry(l.successor.data)
	}
}

// isOlderThanRestore reports whether the next entry was written before the restore at restoreIndex. An
// earlier release has then salvaged the store, and the restore has abandoned that entry.
func (l *Log) isOlderThanRestore(restoreIndex uint64) bool {
	h := l.host
	isOlder, err := h.Store.IsWrittenBefore(getEntryKey(h.Registry.Size()), getEntryKey(restoreIndex))
	if err != nil {
		h.Fail(fmt.Errorf("find registry log entry %d: %w", h.Registry.Size(), err))
	}
	return isOlder
}

// HasUnconfirmedTail reports whether the log may end with abandoned entries that isOlderThanRestore has
// missed, as in a store that has pruned. The node must then neither become active nor pass its entries on.
// It keeps its store, because that disk is not known to be stale.
func (l *Log) HasUnconfirmedTail() bool {
	return l.successor.isTailUnconfirmed && !l.host.Active && l.source.checkedSize < l.host.Registry.Size()
}

// ConfirmTail ends the doubt until the next start if a majority may have had this log. Of that majority, the peers in lostSlots cannot show it.
// They do not count if the store may have been salvaged, because only a salvage leaves abandoned entries behind a log.
func (l *Log) ConfirmTail(lostSlots bitset.Set) {
	h, s := l.host, &l.successor
	if s.isTailUnconfirmed && h.Store.MayHaveBeenSalvaged() {
		lostSlots = 0
	}
	for _, holder := range s.tailHolders {
		if h.Layout.Group(holder) == h.Layout.Group(h.ID) {
			lostSlots &^= bitset.Only(h.Layout.Slot(holder))
		}
	}
	if 1+len(s.tailHolders)+lostSlots.Count() >= h.Layout.Majority() {
		s.isTailUnconfirmed = false
	}
}

// compareTail counts sender if it has the same log or a longer one.
func (l *Log) compareTail(sender topology.NodeID, checkpoint *registry.Checkpoint) {
	h, s := l.host, &l.successor
	if !s.isTailUnconfirmed || sender == h.ID || slices.Contains(s.tailHolders, sender) {
		return
	}
	if checkpoint.Size > h.Registry.Size() || *checkpoint == h.Registry.Checkpoint() {
		s.tailHolders = append(s.tailHolders, sender)
		l.ConfirmTail(0)
	}
}
