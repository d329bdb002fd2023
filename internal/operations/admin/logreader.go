package admin

import (
	"context"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// withLogSource returns a copy of a that reads the log of node without a majority.
func (a *Admin) withLogSource(node topology.NodeID) *Admin {
	return &Admin{Observer: a.Observer, mesh: a.mesh, identity: a.identity, isReader: a.isReader, isClient: a.isClient, logSource: &node, journalDirectory: a.journalDirectory}
}

// logReader fetches single updates of the log that state summarizes. It keeps the
// last page, so reading in log order transfers each entry at most once.
type logReader struct {
	admin      *Admin
	state      *registry.State
	startIndex uint64
	entries    [][]byte
}

// fetchUpdate returns the signed form of logged, and its index within its entry.
func (r *logReader) fetchUpdate(ctx context.Context, logged registry.LoggedUpdate) (authority.Signed, int, error) {
	index := logged.LogSize - 1
	if index < r.startIndex || index-r.startIndex >= uint64(len(r.entries)) {
		page, err := r.admin.readLogPage(ctx, index)
		if err != nil {
			return nil, 0, err
		}
		r.startIndex, r.entries = index, page.Entries
	}
	var entry registry.Entry
	if len(r.entries) > 0 {
		encoded := r.entries[index-r.startIndex]
		if r.state.CheckpointAt(index).Extend(encoded) == r.state.CheckpointAt(logged.LogSize) && codec.Decode(encoded, &entry) == nil {
			for indexInEntry, signed := range entry.Updates {
				if registry.HashUpdate(signed) == logged.Hash {
					return signed, indexInEntry, nil
				}
			}
		}
	}
	return nil, 0, fmt.Errorf("registry log entry %d has changed, or lacks update %x", index, logged.Hash)
}
