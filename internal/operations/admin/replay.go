package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// reuseSealBatchSize keeps the definitions and seals of reused epochs within registry.MaxUpdateBytes.
const reuseSealBatchSize = 64

// SkippedEntry is a journal entry that conflicts with the log.
type SkippedEntry struct {
	path   string
	hash   registry.UpdateHash
	update *registry.Update
	err    error
	// isResolvedInLog means that some copy of the admin directory has recorded the repetition of the entry's facts.
	isResolvedInLog bool
}

func (s SkippedEntry) Describe() string { return fmt.Sprintf("skipped %s: %v", s.path, s.err) }

// Replayer adds journal entries to a registry log: that of the mesh, or a local copy.
type Replayer struct {
	Admin *Admin
	State *registry.State
	// Apply returns once state has the update.
	Apply func(*registry.Update) error
	// ReplayedCount counts the entries that had a new fact, and PruneCount their prunes.
	ReplayedCount, PruneCount int
	Warnings                  []string
	// ReplayedEpochs has the epochs that the entries have registered.
	ReplayedEpochs []meshclient.EpochName
	// omitsActivations is set outside a restore, where nothing has checked that a group's nodes exist and are ready.
	omitsActivations bool
	// histories is set by ReplayLost.
	histories *histories
}

// NewMeshReplayer writes each update to the journal first, so that a rerun knows the owners' files of it.
func (a *Admin) NewMeshReplayer(ctx context.Context, state *registry.State) *Replayer {
	return &Replayer{Admin: a, State: state, Apply: func(update *registry.Update) error {
		signed := a.Mesh.Authority.Sign(update)
		if err := a.Journal.AppendUpdate(state.Size(), 0, signed); err != nil {
			return fmt.Errorf("write the authority's journal: %w", err)
		}
		if err := a.SendUpdate(ctx, signed); err != nil {
			return err
		}
		return a.SyncRegistry(ctx, state)
	}}
}

// NewLocalReplayer changes only state.
func (a *Admin) NewLocalReplayer(state *registry.State) *Replayer {
	return &Replayer{Admin: a, State: state, Apply: func(update *registry.Update) error {
		if _, err := state.CheckUpdate(update); err != nil {
			return err
		}
		return state.Append(codec.Append(nil, &registry.Entry{Updates: []authority.Signed{a.Mesh.Authority.Sign(update)}}))
	}}
}

// DrainRetiredGroups precedes the replay in a restore. A replayed epoch is placed anew,
// and could otherwise get a stripe on a retired group that the restored log has not drained.
func (r *Replayer) DrainRetiredGroups() error {
	update, hasUndrained := new(registry.Update), false
	for group := range topology.GroupID(r.Admin.GetGroupCount()) {
		switch {
		case r.State.Groups.IsDrained(group):
		case r.Admin.IsRetired(group):
			update.Drains, update.GroupCount = append(update.Drains, group), int(group)+1
		case !hasUndrained: // One group must remain, and it may be newer than the backup.
			hasUndrained, update.GroupCount = true, int(group)+1
		}
	}
	if len(update.Drains) == 0 {
		return nil
	}
	if err := r.Apply(update); err != nil {
		return fmt.Errorf("drain the retired groups: %w", err)
	}
	return nil
}

