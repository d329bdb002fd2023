package registrylog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/paxos"
	"github.com/wilhaven/qcmesh/internal/protocol/proofpool"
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

// EntryStore keeps the log's entries on the disk, and is the only writer of host.Registry.
type EntryStore struct {
	host     *host.Host
	proofs   *proofpool.Pool
	acceptor *paxos.Acceptor
	// BeforeWrite, unless nil, runs when host.Registry has a new entry. No crash keeps that entry without the writes of the call.
	BeforeWrite func()

	recentEntries     [][]byte
	unsavedPlacements []unsavedValue
	snapshots         snapshotState
	salvage           salvageState
	successor         successorState
	tail              tailState
}

// loadRegistry builds host.Registry from the store, and loads the Paxos register for its next entry.
func (e *EntryStore) loadRegistry() {
	e.loadSnapshot()
	e.replayEntries()
	e.acceptor.Load()
	e.withholdTail()
}

// saveRepairs makes the writes that loadRegistry has postponed.
func (e *EntryStore) saveRepairs() {
	if e.snapshots.mustEraseHeader {
		e.host.PutUnreported(snapshotHeaderKey, 0, new(SnapshotHeader))
	}
	if e.successor.mustErase {
		e.host.Put(getEntryKey(e.host.Registry.Size()), 0, &erasedEntry)
	}
	e.savePlacements()
}

// replayEntry applies a stored entry before the event loop runs.
func (e *EntryStore) replayEntry(entry []byte) {
	e.proofs.RunWithResults(listEntryProofs(entry), func() { e.applyEntry(entry) })
}

// replayEntries applies the stored entries that follow the registry's state.
func (e *EntryStore) replayEntries() {
	h := e.host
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
		if !entry.isLinked() && restoreSize > 0 && e.isOlderThanRestore(restoreSize-1) {
			e.successor.mustErase = true
			return
		}
		restoreID := h.Registry.Groups.GetRestoreID(topology.RegistryGroup)
		e.replayEntry(entry.Data)
		if h.Registry.Groups.GetRestoreID(topology.RegistryGroup) != restoreID {
			restoreSize = h.Registry.Size()
		}
	}
}

// appendEntry stores and applies a chosen entry.
func (e *EntryStore) appendEntry(data []byte) {
	previous := e.host.Registry.Checkpoint()
	entry := StoredEntry{PreviousHead: previous.Head, Data: bytes.Clone(data)}
	isStored := e.matchTail(data)
	if e.eraseSuccessor(previous.Extend(data)); e.host.Err() != nil {
		return
	}
	e.applyEntry(entry.Data)
	e.checkOrphans()
	if e.BeforeWrite != nil {
		e.BeforeWrite()
	}
	if !isStored {
		e.host.Put(getEntryKey(previous.Size), 0, &entry)
	}
	e.savePlacements()
}

func (e *EntryStore) applyEntry(entry []byte) {
	state := e.host.Registry
	firstID := state.EpochCount()
	// Skipping an entry from a later release could hide evidence, so stop.
	if err := state.AppendWithVerifiedProofs(entry, e.proofs.IsProofVerified); err != nil {
		e.host.Fail(fmt.Errorf("apply registry log entry %d: %w", state.Size(), err))
		return
	}
	e.recentEntries = append(e.recentEntries, entry)
	for len(e.recentEntries) > maxRecentEntryCount || len(takeEntries(e.recentEntries, maxRecentBytes)) < len(e.recentEntries) {
		e.recentEntries = slices.Delete(e.recentEntries, 0, 1)
	}
	e.recordPlacements(firstID)
	e.takeSnapshotIfDue(len(entry))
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
func (e *EntryStore) findRecentEntries(start uint64, maxBytes int) (entries [][]byte, isRecent bool) {
	firstRecent := e.host.Registry.Size() - uint64(len(e.recentEntries))
	if start < firstRecent {
		return nil, false
	}
	return takeEntries(e.recentEntries[start-firstRecent:], maxBytes), true
}

// ReadEntries calls done with the entries from start on that the log has now and
// that fit in maxBytes, which must be enough for any one entry. It reads old entries
// off the event loop. A read error stops the node.
func (e *EntryStore) ReadEntries(start uint64, maxBytes int, done func([][]byte, error)) {
	h, end := e.host, e.host.Registry.Size()
	if recent, isRecent := e.findRecentEntries(min(start, end), maxBytes); isRecent {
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

// ObsoleteLogError is a host.ErrObsoleteDisk with the evidence of the obsolete store. A proof is
// valid in any log, and that store may have the only copy. The driver must therefore keep
// Proofs durably, for the node's later starts, before it sets the store aside.
type ObsoleteLogError struct {
	error
	Proofs []certificate.Evidence
	// RestoreID is the restore that has abandoned the log, or 0. The driver passes it to the next start.
	RestoreID uint64
}

func (e *ObsoleteLogError) Unwrap() error { return e.error }

func (e *EntryStore) failAsObsolete(cause error, restoreID uint64) {
	proofs := e.proofs.ListUnloggedProofs()
	for _, logged := range e.host.Registry.Signers.ListEvidence() {
		proofs = append(proofs, logged.Evidence)
	}
	e.host.Fail(&ObsoleteLogError{fmt.Errorf("%w: %w", host.ErrObsoleteDisk, cause), proofs, restoreID})
}
