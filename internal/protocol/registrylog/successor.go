package registrylog

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/registry"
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
}

// eraseSuccessor must precede the write of the entry that extends the log to end.
func (e *EntryStore) eraseSuccessor(end registry.Checkpoint) {
	h, next := e.host, new(StoredEntry)
	key := getEntryKey(end.Size)
	e.successor.data = nil
	if h.Load(key, next) && next.PreviousHead == end.Head {
		e.successor.data = next.Data
		h.Put(key, 0, &erasedEntry)
	}
}

// appendSuccessors extends the log as the start would have without the damage. It does so only in
// a recovery before any restore order, so that a restore compares the whole of this log.
func (e *EntryStore) appendSuccessors() {
	for h := e.host; e.successor.data != nil && !h.Active && !h.IsRestorePending() && h.Err() == nil; {
		e.appendEntry(e.successor.data)
	}
}

// isOlderThanRestore reports whether the next entry was written before the restore at restoreIndex. An
// earlier release has then salvaged the store, and the restore has abandoned that entry.
func (e *EntryStore) isOlderThanRestore(restoreIndex uint64) bool {
	h := e.host
	isOlder, err := h.Store.IsWrittenBefore(getEntryKey(h.Registry.Size()), getEntryKey(restoreIndex))
	if err != nil {
		h.Fail(fmt.Errorf("find registry log entry %d: %w", h.Registry.Size(), err))
	}
	return isOlder
}
