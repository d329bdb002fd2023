package registrylog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// StoredEntry is a log entry as a stored value. It names its predecessor, because a salvage
// keeps the entries behind a damaged one, and a restore may then continue the log differently.
// No entry is empty, so the first byte separates the two layouts:
//
//	format 1   length | entry
//	format 2   0 | previous head (32) | length | entry
type StoredEntry struct {
	// PreviousHead is zero in format 1.
	PreviousHead [32]byte
	Data         []byte
}

func (e *StoredEntry) isLinked() bool { return e.PreviousHead != [32]byte{} }

// Code implements codec.Value.
func (e *StoredEntry) Code(c *codec.Coder) {
	var unlinked []byte
	if !e.isLinked() {
		unlinked = e.Data
	}
	c.Bytes(&unlinked)
	if len(unlinked) == 0 {
		c.Array(e.PreviousHead[:])
		c.Bytes(&e.Data)
	} else if c.IsDecoding() {
		*e = StoredEntry{Data: unlinked}
	}
}

func getEntryKey(index uint64) storage.Key {
	return storage.Key{Space: host.SpaceRegistryLog, Round: index}
}

// replayEntries applies the stored entries that follow the registry's state.
func (l *Log) replayEntries() {
	h := l.host
	var previous, entry StoredEntry
	if size := h.Registry.Size(); size > 0 {
		h.Load(getEntryKey(size-1), &previous)
	}
	var restoreSize uint64 // of the log that ends with the registry group's last restore, or 0
	for ; h.Load(getEntryKey(h.Registry.Size()), &entry); previous = entry {
		// An entry of format 1 behind one of format 2 is older than its predecessor.
		if (entry.isLinked() || previous.isLinked()) && entry.PreviousHead != h.Registry.Checkpoint().Head {
			return
		}
		if !entry.isLinked() && restoreSize > 0 && l.isOlderThanRestore(restoreSize-1) {
			l.successor.mustErase = true
			return
		}
		restoreID := h.Registry.GetRestoreID(topology.RegistryGroup)
		l.replayEntry(entry.Data)
		if h.Registry.GetRestoreID(topology.RegistryGroup) != restoreID {
			restoreSize = h.Registry.Size()
		}
	}
}

// appendEntry stores and applies a chosen entry.
func (l *Log) appendEntry(data []byte) {
	previous := l.host.Registry.Checkpoint()
	entry := StoredEntry{PreviousHead: previous.Head, Data: bytes.Clone(data)}
	isStored := l.matchTail(data)
	if l.eraseSuccessor(previous.Extend(data)); l.host.Err() != nil {
		return
	}
	l.applyEntry(entry.Data)
	l.checkOrphans()
	if !isStored {
		l.host.Put(getEntryKey(previous.Size), 0, &entry)
	}
	l.savePlacements()
}

func (l *Log) applyEntry(entry []byte) {
	state := l.host.Registry
	firstID := state.EpochCount()
	// Skipping an entry from a later release could hide evidence, so stop.
	if err := state.AppendWithVerifiedProofs(entry, l.isProofVerified); err != nil {
		l.host.Fail(fmt.Errorf("apply registry log entry %d: %w", state.Size(), err))
		return
	}
	l.recentEntries = append(l.recentEntries, entry)
	for len(l.recentEntries) > maxRecentEntryCount || len(takeEntries(l.recentEntries, maxRecentBytes)) < len(l.recentEntries) {
		l.recentEntries = slices.Delete(l.recentEntries, 0, 1)
	}
	l.recordPlacements(firstID)
	l.takeSnapshotIfDue(len(entry))
}

// takeEntries returns the longest prefix of entries that fits in maxBytes.
func takeEntries(entries [][]byte, maxBytes int) [][]byte {
	for index, entry := range entries {
		maxBytes -= len(entry)
		if maxBytes < 0 {
			return entries[:index]
		}
	}
	return entries
}

// findRecentEntries returns the entries from start on that fit in maxBytes, unless
// the one at start is only on disk. The result is valid until the next entry.
func (l *Log) findRecentEntries(start uint64, maxBytes int) (entries [][]byte, isRecent bool) {
	firstRecent := l.host.Registry.Size() - uint64(len(l.recentEntries))
	if start < firstRecent {
		return nil, false
	}
	return takeEntries(l.recentEntries[start-firstRecent:], maxBytes), true
}

// ReadEntries calls done with the entries from start on that the log has now and
// that fit in maxBytes, which must be enough for any one entry. It reads old entries
// off the event loop. A read error stops the node.
func (l *Log) ReadEntries(start uint64, maxBytes int, done func([][]byte, error)) {
	h, end := l.host, l.host.Registry.Size()
	if recent, isRecent := l.findRecentEntries(min(start, end), maxBytes); isRecent {
		done(slices.Clone(recent), nil)
		return
	}
	var entries [][]byte
	var err error
	h.Environment.Offload(host.WorkCopy, func() { entries, err = readStoredEntries(h.Store, start, end, maxBytes) }, func() {
		if err != nil {
			h.Fail(err)
			err = fmt.Errorf("%w: %w", host.ErrUnavailable, err)
		}
		done(entries, err)
	})
}

func readStoredEntries(store host.Store, start, end uint64, maxBytes int) ([][]byte, error) {
	var entries [][]byte
	for index := start; index < end; index++ {
		var entry StoredEntry
		data, err := store.GetCopy(getEntryKey(index))
		if err == nil {
			err = codec.Decode(data, &entry)
		}
		if err != nil {
			return nil, fmt.Errorf("read registry log entry %d: %w", index, err)
		}
		maxBytes -= len(entry.Data)
		if maxBytes < 0 {
			break
		}
		entries = append(entries, entry.Data)
	}
	return entries, nil
}
