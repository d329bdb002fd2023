package admin

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// restoreRun is the part of a restore that changes the registry. The same steps run on a
// local copy of the log, which gives the plan, and then on the mesh.
type restoreRun struct {
	*replayer
	// index must be older than the state. See reconcileJournal.
	index  *journalIndex
	result RestoreResult
	// open has the epochs that were not entirely sealed before the run, and epochCount the ID of the next one.
	open       map[EpochName]bool
	epochCount uint32
}

func newRestoreRun(replayer *replayer, index *journalIndex, groups []topology.GroupID) *restoreRun {
	state := replayer.state
	r := &restoreRun{replayer: replayer, index: index, result: RestoreResult{Groups: groups}, open: map[EpochName]bool{}, epochCount: state.EpochCount()}
	r.result.MayLackEpochs = slices.Contains(groups, topology.RegistryGroup)
	for _, placement := range state.GetPlacements(0) {
		if !state.FindEpoch(placement.Committee, placement.Epoch).IsSealed(registry.AllRounds) {
			r.open[EpochName{placement.Committee, placement.Epoch}] = true
		}
	}
	return r
}

// planRestore simulates a restore on the longest log in statuses. It changes only the journal.
func (a *Admin) planRestore(ctx context.Context, statuses []statusReply, approver *logApprover, received *receivedFiles) (*orderRecord, error) {
	index, groups, options := approver.index, approver.groups, approver.options
	local := a.withLogSource(findLongestLog(statuses).node)
	state, err := local.fetchState(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.checkAuthorityCurrent(state); err != nil {
		return nil, err
	}
	// A dry run approves no unchecked log, and every later restore would replay what the journal has.
	if !options.DryRun || approver.proven == nil {
		if err := local.copyMissingUpdates(ctx, index, state); err != nil {
			return nil, fmt.Errorf("complete the authority's journal: %w", err)
		}
	}
	if len(groups) < len(a.listGroups()) {
		if err := received.checkProofsLogged(state); err != nil {
			return nil, err
		}
	}
	order, err := a.chooseOrder(ctx, statuses, a.listOwners(groups...), state.GetHighestRestoreID(), !options.DryRun)
	if err != nil {
		return nil, err
	}
	run := newRestoreRun(a.newLocalReplayer(state), index, groups)
	run.result.ImportedProofCount = len(listNewProofs(state, options.Evidence))
	skipped, err := run.replayJournal(func([]confirmation) error { return nil })
	if err != nil {
		return nil, err
	}
	order.Plan.Groups = groups
	if err := run.sealEpochs(order, skipped); err != nil {
		return nil, err
	}
	run.addSkipped(skipped)
	order.Plan = run.result
	return order, a.checkActivatedGroupsReady(statuses, &order.Plan)
}

// replayJournal applies the updates that the log lacks, and returns the invalid ones that may have been stored.
// Confirmed updates come first, because the journal also has updates that the mesh rejected or never received.
// markPossiblyStored gets the other updates before their replay, which could make one of them look rejected.
func (r *restoreRun) replayJournal(markPossiblyStored func([]confirmation) error) ([]skippedEntry, error) {
	a, index := r.admin, r.index
	if len(r.result.Groups) < len(a.listGroups()) {
		if err := a.checkRollbackRestored(index, r.state); err != nil {
			return nil, err
		}
	}
	// An update that an earlier restore could not replay must not displace a later one, so the lost ones follow.
	missing := slices.Concat(index.listContradicted(r.state), selectMarkers(index.lost, func(marker confirmation) bool { return !marker.isInLog(r.state) }))
	unconfirmed := r.listUnconfirmed(missing)
	if err := r.drainRetiredGroups(); err != nil {
		return nil, err
	}
	skipped, err := r.replayLost(index, missing)
	if err != nil {
		return nil, err
	}
	paths := listSkippedPaths(skipped) // They may depend on an unconfirmed update.
	var markers []confirmation
	for _, name := range unconfirmed {
		entry, update, err := a.journal.readEntry(filepath.Join(index.directory, name))
		if err != nil {
			return nil, err
		}
		if err := checkConsistent(r.state, update); err != nil {
			r.warnings = append(r.warnings, fmt.Sprintf("skipped %s, which no log is known to have held: %v", entry.path, err))
			continue
		}
		paths, markers = append(paths, entry.path), append(markers, newConfirmation(registry.Checkpoint{Size: unknownLogSize}, formatUpdateHash(entry.hash)))
	}
	if err := markPossiblyStored(markers); err != nil {
		return nil, err
	}
	skipped, err = r.replayEntries(index, paths)
	if groupCount := r.state.GroupCount(); err == nil && groupCount > a.getGroupCount() {
		err = fmt.Errorf("the admin directory is out of date: it has %d groups, and the mesh has had %d; %s", a.getGroupCount(), groupCount, meshdirectory.StaleAdminAdvice)
	}
	return skipped, err
}

// listUnconfirmed returns the names of the updates that no log is known to have held. If the registry
// group is intact, they were never stored, and another command may be about to send one.
func (r *restoreRun) listUnconfirmed(missing []confirmation) []string {
	if !slices.Contains(r.result.Groups, topology.RegistryGroup) {
		return nil
	}
	names := maps.Clone(r.index.updateNames)
	for _, update := range r.state.ListUpdates() {
		delete(names, formatUpdateHash(update.Hash))
	}
	for _, marker := range missing {
		delete(names, marker.hash)
	}
	return slices.Sorted(maps.Values(names))
}

func (r *restoreRun) buildSeal(order *orderRecord, skipped []skippedEntry) *registry.Update {
	// The last group may have been added but not yet activated.
	update := &registry.Update{GroupCount: max(r.state.GroupCount(), int(slices.Max(r.result.Groups))+1), Restores: order.listRestores()}
	for group := range topology.GroupID(r.state.GroupCount()) {
		// All epochs of a retired group were pruned, but the journal may lack those updates.
		if r.admin.isRetired(group) && r.state.GetGroupUsage(group).UnprunedEpochCount > 0 {
			update.Restores = append(update.Restores, registry.Restore{ID: order.ID, Group: group})
		}
	}
	update.Rollback.LostUpdates = listBlockingHashes(skipped)
	if r.result.MayLackEpochs {
		update.Restores = slices.Insert(update.Restores, 0, registry.UnknownEpochsMarker)
		update.Rollback.NextEpochID = order.chooseNextEpochID(r.state)
	}
	return update
}

// sealEpochs applies the restore's last update, and checks that the log has it.
func (r *restoreRun) sealEpochs(order *orderRecord, skipped []skippedEntry) error {
	update, state, result := r.buildSeal(order, skipped), r.state, &r.result
	for group := state.GroupCount(); group < update.GroupCount; group++ {
		result.ActivatedGroups = append(result.ActivatedGroups, topology.GroupID(group))
	}
	if err := r.apply(update); err != nil {
		return err
	}
	for _, group := range result.Groups {
		if id := state.GetRestoreID(group); id != order.ID {
			return fmt.Errorf("the registry log has restore %d for group %d, expected %d; run the command again", id, group, order.ID)
		}
	}
	var sealed []EpochName
	for id, placement := range state.GetPlacements(0) {
		name := EpochName{placement.Committee, placement.Epoch}
		if (r.open[name] || id >= r.epochCount) && state.FindEpoch(name.Committee, name.Epoch).IsRestored() {
			sealed = append(sealed, name)
		}
	}
	// A replayed prune compacts its epoch in the mesh, but not in the plan's log, which has no barriers.
	for _, name := range slices.AppendSeq(slices.Clone(r.replayedEpochs), maps.Keys(r.open)) {
		if isCompacted(state.FindEpoch(name.Committee, name.Epoch)) {
			sealed = append(sealed, name)
		}
	}
	result.SealedEpochCount = len(sealed)
	for _, committee := range state.ListCommittees() {
		if epoch := state.FindEpoch(committee, slices.Max(state.ListEpochNumbers(committee))); epoch.IsRestored() {
			sealed = append(sealed, getEpochName(epoch))
		}
	}
	result.addSealedEpochs(sealed)
	result.ReplayedUpdateCount, result.ReplayedPruneCount, result.Warnings = r.replayedCount, r.pruneCount, r.warnings
	return nil
}

func isCompacted(epoch *registry.Epoch) bool {
	return epoch != nil && epoch.ID == registry.CompactedEpochID
}

func (r *restoreRun) addSkipped(skipped []skippedEntry) {
	for _, entry := range skipped {
		if entry.isBlocking() {
			r.result.LostUpdates = append(r.result.LostUpdates, entry.describe())
		} else {
			r.result.Warnings = append(r.result.Warnings, entry.describe())
		}
	}
}

// addSealedEpochs keeps the highest epoch of each committee.
func (r *RestoreResult) addSealedEpochs(names []EpochName) {
	highest := map[string]uint64{}
	for _, name := range slices.Concat(r.SealedEpochs, names) {
		highest[name.Committee] = max(highest[name.Committee], name.Epoch)
	}
	r.SealedEpochs = []EpochName{}
	for _, committee := range slices.Sorted(maps.Keys(highest)) {
		r.SealedEpochs = append(r.SealedEpochs, EpochName{committee, highest[committee]})
	}
}

// checkActivatedGroupsReady fails if the restore would let new epochs use a group that ActivateGroups would not.
func (a *Admin) checkActivatedGroupsReady(statuses []statusReply, plan *RestoreResult) error {
	for _, owner := range a.listOwners(plan.ActivatedGroups...) {
		isReady := slices.ContainsFunc(statuses, func(status statusReply) bool { return status.node == owner && status.response.GetReady() })
		if group := a.layout.Group(owner); !isReady && !slices.Contains(plan.Groups, group) {
			return fmt.Errorf("a restore of group %d activates it and the added group %d, but %s is not ready; start it first", slices.Max(plan.Groups), group, owner)
		}
	}
	return nil
}
