package storage

import (
	"errors"

	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

// ErrCorrupt reports stored bytes that fail verification. The next Open salvages the store.
var ErrCorrupt = errors.New("storage: corrupt data")

// ErrNotCached reports that GetCached would have to wait for the disk.
var ErrNotCached = errors.New("storage: data is not cached")

// The types that identify stored values; see package locator.
type (
	Key      = locator.Key
	Position = locator.Position
	Summary  = locator.Summary
	Record   = locator.Record
)

// Origin states whether the store may lack records that it once reported durable.
type Origin uint8

const (
	// OriginFormatted is a store that Format created, or whose origin was cleared.
	OriginFormatted Origin = iota
	// OriginEmpty is a store that Open created because it found none.
	OriginEmpty
	// OriginSalvaged is a store in which Open found corruption and kept what verified.
	OriginSalvaged
)

// Stats is a snapshot of disk usage and of counters that start at Open.
type Stats struct {
	DiskBytes     uint64 // Size of the durable log and the index.
	FreeDiskBytes uint64 // Space left for the data directory; 0 if it cannot be read.
	SegmentBytes  uint64 // Size of the largest segment, or of the next one. A prune may need as much free space.
	// UnconvertedBytes is the part of the log that has only an index of an earlier format.
	UnconvertedBytes uint64
	SyncCount        uint64 // Commits, each of which is one sync of the journal.
	BytesWritten     uint64 // Bytes written to the journal, the log and the index.
}
