package registrylog

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// placementRecord is the stored list of the epochs that one entry registered. The
// registry forgets the placements of compacted epochs, and GetTopology pages through all.
type placementRecord struct {
	// offset is the number of earlier epochs.
	offset     uint32
	placements []registry.Placement
}

func (r *placementRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.offset)
	codec.Slice(c, &r.placements, (*registry.Placement).Code)
}

func getPlacementKey(entryIndex uint64) storage.Key {
	return storage.Key{Space: host.SpacePlacements, Round: entryIndex}
}

// unsavedValue is a write that the replay of the log has postponed, because a node writes
// nothing until it knows that the store is its own.
type unsavedValue struct {
	key     storage.Key
	encoded rawValue
}

// rawValue is a value that is already encoded. It cannot be decoded.
type rawValue []byte

func (v rawValue) Code(c *codec.Coder) { c.Array(v) }

// recordPlacements queues for saving the placements of the epochs from firstID on, which the
// last entry registered. An empty list replaces that of any abandoned entry with the same index.
func (e *EntryStore) recordPlacements(firstID uint32) {
	state, record := e.host.Registry, placementRecord{offset: e.host.Registry.Epochs.CountEpochsBelow(firstID)}
	for _, placement := range state.Epochs.GetPlacements(firstID) {
		record.placements = append(record.placements, placement)
	}
	e.unsavedPlacements = append(e.unsavedPlacements, unsavedValue{getPlacementKey(state.Size() - 1), codec.Append(nil, &record)})
}

func (e *EntryStore) savePlacements() {
	for _, unsaved := range e.unsavedPlacements {
		e.host.PutUnreported(unsaved.key, 0, unsaved.encoded)
	}
	e.unsavedPlacements = nil
}

// PlacementReader reads, on any goroutine, the placements of all epochs from one offset on.
type PlacementReader struct {
	store               host.Store
	offset, endOffset   uint32
	entryIndex, logSize uint64
}

// NewPlacementReader returns a reader of the epochs that are registered now, except the first offset.
func (e *EntryStore) NewPlacementReader(offset uint32) *PlacementReader {
	state := e.host.Registry
	reader := &PlacementReader{store: e.host.Store, offset: offset, endOffset: state.Epochs.CountRegisteredEpochs(), logSize: state.Size()}
	if offset < reader.endOffset {
		reader.entryIndex = state.FindRegistration(state.Epochs.FindEpochID(offset))
	}
	return reader
}

// VisitPlacements calls visit with each placement, by ascending ID, until it returns false.
func (r *PlacementReader) VisitPlacements(visit func(registry.Placement) bool) error {
	offset := r.offset
	for index := r.entryIndex; offset < r.endOffset && index < r.logSize; index++ {
		var record placementRecord
		data, err := r.store.GetCopy(getPlacementKey(index))
		if err == nil && data != nil {
			err = codec.Decode(data, &record)
		}
		if err != nil {
			return fmt.Errorf("read the placements of registry log entry %d: %w", index, err)
		}
		for ; offset >= record.offset && int(offset-record.offset) < len(record.placements); offset++ {
			if !visit(record.placements[offset-record.offset]) {
				return nil
			}
		}
	}
	if offset < r.endOffset {
		return fmt.Errorf("the store lacks the placement at offset %d", offset)
	}
	return nil
}
