package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
	"github.com/wilhaven/qcmesh/internal/operations/admin/registryclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// Result is the whole effect of a restore, planned or done.
type Result struct {
	Groups              []topology.GroupID `json:"groups"`
	ReplayedUpdateCount int                `json:"replayedUpdateCount"`
	// SealedEpochs lists the sealed epochs that are the latest of their committees.
	SealedEpochs []registry.EpochName `json:"sealedEpochs"`
	// OpenEpochCount counts the epochs in the surviving log that the restore seals.
	OpenEpochCount int `json:"openEpochCount"`
	// LostEpochCount counts the epochs that only the journal has. They return sealed.
	LostEpochCount int `json:"lostEpochCount"`
	// These count the other items of the replayed updates.
	LineageCount       int `json:"lineageCount"`
	SealCount          int `json:"sealCount"`
	PruneCount         int `json:"pruneCount"`
	RevocationCount    int `json:"revocationCount"`
	RevokedSignerCount int `json:"revokedSignerCount"`
	// QuarantinedSignerCount counts the signers that only the imported evidence accuses.
	QuarantinedSignerCount int                `json:"quarantinedSignerCount"`
	ActivatedGroups        []topology.GroupID `json:"activatedGroups,omitempty"`
	DrainedGroups          []topology.GroupID `json:"drainedGroups,omitempty"`
	// LostUpdates describes the updates for which the restore ends with ErrUpdateLost.
	LostUpdates []string `json:"lostUpdates,omitempty"`
	Warnings    []string `json:"warnings,omitempty"`
}

// restorePlan is the outcome of a restore on a local copy of the registry. The real one follows it.
type restorePlan struct {
	Result
	// update is the restore's last, which seals the epochs of its groups.
	update *registry.Update
	// confirmed has the entries that the log once held, and replayed those to apply, in order.
	confirmed, replayed []journal.Entry
	// ambiguous has the unconfirmed entries, if they conflict and any of them may have been stored.
	ambiguous []journal.Entry
	// isSealed has the epochs that OpenEpochCount and LostEpochCount count.
	isSealed map[registry.EpochName]bool
}

// planRestore changes nothing but the journal, to which it adds what the registry owners have received.
func (r *Restorer) planRestore(ctx context.Context, statuses []connection.StatusReply, groups []topology.GroupID, evidence []*certificate.Evidence) (*restorePlan, error) {
	// A confirmation that is newer than the state would look like a rollback, so this index comes first.
	earlierIndex, err := r.journal.ReadIndex()
	if err != nil {
		return nil, err
	}
	state, err := r.fetchSurvivingRegistry(ctx, statuses, groups)
	if err != nil {
		return nil, err
	}
	if err := r.registry.CheckAuthorityCurrent(state); err != nil {
		return nil, err
	}
	entries, err := r.journal.ReadEntries()
	if err != nil {
		return nil, err
	}
	index, err := r.journal.ReadIndex()
	if err != nil {
		return nil, err
	}
	// The last group may have been added but not yet activated.
	plan := &restorePlan{Result: Result{Groups: groups}, update: &registry.Update{GroupCount: int(slices.Max(groups)) + 1}, isSealed: map[registry.EpochName]bool{}}
	id := chooseRestoreID(statuses, entries)
	for _, group := range groups {
		plan.update.Restores = append(plan.update.Restores, registry.Restore{ID: id, Group: group})
	}
	if plan.confirmed, err = index.ListMissingEntries(earlierIndex, state); err != nil {
		return nil, err
	}
	plan.countEvidence(state, evidence)
	if err := plan.simulate(state, r.registry.NewLocalReplayer(state, func(update *registry.Update) { plan.countItems(state, update) }), entries); err != nil {
		return nil, err
	}
	// This copy of the admin directory could neither restore the other groups nor compare their logs.
	if slices.Contains(groups, topology.RegistryGroup) && state.GroupCount() > r.connection.GetGroupCount() {
		return nil, fmt.Errorf("the admin directory is out of date: it has %d groups, and the mesh has had %d; %s",
			r.connection.GetGroupCount(), state.GroupCount(), meshdirectory.StaleAdminAdvice)
	}
	return plan, nil
}

// fetchSurvivingRegistry reads the log that a restore of groups continues. A registry group that
// is among them may have no majority, so that log is then the longest in statuses.
func (r *Restorer) fetchSurvivingRegistry(ctx context.Context, statuses []connection.StatusReply, groups []topology.GroupID) (*registry.State, error) {
	if !slices.Contains(groups, topology.RegistryGroup) {
		return r.log.FetchMajorityState(ctx)
	}
	answers := slices.DeleteFunc(slices.Clone(statuses), func(status connection.StatusReply) bool { return status.Err != nil })
	longest := slices.MaxFunc(answers, func(a, b connection.StatusReply) int {
		return cmp.Compare(a.Response.Checkpoint.GetSize(), b.Response.Checkpoint.GetSize())
	})
	state, err := r.log.FetchLocalState(ctx, longest.Node)
	if err != nil {
		return nil, err
	}
	return state, r.registry.CollectReceivedUpdates(ctx, state.Size())
}

