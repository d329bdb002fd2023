package host

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Store is a key-value log; storage.Store documents the methods. A crash keeps
// a prefix of the writes, so whatever is durable implies all earlier writes.
// Only Prefetch, GetCopy, GetFingerprint, HasStored, ScanSummaries, ScanSelected,
// ReadRecords, ReadRange, ListSpaces, VisitRoundsDescending and GetRelocationEnd may run off the loop.
type Store interface {
	GetOrigin() storage.Origin
	ClearOrigin()
	GetDamage() *storage.Damage
	Prefetch(key storage.Key)
	MayHaveChanged(key storage.Key, end storage.Position) bool
	Get(key storage.Key) ([]byte, error)
	GetCached(key storage.Key) ([]byte, error)
	GetCopy(key storage.Key) ([]byte, error)
	GetFingerprint(key storage.Key) (fingerprint uint64, isFound bool, err error)
	IsWrittenBefore(first, second storage.Key) (bool, error)
	MayHaveBeenSalvaged() bool
	HasStored(key storage.Key, fingerprint uint64) (bool, error)
	HasStoredRecently(key storage.Key, fingerprint uint64) bool
	Put(key storage.Key, fingerprint uint64, value []byte) storage.Position
	PutBatch(header storage.Key, records []storage.Record) storage.Position
	Commit()
	GetEnd() storage.Position
	GetLogSize() uint64
	IsIndexBehind() bool
	ScanSummaries(buffer []storage.Summary, from, to storage.Position, limit int) ([]storage.Summary, storage.Position, error)
	ScanSelected(selection storage.Selection, from storage.ScanCursor, to storage.Position, limit int) ([]storage.Summary, storage.ScanCursor, error)
	ReadRecords(positions []storage.Position, visit func(key storage.Key, value []byte)) error
	ReadRange(from, to storage.Position, visit func(storage.Record)) (next storage.Position, err error)
	ListSpaces(first, last uint32) ([]storage.SpaceSummary, error)
	VisitRoundsDescending(space uint32, visit func(round uint64, coversLower bool) bool) error
	Prune(keys storage.KeySet)
	GetRelocationEnd() storage.Position
}

// A record's key space is its committee epoch's ID. The highest spaces hold the
// node's metadata. The values are part of the disk format.
const (
	SpaceFormat uint32 = math.MaxUint32 - iota
	SpaceReplica
	SpaceAcceptor
	SpaceAddressBook
	SpaceRegistryLog     // Round is the entry's index
	SpaceProofs          // Round counts the proofs that this node found
	SpaceSnapshot        // the registry's state, which follows from SpaceRegistryLog
	SpacePlacements      // Round is the index of the entry that registered the epochs
	SpaceOrphans         // keys of salvaged records whose epochs the registry log lacks
	SpaceStatements      // recent statements that have no record
	SpaceForgers         // identities that have sent an invalid signature as prechecked
	SpaceRefill          // the progress of a refill, and the exports that the store covers
	SpaceImportedBatches // Round is an export's ID; see PutBatch

	// FirstMetadataSpace leaves room for later kinds of metadata.
	FirstMetadataSpace uint32 = math.MaxUint32 - 255
)

// formatVersion covers the key spaces and the encoding of every stored value. Version 2 adds
// values and a second layout of registry entries, so a store of version 1 needs no conversion.
// Version 3 adds the signer sets of marks, the table of disputes, the list of lost records, peers' revocations and SpaceStatements.
// Version 4 moves the replica's state to a new key, with its trust and without reports.
// Version 5 adds unverified records, SpaceForgers and refills from an export.
const formatVersion format = 5

type format uint32

func (f *format) Code(c *codec.Coder) { codec.Uint(c, f) }

var formatKey = storage.Key{Space: SpaceFormat}

// CheckFormat stops the node if the store has an unknown format.
func (h *Host) CheckFormat() {
	if version := formatVersion; h.Load(formatKey, &version) && (version == 0 || version > formatVersion) {
		h.Fail(fmt.Errorf("stored values have format version %d, this release reads versions 1 to %d", version, formatVersion))
	}
}

