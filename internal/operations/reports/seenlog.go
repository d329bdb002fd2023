package reports

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

const seenLogFormatVersion = 1

// seenLog is the registry log of a reader's last exposure. A reader has no journal, so only this can reveal a rollback to it.
type seenLog struct {
	FormatVersion int    `json:"formatVersion"`
	GenesisHash   []byte `json:"genesisHash"`
	Size          uint64 `json:"size,string"`
	Head          []byte `json:"head"`
	// RestoreID is that log's last restore of any group.
	RestoreID  uint64 `json:"restoreId,string"`
	GroupCount int    `json:"groupCount"`
}

func (a *Reporter) getSeenLogPath() string {
	return filepath.Join(meshdirectory.GetClientDirectory(a.Mesh.Directory), "seen-log.json")
}

// readSeenLog returns the zero value unless this is a reader's second or later run.
func (a *Reporter) readSeenLog() (seen seenLog, err error) {
	path := a.getSeenLogPath()
	if !a.IsReader || !atomicfile.IsPresent(path) {
		return seen, nil
	}
	if err = jsonfile.Read(path, &seen); err == nil && seen.FormatVersion != seenLogFormatVersion {
		err = fmt.Errorf("%s has format version %d, this release reads version %d", path, seen.FormatVersion, seenLogFormatVersion)
	}
	if err != nil {
		return seen, fmt.Errorf("%w; remove %s to continue without the check for a rollback since the last run", err, path)
	}
	return seen, nil
}

// advanceSeenLog saves the log of state, unless that lacks seen and a later restore of each group. It reports whether state is such a successor.
func (a *Reporter) advanceSeenLog(seen seenLog, state *registry.State) (isSuccessor bool) {
	getHead := func(size uint64) []byte {
		checkpoint := state.CheckpointAt(size)
		return checkpoint.Head[:]
	}
	current := seenLog{seenLogFormatVersion, getHead(0), state.Size(), getHead(state.Size()), state.Groups.GetHighestRestoreID(), state.GroupCount()}
	isPrefix := seen.Size <= state.Size() && bytes.Equal(seen.Head, getHead(seen.Size))
	isRestored := a.FindLowestRestoreID(state, max(1, min(seen.GroupCount, state.GroupCount()))) > seen.RestoreID
	if bytes.Equal(seen.GenesisHash, current.GenesisHash) && !isPrefix && !isRestored {
		a.ReportProgress("The registry log lacks the checkpoint in %s. If the last run read a rehearsal's copy of the mesh, remove that file.", a.getSeenLogPath())
		return false
	}
	content, err := json.Marshal(current)
	// The file has no secret, and the directory's owner must be able to read it after a run as root.
	path := a.getSeenLogPath()
	if err := cmp.Or(err, atomicfile.Write(path, content, 0o644), atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
		a.ReportProgress("A later run cannot notice a rollback of the mesh: %v", err)
	}
	return true
}
