package admin

import (
	"bytes"
	"context"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// WithLogSource returns a copy of a that reads the log of node without a majority.
func (a *Admin) WithLogSource(node topology.NodeID) *Admin {
	reader := a.Clone()
	reader.logSource = &node
	return reader
}

// LogReader fetches single updates of the log that state summarizes. It keeps the
// last page, so reading in log order transfers each entry at most once.
type LogReader struct {
	Admin      *Admin
	State      *registry.State
	startIndex uint64
	entries    [][]byte
}

// FetchUpdate returns the signed form of logged, and its index within its entry.
func (r *LogReader) FetchUpdate(ctx context.Context, logged registry.LoggedUpdate) (authority.Signed, int, error) {
	index := logged.LogSize - 1
	if index < r.startIndex || index-r.startIndex >= uint64(len(r.entries)) {
		page, err := r.Admin.ReadLogPage(ctx, index)
		if err != nil {
			return nil, 0, err
		}
		r.startIndex, r.entries = index, page.Entries
	}
	var entry registry.Entry
	if len(r.entries) > 0 {
		encoded := r.entries[index-r.startIndex]
		if r.State.CheckpointAt(index).Extend(encoded) == r.State.CheckpointAt(logged.LogSize) && codec.Decode(encoded, &entry) == nil {
			for indexInEntry, signed := range entry.Updates {
				if registry.HashUpdate(signed) == logged.Hash {
					return signed, indexInEntry, nil
				}
			}
		}
	}
	return nil, 0, fmt.Errorf("registry log entry %d has changed, or lacks update %x", index, logged.Hash)
}

func ContainsCheckpoint(state *registry.State, checkpoint *qcmeshv1.Checkpoint) bool {
	if checkpoint.GetSize() > state.Size() {
		return false
	}
	head := state.CheckpointAt(checkpoint.GetSize()).Head
	return bytes.Equal(head[:], checkpoint.GetHeadHash())
}

// WithVolatileAddressBook returns a copy of a that adopts and merges address books only in memory.
func (a *Admin) WithVolatileAddressBook() *Admin {
	copied := a.Clone()
	copied.Mesh = new(*a.Mesh)
	copied.Mesh.IsReadOnly = true
	return copied
}
