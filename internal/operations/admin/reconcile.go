package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// recentUpdatesTimeout bounds the delay that CopyRecentUpdates adds to a command.
const recentUpdatesTimeout = time.Second

// ErrRolledBack reports a registry log that lacks an update which it once held.
var ErrRolledBack = errors.New("the mesh was rolled back")

// reconcileJournal compares index with the log in state, and adds to the journal
// what only the log has. The caller must read index before state, or else a
// concurrent command's confirmation would look like a rollback.
func (a *Admin) reconcileJournal(ctx context.Context, index *journalIndex, state *registry.State) error {
	unrecorded, reader := listUnrecordedUpdates(index, state), &logReader{admin: a, state: state}
	for _, update := range unrecorded {
		if index.updateNames[formatUpdateHash(update.Hash)] != "" {
			continue
		}
		signed, indexInEntry, err := reader.fetchUpdate(ctx, update)
		if err == nil {
			err = a.appendIfMissing(index, update.LogSize-1, indexInEntry, signed)
		}
		if err != nil {
			return fmt.Errorf("complete the authority's journal: %w", err)
		}
	}
	// Confirming the restore first would make a crash here look like another rollback.
	if err := a.markLostUpdates(ctx, index, reader, unrecorded); err != nil || len(unrecorded) == 0 {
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
func listUnrecordedUpdates(index *journalIndex, state *registry.State) []registry.LoggedUpdate {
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
func (a *Admin) findNewRestore(ctx context.Context, index *journalIndex, reader *logReader, unrecorded []registry.LoggedUpdate) (bool, error) {
	for _, logged := range unrecorded {
		if index.confirmed[buildConfirmation(reader.state, logged)] {
			continue
		}
		signed, _, err := reader.fetchUpdate(ctx, logged)
		if err != nil {
			return false, err
		}
		if update := new(registry.Update); a.mesh.Genesis.Anchor.Open(signed, update) == nil && len(update.Restores) > 0 {
			return true, nil
		}
	}
	return false, nil
}

// markLostUpdates renames the confirmations that the log contradicts. It fails
// with ErrRolledBack unless the log has had a restore since they were written.
func (a *Admin) markLostUpdates(ctx context.Context, index *journalIndex, reader *logReader, unrecorded []registry.LoggedUpdate) error {
	var lost []confirmation
	for marker := range index.confirmed {
		if !marker.isInLog(reader.state) {
			lost = append(lost, marker)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	hasNewRestore, err := a.findNewRestore(ctx, index, reader, unrecorded)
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
	}
	return atomicfile.SyncDirectory(index.directory)
}

// CopyRecentUpdates adds to the journal the updates after its last confirmation,
// from the first registry owner that answers. It is for commands that do not read
// the whole log: it builds no state, needs no majority and confirms nothing.
func (a *Admin) CopyRecentUpdates(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recentUpdatesTimeout)
	defer cancel()
	index, err := a.readJournalIndex()
	if err != nil {
		return err
	}
	var startIndex uint64
	for marker := range index.confirmed {
		startIndex = max(startIndex, marker.logSize)
	}
	for _, owner := range a.listOwners(topology.RegistryGroup) {
		err = a.copyLoggedUpdates(ctx, owner, index, startIndex)
		if err == nil {
			break
		}
	}
	return err
}

func (a *Admin) copyLoggedUpdates(ctx context.Context, id topology.NodeID, index *journalIndex, entryIndex uint64) error {
	for {
		page, err := a.getNodeClient(id).ReadRegistryLog(ctx, &qcmeshv1.ReadRegistryLogRequest{StartIndex: entryIndex, Local: true})
		if err != nil {
			return err
		}
		for _, encoded := range page.Entries {
			var entry registry.Entry
			if err := codec.Decode(encoded, &entry); err != nil {
				return err
			}
			for indexInEntry, signed := range entry.Updates {
				if _, err := a.appendIfCurrent(index, entryIndex, indexInEntry, signed); err != nil {
					return err
				}
			}
			entryIndex++
		}
		if len(page.Entries) == 0 || entryIndex >= page.Checkpoint.GetSize() {
			return nil
		}
	}
}

// collectReceivedUpdates adds to the journal the updates that the registry owners
// keep outside their data directories. After a rollback of every disk, these are
// the mesh's only trace of what another copy of the admin directory registered.
func (a *Admin) collectReceivedUpdates(ctx context.Context, logSize uint64) error {
	index, err := a.readJournalIndex()
	if err != nil {
		return err
	}
	for _, owner := range a.listOwners(topology.RegistryGroup) {
		for request := new(qcmeshv1.ListReceivedUpdatesRequest); ; {
			page, err := callAny(ctx, &a.Observer, []topology.NodeID{owner}, nodeClient.ListReceivedUpdates, request)
			if err != nil {
				return fmt.Errorf("list the received updates: %w", err)
			}
			for _, signed := range page.SignedUpdates {
				isIgnored, err := a.appendIfCurrent(index, logSize, 0, signed)
				if err != nil {
					return err
				}
				if isIgnored {
					a.ReportProgress("warning: ignoring update %s at %s, which is not in the journal and has a superseded key's signature; "+
						"if it was yours, do not register its committee epochs again", hashUpdate(signed), owner)
				}
			}
			if page.NextPageToken == "" {
				break
			}
			request = &qcmeshv1.ListReceivedUpdatesRequest{PageToken: page.NextPageToken}
		}
	}
	return nil
}
