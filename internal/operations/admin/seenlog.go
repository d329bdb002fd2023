package admin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

const seenLogFormatVersion = 1

// seenLog is the registry log of a reader's last exposure. A reader has no journal, so only this can reveal a rollback to it.
type seenLog struct {
	FormatVersion int    `json:"formatVersion"`
	GenesisHash   []byte `json:"genesisHash"`
	Size          uint64 `json:"size,string"`
	Head          []byte `json:"head"`
	// RestoreID is that log's last restore of the registry group.
	RestoreID uint64 `json:"restoreId,string"`
}

func (a *Admin) getSeenLogPath() string {
	return filepath.Join(meshdirectory.GetClientDirectory(a.mesh.Directory), "seen-log.json")
}

// readSeenLog returns the zero value unless this is a reader's second or later run.
func (a *Admin) readSeenLog() (seen seenLog, err error) {
	path := a.getSeenLogPath()
	if !a.isReader || !atomicfile.IsPresent(path) {
		return seen, nil
	}
	if err = jsonfile.Read(path, &seen); err == nil && seen.FormatVersion != seenLogFormatVersion {
		err = fmt.Errorf("%s has format version %d, this release reads version %d", path, seen.FormatVersion, seenLogFormatVersion)
	}
	return seen, err
}

// advanceSeenLog saves the log of state, unless that lacks seen and has no later restore. It reports whether state is such a successor.
func (a *Admin) advanceSeenLog(seen seenLog, state *registry.State) (isSuccessor bool) {
	getHead := func(size uint64) []byte {
		checkpoint := state.CheckpointAt(size)
		return checkpoint.Head[:]
	}
	current := seenLog{seenLogFormatVersion, getHead(0), state.Size(), getHead(state.Size()), state.GetRestoreID(topology.RegistryGroup)}
	isPrefix := seen.Size <= state.Size() && bytes.Equal(seen.Head, getHead(seen.Size))
	if bytes.Equal(seen.GenesisHash, current.GenesisHash) && !isPrefix && current.RestoreID <= seen.RestoreID {
		return false
	}
	content, err := json.Marshal(current)
	if err := cmp.Or(err, atomicfile.WriteDurably(a.getSeenLogPath(), content)); err != nil {
		a.ReportProgress("A later run cannot notice a rollback of the mesh: %v", err)
	}
	return true
}
