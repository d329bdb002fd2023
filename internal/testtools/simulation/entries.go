package simulation

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

type storedEntry []byte

func (e *storedEntry) Code(c *codec.Coder) { c.Bytes((*[]byte)(e)) }

// findEntry returns the registry log entry at index, or nil.
func (i *image) findEntry(index uint64) []byte {
	var entry storedEntry
	if stored := i.findRecord(storage.Key{Space: host.SpaceRegistryLog, Round: index}); stored != nil {
		if err := codec.Decode(stored.value, &entry); err != nil {
			reportViolation("the disk format", "registry log entry %d: %v", index, err)
		}
	}
	return entry
}

// hasEntryAt reports whether entry is the one at index of log, which must be longer.
func hasEntryAt(log *registry.State, index uint64, entry []byte) bool {
	return log.CheckpointAt(index).Extend(entry) == log.CheckpointAt(index+1)
}

func (m *mesh) cloneLog(log *registry.State) *registry.State {
	copied, err := registry.LoadSnapshot(m.genesis, log.AppendSnapshot(nil))
	if err != nil {
		reportViolation("snapshots", "%v", err)
	}
	return copied
}
