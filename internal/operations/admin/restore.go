package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// RestoreOptions select what Restore does. It always includes the groups that
// wait for a restore, because they would block the barrier of the others.
type RestoreOptions struct {
	Groups    []topology.GroupID
	AllGroups bool
	// Replaced lists nodes that will never run again on their current disks.
	Replaced []topology.NodeID
	// ConfirmedStopped lists replaced nodes whose old machines are off.
	ConfirmedStopped []topology.NodeID
	// Evidence holds exported proofs that the backup may lack.
	Evidence []*certificate.Evidence
	// DryRun checks the preconditions and changes nothing.
	DryRun bool
}

// RestoreResult describes a restore.
type RestoreResult struct {
	Groups              []topology.GroupID `json:"groups"`
	ReplayedUpdateCount int                `json:"replayedUpdateCount"`
	// SealedEpochs lists the sealed epochs that are the latest of their committees.
	SealedEpochs []EpochName `json:"sealedEpochs"`
	Warnings     []string    `json:"warnings,omitempty"`
}

// Restore activates groups that may have lost acknowledged records, after it has
// sealed every committee epoch that they served. An interrupted Restore leaves
// the groups on hold, and can run again.
func (a *Admin) Restore(ctx context.Context, options RestoreOptions) (*RestoreResult, error) {
	journal, err := a.readJournal()
	if err != nil {
		return nil, err
	}
	for _, proof := range options.Evidence {
		if err := CheckEvidence(proof, a.Mesh()); err != nil {
			return nil, fmt.Errorf("evidence against %s: %w", proof.PublicKey, err)
		}
	}
	statuses := a.fetchStatuses(ctx, a.listNodes())
	result := &RestoreResult{SealedEpochs: []EpochName{}}
	result.Groups, err = a.selectRestoreGroups(statuses, options)
	if err != nil {
		return nil, err
	}
	if err := a.checkRestoreParticipants(statuses, result.Groups, options.Replaced); err != nil {
		return nil, err
	}
	if err := a.checkReplacedMachines(result.Groups, options.ConfirmedStopped); err != nil {
		return nil, err
	}
	if options.DryRun {
		return result, nil
	}

	if err := a.recordStoppedMachines(ctx, options.ConfirmedStopped); err != nil {
		return nil, err
	}
	a.publishAddressBook(ctx) // The backup may predate a topology change.
	if err := a.waitForAddressBook(ctx, listAnswering(statuses)); err != nil {
		return nil, err
	}
	a.ReportProgress("Waiting for the longest registry log to reach every node.")
	if err := a.waitForLongestLog(ctx, statuses); err != nil {
		return nil, err
	}
	a.ReportProgress("Recovering groups %v from their surviving data.", result.Groups)
	restores, err := a.beginRestores(ctx, statuses, result.Groups, chooseRestoreID(statuses, journal))
	if err != nil {
		return nil, err
	}
	a.ReportProgress("Replaying %d journal entries and importing %d proofs.", len(journal), len(options.Evidence))
	state, err := a.fetchInitialState(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.replayJournal(ctx, state, journal, result); err != nil {
		return nil, err
	}
	if err := a.ImportEvidence(ctx, options.Evidence); err != nil {
		return nil, err
	}
	a.ReportProgress("Sealing the groups' committee epochs.")
	if err := a.finishRestores(ctx, restores); err != nil {
		return nil, err
	}
	if err := a.syncRegistry(ctx, state); err != nil {
		return nil, err
	}
	result.SealedEpochs = listLatestRestoredEpochs(state)
	return result, nil
}

func (a *Admin) selectRestoreGroups(statuses []statusReply, options RestoreOptions) ([]topology.GroupID, error) {
	groups := a.listGroups()
	for _, group := range options.Groups {
		if err := a.checkGroupExists(group); err != nil {
			return nil, err
		}
		if a.isRetired(group) {
			return nil, fmt.Errorf("group %d is retired, so it has nothing to restore", group)
		}
	}
	selected := slices.Clone(options.Groups)
	for _, status := range statuses {
		// Counting known-stale disks would also select a group that is refilling from intact peers.
		if status.response.GetNeedsRestore() {
			selected = append(selected, a.layout.Group(status.node))
		}
	}
	groups = slices.DeleteFunc(groups, func(group topology.GroupID) bool { return !options.AllGroups && !slices.Contains(selected, group) })
	if len(groups) == 0 {
		return nil, errors.New("no running group waits for a restore; start all owners of the restored groups, " +
			"or name the groups with --group or --all, since nodes cannot detect a rollback that includes their anchors and witnesses")
	}
	return groups, nil
}

func (a *Admin) checkRestoreParticipants(statuses []statusReply, groups []topology.GroupID, replaced []topology.NodeID) error {
	for _, status := range statuses {
		switch group := a.layout.Group(status.node); {
		case status.err == nil:
		case errors.Is(status.err, errRetired):
			return fmt.Errorf("the admin directory is out of date: it does not know that group %d is retired; %s", group, meshdirectory.StaleAdminAdvice)
		case slices.Contains(groups, group):
			return fmt.Errorf("every owner of group %d must run, with an empty disk if necessary, but %s does not answer: %w", group, status.node, status.err)
		case slices.Contains(groups, topology.RegistryGroup) && !slices.Contains(replaced, status.node):
			return fmt.Errorf("%s may hold the longest registry log; start it, or pass --replaced %[1]s if its disk will never be used again: %w", status.node, status.err)
		}
	}
	if compareCheckpoints(statuses) == SplitView {
		return errors.New("the registry log has a split view, which a restore cannot resolve")
	}
	return nil
}

// waitForLongestLog waits until the nodes that answered hold the longest log in
// statuses. Rolled-back acceptors then cannot choose a second entry for an index.
func (a *Admin) waitForLongestLog(ctx context.Context, statuses []statusReply) error {
	var longestSize uint64
	for _, status := range statuses {
		longestSize = max(longestSize, status.response.GetCheckpoint().GetSize())
	}
	return a.waitForNodes(ctx, listAnswering(statuses), func(status *qcmeshv1.GetStatusResponse) error {
		if status.SplitView {
			return errors.New("the registry log has a split view")
		}
		if size := status.Checkpoint.GetSize(); size < longestSize {
			return fmt.Errorf("the registry log has %d entries, expected %d", size, longestSize)
		}
		return nil
	})
}

// chooseRestoreID exceeds every earlier ID by registry.MinRestoreIDStep, even if
// the clock has gone back.
// Otherwise an earlier restore in the log would activate the groups unsealed.
func chooseRestoreID(statuses []statusReply, journal []journalEntry) uint64 {
	id := uint64(time.Now().UnixNano())
	for _, status := range statuses {
		id = max(id, status.response.GetRestoreId()+registry.MinRestoreIDStep)
	}
	for _, entry := range journal {
		id = max(id, entry.restoreID+registry.MinRestoreIDStep)
	}
	return id
}

// beginRestores lets the groups recover. They decide nothing until the registry
// log holds the returned restores.
func (a *Admin) beginRestores(ctx context.Context, statuses []statusReply, groups []topology.GroupID, id uint64) ([]registry.Restore, error) {
	var restores []registry.Restore
	for _, group := range groups {
		order := registry.RestoreOrder{Restore: registry.Restore{ID: id, Group: group}}
		for _, owner := range a.listOwners(group) {
			order.BootIDs = append(order.BootIDs, findStatus(statuses, owner).response.BootId)
		}
		request := &qcmeshv1.BeginRestoreRequest{SignedOrder: a.mesh.Authority.Sign(&order)}
		for _, owner := range a.listOwners(group) {
			if _, err := callAny(ctx, &a.Observer, []topology.NodeID{owner}, nodeClient.BeginRestore, request); err != nil {
				return nil, fmt.Errorf("begin the restore of group %d: %w", group, err)
			}
		}
		restores = append(restores, order.Restore)
	}
	return restores, nil
}

func (a *Admin) finishRestores(ctx context.Context, restores []registry.Restore) error {
	// The last group may have been added but not yet activated.
	groupCount := int(restores[len(restores)-1].Group) + 1
	if _, err := a.Apply(ctx, &registry.Update{GroupCount: groupCount, Restores: restores}); err != nil {
		return err
	}
	var owners []topology.NodeID
	for _, restore := range restores {
		owners = append(owners, a.listOwners(restore.Group)...)
	}
	return a.waitForNodes(ctx, owners, checkReady)
}

func listLatestRestoredEpochs(state *registry.State) []EpochName {
	names := []EpochName{}
	for _, committee := range state.ListCommittees() {
		if epoch := state.FindEpoch(committee, slices.Max(state.ListEpochNumbers(committee))); epoch.IsRestored() {
			names = append(names, getEpochName(epoch))
		}
	}
	return names
}
