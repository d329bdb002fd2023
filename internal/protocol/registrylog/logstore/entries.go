// Package logstore keeps the registry log on a node's disk: its entries, the placements
// that they register, and snapshots of the derived state. Only it can append to the registry.
package logstore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofcheck"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// storedEntry is a log entry as a stored value.
type storedEntry []byte

func (e *storedEntry) Code(c *codec.Coder) { c.Bytes((*[]byte)(e)) }

func getEntryKey(index uint64) storage.Key {
	return storage.Key{Space: host.SpaceRegistryLog, Round: index}
}

// Entries stores and applies the entries of the log.
type Entries struct {
	host       *host.Host
	snapshots  *Snapshots
	isVerified func(*certificate.Evidence) bool
	recent     [][]byte
	// unsavedPlacements also collects those of the replay, because a node writes nothing until it knows that the store is its own.
	unsavedPlacements []unsavedValue
	pruneVersion      uint64
}

// ReplayEntries applies the stored entries that follow the loaded snapshot. isVerified
// reports whether a proof in a new entry has already passed its check.
func ReplayEntries(h *host.Host, snapshots *Snapshots, isVerified func(*certificate.Evidence) bool) *Entries {
	e := &Entries{host: h, snapshots: snapshots, isVerified: isVerified}
	for entry := storedEntry(nil); h.Load(getEntryKey(h.GetRegistry().Size()), &entry); {
		proofs := proofcheck.ListEntryProofs(entry)
		isValid := make(map[certificate.Evidence]bool, len(proofs))
		for index, err := range proofcheck.VerifyInParallel(h.GetGenesis().Anchor.Mesh, proofs) {
			isValid[proofs[index]] = err == nil
		}
		e.applyEntry(entry, func(evidence *certificate.Evidence) bool { return isValid[*evidence] })
	}
	return e
}

// FinishLoading makes the writes that ReplayEntries has postponed.
func (e *Entries) FinishLoading() { e.savePlacements() }

// Append stores and applies a chosen entry.
func (e *Entries) Append(data []byte) {
	key, entry := getEntryKey(e.host.GetRegistry().Size()), storedEntry(bytes.Clone(data))
	e.applyEntry(entry, e.isVerified)
	e.host.Put(key, 0, &entry)
	e.savePlacements()
}

func (e *Entries) applyEntry(entry []byte, isVerified func(*certificate.Evidence) bool) {
	state := e.snapshots.state
	firstID := state.EpochCount()
	// Skipping an entry from a later release could hide evidence, so stop.
	if err := state.AppendWithVerifiedProofs(entry, isVerified); err != nil {
		e.host.Fail(fmt.Errorf("apply registry log entry %d: %w", state.Size(), err))
		return
	}
	e.recent = append(e.recent, entry)
	for len(e.recent) > maxRecentEntryCount || len(takeEntries(e.recent, maxRecentBytes)) < len(e.recent) {
		e.recent = slices.Delete(e.recent, 0, 1)
	}
	e.recordPlacements(firstID)
	e.snapshots.takeIfDue(len(entry))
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

// FindRecent returns the entries from start on that fit in maxBytes, unless
// the one at start is only on disk. The result is valid until the next entry.
func (e *Entries) FindRecent(start uint64, maxBytes int) (entries [][]byte, isRecent bool) {
	firstRecent := e.host.GetRegistry().Size() - uint64(len(e.recent))
	if start < firstRecent {
		return nil, false
	}
	return takeEntries(e.recent[start-firstRecent:], maxBytes), true
}

// Read calls done with the entries from start on that the log has now and
// that fit in maxBytes, which must be enough for any one entry. It reads old entries
// off the event loop. A read error stops the node.
func (e *Entries) Read(start uint64, maxBytes int, done func([][]byte, error)) {
	h, end := e.host, e.host.GetRegistry().Size()
	if recent, isRecent := e.FindRecent(min(start, end), maxBytes); isRecent {
		done(slices.Clone(recent), nil)
		return
	}
	var entries [][]byte
	var err error
	h.GetEnvironment().Offload(host.WorkCopy, func() { entries, err = readStoredEntries(h.GetStore(), start, end, maxBytes) }, func() {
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
		var entry storedEntry
		data, err := store.GetCopy(getEntryKey(index))
		if err == nil {
			err = codec.Decode(data, &entry)
		}
		if err != nil {
			return nil, fmt.Errorf("read registry log entry %d: %w", index, err)
		}
		maxBytes -= len(entry)
		if maxBytes < 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// PruneRecords applies a prune only after its barrier. The store never forgets a
// pruned range, but corruption can erase the entry, and then recovery must find
// it at a peer. Otherwise the node would endorse anything in that range.
func (e *Entries) PruneRecords() {
	state := e.host.GetRegistry()
	if state.GetPruneVersion() == e.pruneVersion {
		return
	}
	e.pruneVersion = state.GetPruneVersion()
	var pruned storage.KeySet
	for _, stored := range state.ListStoredPrunes() {
		pruned = append(pruned, storage.KeyRange{FirstSpace: stored.FirstID, LastSpace: stored.LastID, ThroughRound: stored.ThroughRound})
	}
	// A crash must not leave records deleted and the entry that seals them lost.
	e.host.RunWhenDurable(func() { e.host.GetStore().Prune(pruned) })
}
