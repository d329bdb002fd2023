package admin

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
)

// pruneBatchSize keeps an update of prunes within registry.MaxUpdateBytes.
const pruneBatchSize = 1024

// pruneRetiredEpochs repeats the prunes of a retired group's epochs that a log has held, but that a restore has replayed as seals.
// Their keys would otherwise go to nodes that are gone. A retirement alone proves no prune, because it may be from another history.
func (a *Admin) pruneRetiredEpochs(ctx context.Context, index *journal.Index, state *registry.State) error {
	prunes := a.listRetiredEpochs(state)
	if len(prunes) == 0 {
		return nil
	}
	isConfirmed, err := readConfirmedPrunes(index)
	if err != nil {
		return err
	}
	if unproven := slices.DeleteFunc(slices.Clone(prunes), func(prune registry.Range) bool { return isConfirmed[prune] }); len(unproven) > 0 {
		a.ReportProgress("warning: %d sealed epochs, such as committee %q epoch %d, have keys on a retired group, so those keys hold and retention fails; "+
			"save their releases with `qcmesh acceptances`, and apply a prune line for each", len(unproven), unproven[0].Committee, unproven[0].Epoch)
	}
	for batch := range slices.Chunk(slices.DeleteFunc(prunes, func(prune registry.Range) bool { return !isConfirmed[prune] }), pruneBatchSize) {
		a.ReportProgress("Pruning %d epochs again, which were pruned before the retirement of their groups.", len(batch))
		if err := a.NewMeshReplayer(ctx, state).Apply(&registry.Update{Prunes: batch}); err != nil {
			return fmt.Errorf("prune the epochs of retired groups: %w", err)
		}
	}
	return nil
}

// listRetiredEpochs returns the unpruned, restored epochs of retired groups. It omits a committee's highest, whose prune would end the committee.
func (a *Admin) listRetiredEpochs(state *registry.State) (epochs []registry.Range) {
	var retired []topology.GroupID
	for group := range topology.GroupID(min(state.GroupCount(), a.GetGroupCount())) {
		if a.IsRetired(group) && state.Groups.GetUsage(group).UnprunedEpochCount > 0 {
			retired = append(retired, group)
		}
	}
	if len(retired) == 0 {
		return nil
	}
	for _, placement := range state.Epochs.GetPlacements(0) {
		epoch := state.FindEpoch(placement.Committee, placement.Epoch)
		isRetired := slices.ContainsFunc(epoch.RestoredGroups, func(group topology.GroupID) bool { return slices.Contains(retired, group) })
		if isRetired && !epoch.IsPruned(registry.AllRounds) && state.Epochs.HasSuccessor(epoch.Name, epoch.Number) {
			epochs = append(epochs, registry.Range{Committee: epoch.Name, Epoch: epoch.Number, ThroughRound: registry.AllRounds})
		}
	}
	return epochs
}

// readConfirmedPrunes returns the prunes of the updates that a log has held.
func readConfirmedPrunes(index *journal.Index) (map[registry.Range]bool, error) {
	isConfirmed := map[registry.Range]bool{}
	for marker := range index.Confirmed {
		name := index.UpdateNames[marker.Hash]
		if name == "" {
			continue
		}
		_, update, err := index.ReadEntry(filepath.Join(index.Directory, name))
		if err != nil {
			return nil, err
		}
		for _, prune := range update.Prunes {
			isConfirmed[prune] = true
		}
	}
	return isConfirmed, nil
}
