package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// skippedEntry is a journal entry that conflicts with the log.
type skippedEntry struct {
	journalEntry
	committees []registry.Committee
	err        error
}

func (s skippedEntry) describe() string { return fmt.Sprintf("skipped %s: %v", s.path, s.err) }

// replayJournal applies the updates that the log lacks, from the journal and, if
// the registry group is being restored, from its owners.
func (a *Admin) replayJournal(ctx context.Context, state *registry.State, journal []journalEntry, result *RestoreResult) error {
	err := a.syncRegistry(ctx, state)
	if err != nil {
		return err
	}
	if slices.Contains(result.Groups, topology.RegistryGroup) {
		if err := a.collectReceivedUpdates(ctx, state.Size()); err != nil {
			return err
		}
		journal, err = a.readJournal()
		if err != nil {
			return err
		}
	}
	if err := a.drainRetiredGroups(ctx, state, journal); err != nil {
		return fmt.Errorf("drain the retired groups: %w", err)
	}
	isLogged := map[registry.UpdateHash]bool{}
	for _, update := range state.ListUpdates() {
		isLogged[update.Hash] = isLogged[update.Hash] || update.IsValid
	}
	journal = slices.DeleteFunc(slices.Clone(journal), func(entry journalEntry) bool { return isLogged[entry.hash] })
	replayedCount, skipped, err := a.replayEntries(ctx, state, journal)
	result.ReplayedUpdateCount = replayedCount
	for _, entry := range skipped {
		result.Warnings = append(result.Warnings, entry.describe())
	}
	return err
}

// replayEntries applies the facts of entries that state lacks. A lost epoch
// returns sealed: registered again without its records, it could accept a second
// digest for a key.
func (a *Admin) replayEntries(ctx context.Context, state *registry.State, entries []journalEntry) (replayedCount int, skipped []skippedEntry, err error) {
	// An earlier restore may have shortened the log and so disordered the names.
	// An invalid entry is therefore tried again for as long as others succeed.
	for {
		var invalid []journalEntry
		skipped = nil
		for _, entry := range entries {
			_, update, err := a.readJournalEntry(entry.path)
			if err != nil {
				return 0, nil, err
			}
			update = buildReplay(state, *update)
			status, err := state.CheckUpdate(update)
			if err != nil {
				invalid, skipped = append(invalid, entry), append(skipped, skippedEntry{entry, update.Committees, err})
			} else if status == registry.UpdateNew {
				if err := a.sendAndSync(ctx, state, update); err != nil {
					return 0, nil, fmt.Errorf("replay %s: %w", entry.path, err)
				}
				replayedCount++
			}
		}
		if len(invalid) == len(entries) {
			return replayedCount, skipped, nil
		}
		entries = invalid
	}
}

// buildReplay omits the epochs that state has, because one with another
// definition would make the whole update invalid.
func buildReplay(state *registry.State, update registry.Update) *registry.Update {
	committees := update.Committees
	update.Committees = nil
	for _, committee := range committees {
		if state.FindEpoch(committee.Name, committee.Epoch) == nil {
			committee.Restored = true
			update.Committees = append(update.Committees, committee)
		}
	}
	return &update
}

func (a *Admin) sendAndSync(ctx context.Context, state *registry.State, update *registry.Update) error {
	if err := a.sendUpdate(ctx, a.mesh.Authority.Sign(update)); err != nil {
		return err
	}
	return a.syncRegistry(ctx, state)
}

// replayLostUpdates repeats the updates that a restore from another copy of the
// admin directory did not know. It returns those that conflict with the log.
func (a *Admin) replayLostUpdates(ctx context.Context, index *journalIndex, state *registry.State) ([]skippedEntry, error) {
	entries := make([]journalEntry, len(index.lost))
	for lostIndex, marker := range index.lost {
		name, found := index.updateNames[marker.hash]
		if !found {
			return nil, fmt.Errorf("the journal lacks the update that %s names; take *-%s%s from a backup, or delete that marker "+
				"and never register that update's epochs again", index.getMarkerPath(marker, lostSuffix), marker.hash, journalSuffix)
		}
		entry, update, err := a.readJournalEntry(filepath.Join(index.directory, name))
		if err != nil {
			return nil, err
		}
		entries[lostIndex] = entry
		if err := a.sealReusedEpochs(ctx, state, update.Committees); err != nil {
			return nil, err
		}
	}
	replayedCount, skipped, err := a.replayEntries(ctx, state, entries)
	if err != nil {
		return nil, err
	}
	if replayedCount > 0 {
		a.ReportProgress("warning: replayed %d updates that the mesh lost in a rollback; their committee epochs are sealed", replayedCount)
	}
	for lostIndex, marker := range index.lost {
		if slices.ContainsFunc(skipped, func(entry skippedEntry) bool { return entry.path == entries[lostIndex].path }) {
			continue
		}
		if err := os.Remove(index.getMarkerPath(marker, lostSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return skipped, nil
}

// sealReusedEpochs seals the lost epochs that have been registered a second time.
func (a *Admin) sealReusedEpochs(ctx context.Context, state *registry.State, lost []registry.Committee) error {
	var update registry.Update
	for _, committee := range lost {
		if epoch := state.FindEpoch(committee.Name, committee.Epoch); epoch != nil && !epoch.IsSealed(registry.AllRounds) {
			update.Seals = append(update.Seals, registry.Range{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds})
			a.ReportProgress("warning: sealing committee %q epoch %d, which was registered both before and after a rollback; "+
				"reconcile its releases, and register a new epoch", committee.Name, committee.Epoch)
		}
	}
	if len(update.Seals) == 0 {
		return nil
	}
	return a.sendAndSync(ctx, state, &update)
}

// checkEpochsUnused fails if update registers an epoch that a skipped entry had registered.
func checkEpochsUnused(state *registry.State, update *registry.Update, skipped []skippedEntry) error {
	usedBy := map[EpochName]string{}
	for _, entry := range skipped {
		for _, committee := range buildReplay(state, registry.Update{Committees: entry.committees}).Committees {
			usedBy[EpochName{committee.Name, committee.Epoch}] = entry.path
		}
	}
	for index, committee := range update.Committees {
		if path, isUsed := usedBy[EpochName{committee.Name, committee.Epoch}]; isUsed {
			return &registry.ItemError{Kind: registry.KindCommittee, Index: index,
				Err: fmt.Errorf("epoch %d was in use before a rollback, according to %s; choose a new epoch", committee.Epoch, path)}
		}
	}
	return nil
}
