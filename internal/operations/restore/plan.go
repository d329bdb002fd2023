package restore

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// restoreRun is the part of a restore that changes the registry. The same steps run on a
// local copy of the log, which gives the plan, and then on the mesh.
type restoreRun struct {
	*admin.Replayer
	// index must be older than the state. See reconcileJournal.
	index  *journal.Index
	result Result
	// open has the epochs that were not entirely sealed before the run, and epochCount the ID of the next one.
	open       map[meshclient.EpochName]bool
	epochCount uint32
}

func newRestoreRun(replayer *admin.Replayer, index *journal.Index, groups []topology.GroupID) *restoreRun {
	state := replayer.State
	r := &restoreRun{Replayer: replayer, index: index, result: Result{Groups: groups}, open: map[meshclient.EpochName]bool{}, epochCount: state.EpochCount()}
	r.result.MayLackEpochs = slices.Contains(groups, topology.RegistryGroup)
	for _, placement := range state.Epochs.GetPlacements(0) {
		if !state.FindEpoch(placement.Committee, placement.Epoch).IsSealed(registry.AllRounds) {
			r.open[meshclient.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}] = true
		}
	}
	return r
}

// planRestore simulates a restore on the longest log in statuses. It changes only the journal.
func (a *Restorer) planRestore(ctx context.Context, statuses []meshclient.StatusReply, approver *logApprover, received *receivedFiles) (*orderRecord, error) {
	index, groups, options := approver.index, approver.groups, approver.options
	local := a.WithLogSource(meshclient.FindLongestLog(statuses).Node)
	state, err := local.FetchState(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.CheckAuthorityCurrent(state); err != nil {
		return nil, err
	}
	// A dry run approves no unchecked log, and every later restore would replay what the journal has.
	if !options.DryRun || approver.proven == nil {
		if err := local.CopyMissingUpdates(ctx, index, state); err != nil {
			return nil, fmt.Errorf("complete the authority's journal: %w", err)
		}
	}
	if len(groups) < len(a.ListGroups()) {
		if err := received.checkProofsLogged(state); err != nil {
			return nil, err
		}
	}
	order, err := a.chooseOrder(ctx, statuses, a.ListOwners(groups...), state.Groups.GetHighestRestoreID(), !options.DryRun)
	if err != nil {
		return nil, err
	}
	run := newRestoreRun(a.NewLocalReplayer(state), index, groups)
	run.result.ImportedProofCount = len(journal.ListNewProofs(state, options.Evidence))
	skipped, err := run.replayJournal(func([]journal.Confirmation) error { return nil })
	if err != nil {
		return nil, err
	}
	if state.Identities.IsRevoked(a.Identity.Name) {
		return nil, fmt.Errorf("the identity %q of the admin directory is revoked, so the nodes would reject the restore; "+
			"run `qcmesh identity issue administrator/NAME --output DIR` with a new name, and copy its cert.pem and key.pem to the admin directory", a.Identity.Name)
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
func (r *restoreRun) replayJournal(markPossiblyStored func([]journal.Confirmation) error) ([]admin.SkippedEntry, error) {
	a, index := r.Admin, r.index
	if len(r.result.Groups) < len(a.ListGroups()) {
		if err := a.CheckRollbackRestored(index, r.State); err != nil {
			return nil, err
		}
	}
	// An update that an earlier restore could not replay must not displace a later one, so the lost ones follow.
	missing := slices.Concat(index.ListContradicted(r.State), journal.SelectMarkers(index.Lost, func(marker journal.Confirmation) bool { return !marker.IsInLog(r.State) }))
	unconfirmed := r.listUnconfirmed(missing)
	if err := r.DrainRetiredGroups(); err != nil {
		return nil, err
	}
	skipped, err := r.ReplayLost(index, missing)
	if err != nil {
		return nil, err
	}
	paths := admin.ListSkippedPaths(skipped) // They may depend on an unconfirmed update.
	var markers []journal.Confirmation
	for _, name := range unconfirmed {
		entry, update, err := a.Journal.ReadEntry(filepath.Join(index.Directory, name))
		if err != nil {
			return nil, err
		}
		if err := admin.CheckConsistent(r.State, update); err != nil {
			r.Warnings = append(r.Warnings, fmt.Sprintf("skipped %s, which no log is known to have held: %v", entry.Path, err))
			continue
		}
		paths, markers = append(paths, entry.Path), append(markers, journal.NewConfirmation(registry.Checkpoint{Size: journal.UnknownLogSize}, journal.FormatUpdateHash(entry.Hash)))
	}
	if err := markPossiblyStored(markers); err != nil {
		return nil, err
	}
	skipped, err = r.ReplayEntries(index, paths)
	if groupCount := r.State.GroupCount(); err == nil && groupCount > a.GetGroupCount() {
		err = fmt.Errorf("the admin directory is out of date: it has %d groups, and the mesh has had %d; %s", a.GetGroupCount(), groupCount, meshdirectory.StaleAdminAdvice)
	}
	return skipped, err
}

// listUnconfirmed returns the names of the updates that no log is known to have held. If the registry
// group is intact, they were never stored, and another command may be about to send one.
func (r *restoreRun) listUnconfirmed(missing []journal.Confirmation) []string {
	if !slices.Contains(r.result.Groups, topology.RegistryGroup) {
		return nil
	}
	names := maps.Clone(r.index.UpdateNames)
	for _, update := range r.State.ListUpdates() {
		delete(names, journal.FormatUpdateHash(update.Hash))
	}
	for _, marker := range missing {
		delete(names, marker.Hash)
	}
	return slices.Sorted(maps.Values(names))
}

func (r *restoreRun) buildSeal(order *orderRecord, skipped []admin.SkippedEntry) *registry.Update {
	// The last group may have been added but not yet activated.
	update := &registry.Update{GroupCount: max(r.State.GroupCount(), int(slices.Max(r.result.Groups))+1), Restores: order.listRestores()}
	for group := range topology.GroupID(r.State.GroupCount()) {
		// All epochs of a retired group were pruned, but the journal may lack those updates.
		if r.Admin.IsRetired(group) && r.State.Groups.GetUsage(group).UnprunedEpochCount > 0 {
			update.Restores = append(update.Restores, registry.Restore{ID: order.ID, Group: group})
		}
	}
	update.Rollback.LostUpdates = admin.ListBlockingHashes(skipped)
	if r.result.MayLackEpochs {
		update.Restores = slices.Insert(update.Restores, 0, registry.UnknownEpochsMarker)
		update.Rollback.NextEpochID = order.chooseNextEpochID(r.State)
	}
	return update
}

// sealEpochs applies the restore's last update, and checks that the log has it.
func (r *restoreRun) sealEpochs(order *orderRecord, skipped []admin.SkippedEntry) error {
	update, state, result := r.buildSeal(order, skipped), r.State, &r.result
	for group := state.GroupCount(); group < update.GroupCount; group++ {
		result.ActivatedGroups = append(result.ActivatedGroups, topology.GroupID(group))
	}
	if err := r.Apply(update); err != nil {
		return err
	}
	for _, group := range result.Groups {
		if id := state.Groups.GetRestoreID(group); id != order.ID {
			return fmt.Errorf("the registry log has restore %d for group %d, expected %d; run the command again", id, group, order.ID)
		}
	}
	var sealed []meshclient.EpochName
	for id, placement := range state.Epochs.GetPlacements(0) {
		name := meshclient.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}
		if (r.open[name] || id >= r.epochCount) && state.FindEpoch(name.Committee, name.Epoch).IsRestored() {
			sealed = append(sealed, name)
		}
	}
	// A replayed prune compacts its epoch in the mesh, but not in the plan's log, which has no barriers.
	for _, name := range slices.AppendSeq(slices.Clone(r.ReplayedEpochs), maps.Keys(r.open)) {
		if isCompacted(state.FindEpoch(name.Committee, name.Epoch)) {
			sealed = append(sealed, name)
		}
	}
	result.SealedEpochCount = len(sealed)
	for _, committee := range state.Epochs.ListCommittees() {
		if epoch := state.FindEpoch(committee, slices.Max(state.Epochs.ListEpochNumbers(committee))); epoch.IsRestored() {
			sealed = append(sealed, meshclient.GetEpochName(epoch))
		}
	}
	result.addSealedEpochs(sealed)
	result.ReplayedUpdateCount, result.ReplayedPruneCount, result.Warnings = r.ReplayedCount, r.PruneCount, r.Warnings
	return nil
}

func isCompacted(epoch *registry.Epoch) bool {
	return epoch != nil && epoch.ID == registry.CompactedEpochID
}

func (r *restoreRun) addSkipped(skipped []admin.SkippedEntry) {
	for _, entry := range skipped {
		if entry.IsBlocking() {
			r.result.LostUpdates = append(r.result.LostUpdates, entry.Describe())
		} else {
			r.result.Warnings = append(r.result.Warnings, entry.Describe())
		}
	}
}

// addSealedEpochs keeps the highest epoch of each committee.
func (r *Result) addSealedEpochs(names []meshclient.EpochName) {
	highest := map[string]uint64{}
	for _, name := range slices.Concat(r.SealedEpochs, names) {
		highest[name.Committee] = max(highest[name.Committee], name.Epoch)
	}
	r.SealedEpochs = []meshclient.EpochName{}
	for _, committee := range slices.Sorted(maps.Keys(highest)) {
		r.SealedEpochs = append(r.SealedEpochs, meshclient.EpochName{Committee: committee, Epoch: highest[committee]})
	}
}

// checkActivatedGroupsReady fails if the restore would let new epochs use a group that ActivateGroups would not.
func (a *Restorer) checkActivatedGroupsReady(statuses []meshclient.StatusReply, plan *Result) error {
	for _, owner := range a.ListOwners(plan.ActivatedGroups...) {
		isReady := slices.ContainsFunc(statuses, func(status meshclient.StatusReply) bool { return status.Node == owner && status.Response.GetReady() })
		if group := a.Layout.Group(owner); !isReady && !slices.Contains(plan.Groups, group) {
			return fmt.Errorf("a restore of group %d activates it and the added group %d, but %s is not ready; start it first", slices.Max(plan.Groups), group, owner)
		}
	}
	return nil
}
