package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// pruneBatchSize keeps an update of prunes within registry.MaxUpdateBytes.
const pruneBatchSize = 1024

// pruneRetiredEpochs repeats the prunes that a group's retirement proves, and that a rollback has erased. Their keys would
// otherwise go to nodes that are gone. A committee's highest epoch waits for its successor, because a prune would end the committee.
func (a *Admin) pruneRetiredEpochs(ctx context.Context, state *registry.State) error {
	var retired []topology.GroupID
	for group := range topology.GroupID(min(state.GroupCount(), a.GetGroupCount())) {
		if a.IsRetired(group) && state.Groups.GetUsage(group).UnprunedEpochCount > 0 {
			retired = append(retired, group)
		}
	}
	if len(retired) == 0 {
		return nil
	}
	var prunes []registry.Range
	for _, placement := range state.Epochs.GetPlacements(0) {
		epoch := state.FindEpoch(placement.Committee, placement.Epoch)
		isRetired := slices.ContainsFunc(epoch.RestoredGroups, func(group topology.GroupID) bool { return slices.Contains(retired, group) })
		if isRetired && !epoch.IsPruned(registry.AllRounds) && state.Epochs.HasSuccessor(epoch.Name, epoch.Number) {
			prunes = append(prunes, registry.Range{Committee: epoch.Name, Epoch: epoch.Number, ThroughRound: registry.AllRounds})
		}
	}
	for batch := range slices.Chunk(prunes, pruneBatchSize) {
		a.ReportProgress("Pruning %d epochs again, which were pruned before the retirement of groups %v.", len(batch), retired)
		if err := a.NewMeshReplayer(ctx, state).Apply(&registry.Update{Prunes: batch}); err != nil {
			return fmt.Errorf("prune the epochs of retired groups: %w", err)
		}
	}
	return nil
}
