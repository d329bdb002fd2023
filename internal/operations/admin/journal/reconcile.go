package journal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// ErrRolledBack reports a registry log that lacks an update which it once held.
var ErrRolledBack = errors.New("the mesh was rolled back")

// FetchFunc returns the signed form of a logged update, and its index within its entry.
type FetchFunc func(registry.LoggedUpdate) (authority.Signed, int, error)

// Reconcile compares index with the log in state, and adds to the journal
// what only the log has. The caller must read index before state, or else a
// concurrent command's confirmation would look like a rollback.
func (j *Journal) Reconcile(index *Index, state *registry.State, fetchUpdate FetchFunc) error {
	unrecorded := listUnrecordedUpdates(index, state)
	for _, update := range unrecorded {
		if index.updateNames[formatUpdateHash(update.Hash)] != "" {
			continue
		}
		signed, indexInEntry, err := fetchUpdate(update)
		if err == nil {
			err = j.appendIfMissing(index, update.LogSize-1, indexInEntry, signed)
		}
		if err != nil {
			return fmt.Errorf("complete the authority's journal: %w", err)
		}
	}
	// Confirming the restore first would make a crash here look like another rollback.
	if err := j.markLostUpdates(index, state, fetchUpdate, unrecorded); err != nil || len(unrecorded) == 0 {
		return err
	}
	for _, update := range unrecorded {
		if err := os.WriteFile(index.getMarkerPath(buildConfirmation(state, update), confirmedSuffix), nil, 0o600); err != nil {
			return fmt.Errorf("complete the authority's journal: %w", err)
		}
	}
	return atomicfile.SyncDirectory(index.directory)
}

// listUnrecordedUpdates returns the log's updates that lack a file or a confirmation.
func listUnrecordedUpdates(index *Index, state *registry.State) []registry.LoggedUpdate {
	var unrecorded []registry.LoggedUpdate
	for _, update := range state.ListUpdates() {
		if marker := buildConfirmation(state, update); !index.confirmed[marker] || index.updateNames[marker.hash] == "" {
			unrecorded = append(unrecorded, update)
		}
	}
	return unrecorded
}

func buildConfirmation(state *registry.State, update registry.LoggedUpdate) confirmation {
	return newConfirmation(state.CheckpointAt(update.LogSize), formatUpdateHash(update.Hash))
}

// findNewRestore reports whether one of unrecorded is a restore without a confirmation.
func (j *Journal) findNewRestore(index *Index, state *registry.State, fetchUpdate FetchFunc, unrecorded []registry.LoggedUpdate) (bool, error) {
	for _, logged := range unrecorded {
		if index.confirmed[buildConfirmation(state, logged)] {
			continue
		}
		signed, _, err := fetchUpdate(logged)
		if err != nil {
			return false, err
		}
		if update := new(registry.Update); j.anchor.Open(signed, update) == nil && len(update.Restores) > 0 {
			return true, nil
		}
	}
	return false, nil
}

// markLostUpdates renames the confirmations that the log contradicts. It fails
// with ErrRolledBack unless the log has had a restore since they were written.
func (j *Journal) markLostUpdates(index *Index, state *registry.State, fetchUpdate FetchFunc, unrecorded []registry.LoggedUpdate) error {
	lost := index.listContradicted(state)
	if len(lost) == 0 {
		return nil
	}
	hasNewRestore, err := j.findNewRestore(index, state, fetchUpdate, unrecorded)
	if err != nil {
		return err
	}
	if !hasNewRestore {
		return fmt.Errorf("%w: its registry log lacks %d updates that it has held according to %s, and it may accept a second digest for a key; "+
			"block clients and run `qcmesh restore --all`", ErrRolledBack, len(lost), index.directory)
	}
	for _, marker := range lost {
		err := os.Rename(index.getMarkerPath(marker, confirmedSuffix), index.getMarkerPath(marker, lostSuffix))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A concurrent command may have renamed it.
			return err
		}
		index.lost = append(index.lost, marker)
		delete(index.confirmed, marker)
	}
	return atomicfile.SyncDirectory(index.directory)
}
