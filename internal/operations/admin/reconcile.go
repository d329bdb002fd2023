package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/rpc/hedge"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// recentUpdatesTimeout bounds each of the two attempts of CopyRecentUpdates to reach the registry group.
const recentUpdatesTimeout = 2 * time.Second

// RollbackAdvice must hold during a restore too, because the log lacks the lost facts until its seal. A second restore would seal the new epochs.
const RollbackAdvice = "block clients and run `qcmesh restore --all`, unless that command is already running"

// reconcileJournal compares index with the log in state, and adds to the journal
// what only the log has. The caller must read index before state, or else a
// concurrent command's confirmation would look like a rollback.
func (a *Admin) reconcileJournal(ctx context.Context, index *journal.Index, state *registry.State) error {
	copyErr := errors.Join(a.CopyMissingUpdates(ctx, index, state), index.CopyMissingProofs(state))
	// A journal that cannot be written can still show a rollback.
	checkErr := a.CheckRollbackRestored(index, state)
	if copyErr != nil && !errors.Is(checkErr, journal.ErrRolledBack) {
		return fmt.Errorf("complete the authority's journal: %w", copyErr)
	}
	if checkErr != nil {
		return checkErr
	}
	// Confirming the restore first could make a crash here look like another rollback.
	if err := index.MarkLost(index.ListContradicted(state)); err != nil {
		return err
	}
	confirmedCount, restoreID := len(index.Confirmed), state.Groups.GetHighestRestoreID()
	for _, update := range state.ListUpdates() {
		if err := index.AddConfirmation(journal.BuildConfirmation(state, update), restoreID, update.IsValid); err != nil {
			return fmt.Errorf("complete the authority's journal: %w", err)
		}
	}
	if len(index.Confirmed) == confirmedCount {
		return nil
	}
	return atomicfile.SyncDirectory(index.Directory)
}