func (p *restorePlan) simulate(state *registry.State, local *registryclient.Replayer, entries []journal.Entry) (err error) {
	open, unconfirmed := listOpenEpochs(state), p.listUnconfirmed(state, entries)
	if err := local.DrainRetiredGroups(); err != nil {
		return err
	}
	if p.Warnings, err = local.SealReusedEpochs(p.confirmed); err != nil {
		return err
	}
	rejected, possiblyStored, err := local.ReplayByPrecedence(p.confirmed, unconfirmed)
	if err != nil {
		return err
	}
	p.replayed, p.ReplayedUpdateCount = local.ListReplayed(), len(local.ListReplayed())
	p.addSkipped(rejected, possiblyStored, unconfirmed)
	if err := local.ApplyUpdate(p.update); err != nil {
		return err
	}
	for _, placement := range open {
		if state.FindEpoch(placement.Committee, placement.Epoch).IsSealed(registry.AllRounds) {
			p.isSealed[registry.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}] = true
			p.OpenEpochCount++
		}
	}
	p.SealedEpochs = listLatestRestoredEpochs(state)
	return nil
}

// listUnconfirmed returns the entries that no log is known to have held.
func (p *restorePlan) listUnconfirmed(state *registry.State, entries []journal.Entry) []journal.Entry {
	isListed := map[registry.UpdateHash]bool{}
	for _, update := range state.ListUpdates() {
		isListed[update.Hash] = isListed[update.Hash] || update.IsValid
	}
	for _, entry := range p.confirmed {
		isListed[entry.Hash] = true
	}
	var unconfirmed []journal.Entry
	// Of several files with one update, Index uses the last.
	for _, entry := range slices.Backward(entries) {
		if !isListed[entry.Hash] {
			unconfirmed, isListed[entry.Hash] = append(unconfirmed, entry), true
		}
	}
	slices.Reverse(unconfirmed)
	return unconfirmed
}

func (p *restorePlan) addSkipped(rejected, possiblyStored []registryclient.SkippedEntry, unconfirmed []journal.Entry) {
	var blocking []journal.Entry
	for _, entry := range possiblyStored {
		if entry.IsBlocking() {
			p.LostUpdates, blocking = append(p.LostUpdates, entry.Describe()), append(blocking, entry.Entry)
		} else {
			rejected = append(rejected, entry)
		}
	}
	for _, entry := range rejected {
		p.Warnings = append(p.Warnings, entry.Describe())
	}
	if len(blocking) > 0 {
		p.ambiguous = slices.DeleteFunc(slices.Concat(p.replayed, blocking), func(entry journal.Entry) bool { return !slices.Contains(unconfirmed, entry) })
	}
}

// countItems adds an update that state is about to get.
func (p *restorePlan) countItems(state *registry.State, update *registry.Update) {
	for _, committee := range update.Committees {
		p.isSealed[registry.EpochName{Committee: committee.Name, Epoch: committee.Epoch}] = true
	}
	p.LostEpochCount += len(update.Committees)
	p.LineageCount += len(update.Lineage)
	p.SealCount += len(update.Seals)
	p.PruneCount += len(update.Prunes)
	p.RevocationCount += len(update.Revocations)
	p.RevokedSignerCount += len(update.RevokedSigners)
	for group := state.GroupCount(); group < update.GroupCount; group++ {
		p.ActivatedGroups = append(p.ActivatedGroups, topology.GroupID(group))
	}
	p.DrainedGroups = append(p.DrainedGroups, slices.DeleteFunc(slices.Clone(update.Drains), state.IsDrained)...)
}

func (p *restorePlan) countEvidence(state *registry.State, evidence []*certificate.Evidence) {
	signers := map[certificate.PublicKey]bool{}
	for _, proof := range evidence {
		if state.FindEvidence(proof.PublicKey) == nil {
			signers[proof.PublicKey] = true
		}
	}
	p.QuarantinedSignerCount = len(signers)
}

// checkScope fails if update would seal an epoch of state that the plan does not have.
func (p *restorePlan) checkScope(state *registry.State, update *registry.Update) error {
	if len(update.Restores) == 0 {
		return nil
	}
	for _, placement := range listOpenEpochs(state) {
		isSealing := func(restore registry.Restore) bool {
			return restore.ID > state.GetRestoreID(restore.Group) && slices.Contains(placement.Stripes, restore.Group)
		}
		if !p.isSealed[registry.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}] && slices.ContainsFunc(update.Restores, isSealing) {
			return fmt.Errorf("the restore would also seal committee %q epoch %d: %w", placement.Committee, placement.Epoch, errPlanOutdated)
		}
	}
	return nil
}

// listOpenEpochs returns the epochs that are not entirely sealed.
func listOpenEpochs(state *registry.State) []registry.Placement {
	var open []registry.Placement
	for _, placement := range state.GetPlacements(0) {
		if !state.FindEpoch(placement.Committee, placement.Epoch).IsSealed(registry.AllRounds) {
			open = append(open, placement)
		}
	}
	return open
}

func listLatestRestoredEpochs(state *registry.State) []registry.EpochName {
	names := []registry.EpochName{}
	for _, committee := range state.ListCommittees() {
		if epoch := state.FindEpoch(committee, slices.Max(state.ListEpochNumbers(committee))); epoch.IsRestored() {
			names = append(names, epoch.GetName())
		}
	}
	return names
}

// chooseRestoreID exceeds every earlier ID by registry.MinRestoreIDStep, even if
// the clock has gone back.
// Otherwise an earlier restore in the log would activate the groups unsealed.
func chooseRestoreID(statuses []connection.StatusReply, entries []journal.Entry) uint64 {
	id := uint64(max(time.Now().UnixNano(), 0))
	for _, status := range statuses {
		id = max(id, status.Response.GetRestoreId()+registry.MinRestoreIDStep)
	}
	for _, entry := range entries {
		id = max(id, entry.RestoreID+registry.MinRestoreIDStep)
	}
	return id
}