// ReplayEntries applies the facts in paths that the log lacks, and returns the invalid entries. It must follow ReplayLost.
func (r *Replayer) ReplayEntries(index *journal.Index, paths []string) ([]SkippedEntry, error) {
	// An earlier restore may have shortened the log and so disordered the names.
	// An invalid entry is therefore tried again for as long as others succeed.
	for {
		var skipped []SkippedEntry
		for _, path := range paths {
			entry, update, err := r.Admin.Journal.ReadEntry(path)
			if err != nil {
				return nil, err
			}
			if err := r.replayImpliedSeals(update); err != nil {
				return nil, fmt.Errorf("replay the seals that the prunes of %s rely on: %w", path, err)
			}
			replay, omittedPruneCount := buildEntryReplay(index, r.State, entry, update)
			if update = replay; omittedPruneCount > 0 {
				r.Warnings = append(r.Warnings, fmt.Sprintf("sealing %d ranges instead of pruning them, because no log is known to have applied %s", omittedPruneCount, path))
			}
			status, err := r.checkReplay(entry, update)
			if err != nil {
				skipped = append(skipped, SkippedEntry{path, entry.Hash, update, err, r.State.LostUpdates.IsResolved(entry.Hash)})
				if err := r.replayRevocations(update); err != nil {
					return nil, fmt.Errorf("replay the revocations of %s: %w", path, err)
				}
			} else if status == registry.UpdateNew {
				if err := r.Apply(update); err != nil {
					return nil, fmt.Errorf("replay %s: %w", path, err)
				}
				r.ReplayedCount++
				r.PruneCount += len(update.Prunes)
				for _, committee := range update.Committees {
					r.ReplayedEpochs = append(r.ReplayedEpochs, meshclient.EpochName{Committee: committee.Name, Epoch: committee.Epoch})
				}
			}
		}
		if len(skipped) == len(paths) {
			return skipped, nil
		}
		paths = ListSkippedPaths(skipped)
	}
}

// checkReplay removes from update, the replay of entry, the groups that the mesh does not have, and validates the rest.
func (r *Replayer) checkReplay(entry journal.Entry, update *registry.Update) (registry.UpdateStatus, error) {
	hash := journal.FormatUpdateHash(entry.Hash)
	if r.histories.omitAbandonedGroups(r.State, hash, update) {
		r.Warnings = append(r.Warnings, fmt.Sprintf("omitting the activations and drains in %s, because a later restore has continued without those groups", entry.Path))
	}
	if r.omitsActivations && update.GroupCount > r.State.GroupCount() {
		r.Warnings = append(r.Warnings, fmt.Sprintf("omitting the activation in %s; if the mesh has %d groups, run `qcmesh topology activate`", entry.Path, update.GroupCount))
		update.GroupCount = r.State.GroupCount()
	}
	if err := r.histories.checkKeysCurrent(r.State, hash, update); err != nil {
		return 0, err
	}
	return r.State.CheckUpdate(update)
}

// replayImpliedSeals seals the ranges that the update lost prunes. Their seals may have come from a restore, which BuildReplay omits.
// They get an update of their own, because lost may have the maximum size.
func (r *Replayer) replayImpliedSeals(lost *registry.Update) error {
	if lost.Suspension.ID != 0 {
		return nil // A separate seal would end the suspension, so buildReplay adds it.
	}
	hasSeal := make(map[registry.Range]bool, len(lost.Seals))
	for _, seal := range lost.Seals {
		hasSeal[seal] = true
	}
	seals := slices.DeleteFunc(slices.Clone(lost.Prunes), func(prune registry.Range) bool {
		epoch := r.State.FindEpoch(prune.Committee, prune.Epoch)
		return hasSeal[prune] || epoch == nil || epoch.IsSealed(prune.ThroughRound)
	})
	if len(seals) == 0 {
		return nil
	}
	return r.Apply(&registry.Update{Seals: seals})
}

// replayRevocations applies those of an invalid update that depend on none of its other facts: of identities, and of declared lineage IDs.
func (r *Replayer) replayRevocations(skipped *registry.Update) error {
	update := &registry.Update{Revocations: skipped.Revocations}
	for _, id := range skipped.RevokedSigners {
		if _, isDeclared := r.State.Lineage().FindNode(id); isDeclared {
			update.RevokedSigners = append(update.RevokedSigners, id)
		}
	}
	if status, _ := r.State.CheckUpdate(update); status != registry.UpdateNew {
		return nil
	}
	return r.Apply(update)
}

func ListSkippedPaths(skipped []SkippedEntry) []string {
	paths := make([]string, len(skipped))
	for index, entry := range skipped {
		paths[index] = entry.path
	}
	return paths
}