func (a *Admin) CopyMissingUpdates(ctx context.Context, index *journal.Index, state *registry.State) error {
	reader := &LogReader{Admin: a, State: state}
	for _, update := range state.ListUpdates() {
		if index.UpdateNames[journal.FormatUpdateHash(update.Hash)] != "" {
			continue
		}
		signed, indexInEntry, err := reader.FetchUpdate(ctx, update)
		if err == nil {
			err = index.AppendIfMissing(update.LogSize-1, indexInEntry, signed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckRollbackRestored fails with ErrRolledBack if the log contradicts a confirmation, unless every group has
// been restored since. Every node holds the log, so its loss shows that any group may have lost records.
func (a *Admin) CheckRollbackRestored(index *journal.Index, state *registry.State) error {
	contradicted := index.ListContradicted(state)
	if len(contradicted) == 0 {
		return a.checkProofsRestored(index, state)
	}
	restore, restoreID, err := a.findMeshRestore(index, state)
	if err != nil {
		return err
	}
	contradicted = slices.DeleteFunc(contradicted, func(marker journal.Confirmation) bool {
		if earlierID, isKnown := index.ReadRestoreID(marker); isKnown {
			return restoreID > earlierID
		}
		return restoreID > 0 && (restore.stopsEarlierReleases || !index.Confirmed[restore.Confirmation] || marker.LogSize <= restore.LogSize)
	})
	if len(contradicted) > 0 {
		return fmt.Errorf("%w: its registry log lacks %d updates that it has held according to %s, and it may accept a second digest for a key; %s",
			journal.ErrRolledBack, len(contradicted), index.Directory, RollbackAdvice)
	}
	return a.checkProofsRestored(index, state)
}

// meshRestore is the update that ended a restore.
type meshRestore struct {
	journal.Confirmation
	// stopsEarlierReleases means that those cannot read the log beyond the update. A confirmation
	// without a restore ID is theirs, and therefore from before the restore.
	stopsEarlierReleases bool
}

// findMeshRestore returns the highest ID since which the registry group and every group that
// existed at its restore have been restored, or 0, together with that restore.
func (a *Admin) findMeshRestore(index *journal.Index, state *registry.State) (restore meshRestore, id uint64, err error) {
	isIncomplete := false
	for _, logged := range state.ListUpdates() {
		name := index.UpdateNames[journal.FormatUpdateHash(logged.Hash)]
		path := filepath.Join(index.Directory, name)
		isIncomplete = isIncomplete || logged.IsValid && name == ""
		if !logged.IsValid || name == "" || journal.IsRoutineUpdateFile(path) {
			continue
		}
		entry, update, err := a.Journal.ReadEntry(path)
		if err != nil {
			return meshRestore{}, 0, err
		}
		lowestID := min(entry.RestoreID, a.FindLowestRestoreID(state, update.GroupCount))
		if lowestID > id && slices.Contains(update.Restores, registry.Restore{ID: entry.RestoreID, Group: topology.RegistryGroup}) {
			restore, id = meshRestore{journal.BuildConfirmation(state, logged), !update.Rollback.IsEmpty()}, lowestID
		}
	}
	if lowestID := a.FindLowestRestoreID(state, state.GroupCount()); isIncomplete && lowestID > id {
		return meshRestore{}, lowestID, nil // A read-only journal lacks the restore itself.
	}
	return restore, id, nil
}

// FindLowestRestoreID returns the ID since which each of the first groupCount groups has been restored, unless it is out of use.
func (a *Admin) FindLowestRestoreID(state *registry.State, groupCount int) uint64 {
	lowestID := uint64(math.MaxUint64)
	for group := range topology.GroupID(groupCount) {
		// This copy's address book may predate the retirement of a group that has nothing left to lose.
		isUnused := state.Groups.IsDrained(group) && state.Groups.GetUsage(group).UnprunedEpochCount == 0 && group != topology.RegistryGroup
		if !isUnused && !a.Mesh.AddressBook.IsRetired(a.Layout, group) {
			lowestID = min(lowestID, state.Groups.GetRestoreID(group))
		}
	}
	return lowestID
}

// CopyRecentUpdates completes the journal for a command that does not read the registry. It reads the
// whole registry only if the log has an update after the last confirmation, contradicts that, or accuses other signers than the journal.
func (a *Admin) CopyRecentUpdates(ctx context.Context) error {
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return err
	}
	start := index.FindLastCheckpoint(registry.NewState(a.Mesh.Genesis).Checkpoint())
	owners, request := a.ListOwners(topology.RegistryGroup), &qcmeshv1.ReadRegistryLogRequest{StartIndex: start.Size}
	timeout, cancel := a.StartCallTimeout(ctx, recentUpdatesTimeout, owners...)
	defer cancel()
	page, _, err := hedge.CallAny(timeout, hedge.Policy{IsPermanent: meshclient.IsPermanent}, owners, func(ctx context.Context, id topology.NodeID) (*qcmeshv1.ReadRegistryLogResponse, error) {
		return a.GetNodeClient(id).ReadRegistryLog(ctx, request)
	})
	if err != nil {
		a.copyUnconfirmedUpdates(ctx, index, start.Size)
		return fmt.Errorf("the journal may lack recent updates, because no majority of the registry group answers: %w", err)
	}
	saved, err := index.ReadProofs()
	if err != nil {
		return err
	}
	if isUnchangedSince(start, page) {
		// A confirmation says nothing about proofs: earlier releases saved none, and a .proofs file may have been moved away.
		// Between a restore's order and its seal, nodes serve the log but list no evidence, so this call shares the timeout.
		if listed, err := a.FetchEvidence(timeout); err == nil && saved.HasSameSigners(listed.Evidence) {
			return nil
		}
	}
	if _, err := a.FetchRegistry(ctx); err != nil {
		return fmt.Errorf("the journal lacks recent updates: %w", err)
	}
	return nil
}

// isUnchangedSince reports whether page leads from checkpoint to the end of the log, without an update.
func isUnchangedSince(checkpoint registry.Checkpoint, page *qcmeshv1.ReadRegistryLogResponse) bool {
	for _, encoded := range page.Entries {
		var entry registry.Entry
		if codec.Decode(encoded, &entry) != nil || len(entry.Updates) > 0 {
			return false
		}
		checkpoint = checkpoint.Extend(encoded)
	}
	return bytes.Equal(checkpoint.Head[:], page.Checkpoint.GetHeadHash())
}

// copyUnconfirmedUpdates saves what it can from the logs of single registry owners. An unchecked log may be a rehearsal's.
func (a *Admin) copyUnconfirmedUpdates(ctx context.Context, index *journal.Index, startIndex uint64) {
	ctx, cancel := a.StartCallTimeout(ctx, recentUpdatesTimeout, a.ListOwners(topology.RegistryGroup)...)
	defer cancel()
	var copies sync.WaitGroup
	var indexMutex sync.Mutex
	for _, owner := range a.ListOwners(topology.RegistryGroup) {
		copies.Go(func() {
			for entryIndex := startIndex; ; {
				page, err := a.GetNodeClient(owner).ReadRegistryLog(ctx, &qcmeshv1.ReadRegistryLogRequest{StartIndex: entryIndex, Local: true})
				if err != nil || len(page.Entries) == 0 || page.LogUnchecked {
					return
				}
				indexMutex.Lock()
				err = a.appendEntryUpdates(index, entryIndex, page.Entries)
				indexMutex.Unlock()
				if err != nil {
					return
				}
				entryIndex += uint64(len(page.Entries))
			}
		})
	}
	copies.Wait()
}

func (a *Admin) appendEntryUpdates(index *journal.Index, startIndex uint64, entries [][]byte) error {
	for offset, encoded := range entries {
		var entry registry.Entry
		if err := codec.Decode(encoded, &entry); err != nil {
			return err
		}
		for indexInEntry, signed := range entry.Updates {
			if !a.Mesh.HasCurrentSignature(signed) {
				continue
			}
			if err := index.AppendIfMissing(startIndex+uint64(offset), indexInEntry, signed); err != nil {
				return err
			}
		}
	}
	return nil
}