// SaveFormat stamps a store that has an earlier format or none.
func (h *Host) SaveFormat() {
	if version := format(0); !h.Load(formatKey, &version) || version < formatVersion {
		version = formatVersion
		h.Put(formatKey, 0, &version)
	}
}

// Get returns the bytes at key, or nil. They are valid until the next store
// access. A read error stops the node.
func (h *Host) Get(key storage.Key) []byte {
	data, _ := h.read(key, Store.Get)
	return data
}

// GetCached is Get without a wait for the disk. It reports whether it succeeded.
func (h *Host) GetCached(key storage.Key) (data []byte, isCached bool) {
	return h.read(key, Store.GetCached)
}

func (h *Host) read(key storage.Key, get func(Store, storage.Key) ([]byte, error)) ([]byte, bool) {
	if h.err != nil {
		return nil, false
	}
	data, err := get(h.Store, key)
	if err != nil && !errors.Is(err, storage.ErrNotCached) {
		h.Fail(fmt.Errorf("read key %+v: %w", key, err))
	}
	return data, err == nil
}

// Decode decodes bytes that a node stored at key. An error stops the node.
func (h *Host) Decode(key storage.Key, data []byte, value codec.Value) {
	if err := h.coder.Decode(data, value); err != nil {
		h.Fail(fmt.Errorf("decode key %+v: %w", key, err))
	}
}

// Load decodes a private copy of the value at key, and reports whether it exists.
func (h *Host) Load(key storage.Key, value codec.Value) bool {
	data := h.Get(key)
	if data != nil {
		h.Decode(key, bytes.Clone(data), value)
	}
	return data != nil && h.err == nil
}

// Put writes a value that this node may acknowledge.
func (h *Host) Put(key storage.Key, fingerprint uint64, value codec.Value) {
	h.PutUnreported(key, fingerprint, value)
	h.progressEnd = h.Store.GetEnd()
}

// PutUnreported writes a value without advancing GetProgressEnd. It is for state
// derived from other nodes' reports. If those writes were reported too, each report
// would cause another, and an idle mesh would write forever.
func (h *Host) PutUnreported(key storage.Key, fingerprint uint64, value codec.Value) {
	// A failed node writes nothing: after a failed read, value may lack part of what the disk holds.
	if h.err == nil {
		h.encoded = h.coder.Append(h.encoded[:0], value)
		h.Store.Put(key, fingerprint, h.encoded)
	}
}

// PutBatch is Store.PutBatch. The batch does not count toward IsBacklogged, so the caller must bound the unsynced ones.
func (h *Host) PutBatch(header storage.Key, records []storage.Record) {
	if h.err == nil {
		start := h.Store.GetEnd()
		size := h.Store.PutBatch(header, records) - start
		h.unsyncedBatchSize += size
		h.RunWhenDurable(func() { h.unsyncedBatchSize -= size })
	}
}

// GetUnsyncedSize returns the size of the writes that are not durable, except those of PutBatch.
func (h *Host) GetUnsyncedSize() storage.Position {
	size := h.Store.GetEnd() - h.durableEnd
	return size - min(size, h.unsyncedBatchSize)
}

// MayLackMetadata reports whether a salvage with damage, which may be nil, may have lost more than records of decision keys.
func MayLackMetadata(damage *storage.Damage) bool {
	return damage == nil || slices.ContainsFunc(damage.Lost, func(lost storage.Summary) bool { return lost.Key.Space >= FirstMetadataSpace })
}

// GetProgressEnd returns the end of the last Put.
func (h *Host) GetProgressEnd() storage.Position { return h.progressEnd }

// ScanRecords is Store.ScanSummaries without the metadata. It may run off the loop.
func ScanRecords(store Store, buffer []storage.Summary, from, to storage.Position, limit int) ([]storage.Summary, storage.Position, error) {
	summaries, next, err := store.ScanSummaries(buffer, from, to, limit)
	return slices.DeleteFunc(summaries, func(s storage.Summary) bool { return s.Key.Space >= FirstMetadataSpace }), next, err
}