// buildEntryReplay is BuildReplay that keeps the prunes only of an update that a log has applied. The mesh
// may have gone on accepting in the ranges of any other. It also counts the omitted prunes that state lacks.
func buildEntryReplay(j *journal.Index, state *registry.State, entry journal.Entry, lost *registry.Update) (update *registry.Update, omittedPruneCount int) {
	update = BuildReplay(state, *lost)
	if len(update.Prunes) == 0 || j.WasApplied(journal.FormatUpdateHash(entry.Hash)) {
		return update, 0
	}
	for _, prune := range update.Prunes {
		if epoch := state.FindEpoch(prune.Committee, prune.Epoch); epoch == nil || !epoch.IsPruned(prune.ThroughRound) {
			omittedPruneCount++
		}
	}
	update.Prunes = nil
	return update, omittedPruneCount
}

// BuildReplay marks the epochs that state lacks as restored, which seals them: registered again
// without its records, an epoch could accept a second digest for a key. It omits the epochs that
// state has, because one with another definition would make the whole update invalid. It omits
// restores, because a log that has lost one gets a restore of every group. The journal also has
// retention's updates that lost their suspension, so those keep that condition, and have no effect without it.
func BuildReplay(state *registry.State, update registry.Update) *registry.Update {
	if update.Suspension.ID != 0 {
		if len(update.Prunes) > 0 {
			update.Seals = update.Prunes // The seals that a log already had may be lost too.
		}
		if _, err := state.CheckUpdate(&update); errors.Is(err, registry.ErrSuspensionEnded) {
			return new(registry.Update)
		}
	}
	committees := update.Committees
	update.Committees, update.Restores = nil, nil
	for _, committee := range committees {
		if state.FindEpoch(committee.Name, committee.Epoch) == nil {
			committee.Restored = true
			update.Committees = append(update.Committees, committee)
		}
	}
	return &update
}

// ReplayLost is ReplayEntries for the updates of markers. It first seals the epochs that a log has held, and that were registered a second time.
func (r *Replayer) ReplayLost(index *journal.Index, markers []journal.Confirmation) ([]SkippedEntry, error) {
	paths, err := index.ListMarkedPaths(markers)
	if err != nil {
		return nil, err
	}
	if r.histories, err = readHistories(index, paths); err != nil {
		return nil, err
	}
	confirmedPaths, err := index.ListMarkedPaths(slices.DeleteFunc(slices.Clone(markers), func(marker journal.Confirmation) bool { return marker.LogSize == journal.UnknownLogSize }))
	if err != nil {
		return nil, err
	}
	// An earlier restore's replay is no second registration. It comes last, so that its seal hides no warning.
	var replayed [][]registry.Committee
	for _, path := range confirmedPaths {
		_, lost, err := r.Admin.Journal.ReadEntry(path)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(lost.Committees, func(committee registry.Committee) bool { return committee.Restored }) {
			replayed = append(replayed, lost.Committees)
		} else if err := r.sealReusedEpochs(lost.Committees, "was registered both before and after a rollback"); err != nil {
			return nil, err
		}
	}
	for _, committees := range replayed {
		if err := r.sealReusedEpochs(committees, "an earlier restore has sealed too"); err != nil {
			return nil, err
		}
	}
	return r.ReplayEntries(index, paths)
}

// sealReusedEpochs seals those of epochs that the log has. cause completes the warning about each.
func (r *Replayer) sealReusedEpochs(epochs []registry.Committee, cause string) error {
	for committees := range slices.Chunk(epochs, reuseSealBatchSize) {
		update := r.State.BuildReuseSeal(committees)
		if len(update.Seals) == 0 {
			continue
		}
		for _, seal := range update.Seals {
			r.Warnings = append(r.Warnings, fmt.Sprintf("sealing committee %q epoch %d, which %s; reconcile its releases, and register a new epoch", seal.Committee, seal.Epoch, cause))
		}
		if err := r.Apply(update); err != nil {
			return err
		}
	}
	return nil
}

// CheckConsistent fails if update gives an ID, a key or an epoch another definition than state has. No log can hold both.
func CheckConsistent(state *registry.State, update *registry.Update) error {
	definitions := registry.Update{Lineage: slices.Clone(update.Lineage)}
	for index := range definitions.Lineage {
		definitions.Lineage[index].Parents = nil
	}
	for _, committee := range update.Committees {
		if state.FindEpoch(committee.Name, committee.Epoch) != nil {
			definitions.Committees = append(definitions.Committees, committee)
		}
	}
	_, err := state.CheckUpdate(&definitions)
	return err
}
