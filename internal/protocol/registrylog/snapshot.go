package registrylog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// snapshotChunkBytes is what a node writes per commit, so that no request waits for a whole
// snapshot. The keys of stored chunks depend on it, so it is part of the disk format.
const snapshotChunkBytes = 256 << 10

// A snapshot is stored as a header at round 0, and as chunks in one of two key ranges, its area.
// The header is written last, so a crash leaves the snapshot in the other area intact.
var snapshotHeaderKey = storage.Key{Space: host.SpaceSnapshot}

// SnapshotHeader describes a stored snapshot of the registry. The zero value means none.
type SnapshotHeader struct {
	Checkpoint registry.Checkpoint
	ByteCount  int
	// Digest is the SHA-256 of the snapshot.
	Digest [sha256.Size]byte
	area   uint8
}

// Code implements codec.Value.
func (s *SnapshotHeader) Code(c *codec.Coder) {
	s.Checkpoint.Code(c)
	codec.Uint(c, &s.ByteCount)
	c.Array(s.Digest[:])
	codec.Uint(c, &s.area)
}

func (s *SnapshotHeader) getChunkKey(offset int) storage.Key {
	return storage.Key{Space: host.SpaceSnapshot, Round: uint64(s.area+1)<<32 | uint64(offset/snapshotChunkBytes)}
}

// Read returns the snapshot from offset on, up to the end of the chunk that reaches
// maxBytes. It may run off the event loop. The caller must check Digest, because a
// later snapshot can overwrite the chunks.
func (s *SnapshotHeader) Read(store host.Store, offset, maxBytes int) ([]byte, error) {
	data := make([]byte, 0, max(min(s.ByteCount-offset, maxBytes), 0))
	for next := offset; next < s.ByteCount && len(data) < maxBytes; next = offset + len(data) {
		chunk, err := store.GetCopy(s.getChunkKey(next))
		if err != nil {
			return nil, fmt.Errorf("read the registry snapshot at offset %d: %w", next, err)
		}
		if len(chunk) <= next%snapshotChunkBytes {
			return nil, fmt.Errorf("%w: it ends at offset %d, expected %d", errDamagedSnapshot, next, s.ByteCount)
		}
		data = append(data, chunk[next%snapshotChunkBytes:]...)
	}
	return data, nil
}

var errDamagedSnapshot = errors.New("the registry snapshot is damaged")

type snapshotState struct {
	saved SnapshotHeader
	// mustEraseHeader is set if the stored header describes a snapshot that must not be used.
	mustEraseHeader bool
	// lastByteCount is the size of the last snapshot taken, and entryByteCount that of the entries since.
	lastByteCount, entryByteCount int

	// unsaved is the last snapshot taken, until its header is written.
	unsaved           []byte
	unsavedCheckpoint registry.Checkpoint
	writtenByteCount  int
	writtenHash       hash.Hash
	// chunkEnd is the store position after the last chunk written.
	chunkEnd storage.Position
}

// GetSnapshotHeader describes the newest stored snapshot.
func (e *EntryStore) GetSnapshotHeader() SnapshotHeader { return e.snapshots.saved }

// loadSnapshot replaces the empty registry with the stored snapshot, if that is usable.
// The entries remain the only source of truth, so a node without one replays them all.
func (e *EntryStore) loadSnapshot() {
	h, s := e.host, &e.snapshots
	var header SnapshotHeader
	if !h.Load(snapshotHeaderKey, &header) || header.ByteCount == 0 {
		return
	}
	// A salvage may have lost entries that precede the snapshot. Peers will pull those from
	// this node, so it must notice the gap and pull them first, now or after any later start.
	if h.Store.GetOrigin() == storage.OriginSalvaged && host.MayLackMetadata(h.Store.GetDamage()) {
		s.mustEraseHeader = true
		return
	}
	data, err := header.Read(h.Store, 0, header.ByteCount)
	if err != nil && !errors.Is(err, errDamagedSnapshot) {
		h.Fail(err)
		return
	}
	state, err := e.authenticateSnapshot(&header, data)
	if err != nil {
		h.Logger.Warn("replaying the whole registry log", "error", err)
		s.mustEraseHeader = true
		return
	}
	h.Registry, s.saved, s.lastByteCount = state, header, header.ByteCount
}

// authenticateSnapshot requires that data has the header's digest, and that it ends
// with the hash of the entry which this store has at that index.
func (e *EntryStore) authenticateSnapshot(header *SnapshotHeader, data []byte) (*registry.State, error) {
	if digest := sha256.Sum256(data); digest != header.Digest {
		return nil, fmt.Errorf("%w: its SHA-256 is %x, expected %x", errDamagedSnapshot, digest, header.Digest)
	}
	state, err := registry.LoadSnapshot(e.host.Genesis, data)
	if err != nil {
		return nil, err
	}
	var entry StoredEntry
	lastIndex := state.Size() - 1
	if !e.host.Load(getEntryKey(lastIndex), &entry) || state.CheckpointAt(lastIndex).Extend(entry.Data) != state.Checkpoint() {
		return nil, fmt.Errorf("the registry snapshot does not follow from the stored entry %d", lastIndex)
	}
	return state, nil
}

func (e *EntryStore) takeSnapshotIfDue(entryByteCount int) {
	s, state := &e.snapshots, e.host.Registry
	s.entryByteCount += entryByteCount
	if s.entryByteCount*snapshotRatio < s.lastByteCount {
		return
	}
	s.unsaved = state.AppendSnapshot(make([]byte, 0, s.lastByteCount+s.entryByteCount))
	s.unsavedCheckpoint, s.writtenByteCount, s.writtenHash = state.Checkpoint(), 0, sha256.New()
	s.lastByteCount, s.entryByteCount = len(s.unsaved), 0
}

// saveSnapshot writes the next chunk once the previous one is durable.
func (e *EntryStore) saveSnapshot() {
	h, s := e.host, &e.snapshots
	if s.unsaved == nil || h.GetDurableEnd() < s.chunkEnd {
		return
	}
	header := SnapshotHeader{Checkpoint: s.unsavedCheckpoint, ByteCount: len(s.unsaved), area: 1 - s.saved.area}
	end := min(s.writtenByteCount+snapshotChunkBytes, len(s.unsaved))
	chunk := s.unsaved[s.writtenByteCount:end]
	h.PutUnreported(header.getChunkKey(s.writtenByteCount), 0, rawValue(chunk))
	s.writtenHash.Write(chunk)
	s.writtenByteCount, s.chunkEnd = end, h.Store.GetEnd()
	if end == len(s.unsaved) {
		s.writtenHash.Sum(header.Digest[:0])
		h.PutUnreported(snapshotHeaderKey, 0, &header)
		s.saved, s.unsaved = header, nil
	}
}
