package reports

import (
	"context"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// replayLog calls appendEntry, which must append entry to past, with each entry of the registry log up to end.
func (a *Reporter) replayLog(ctx context.Context, end registry.Checkpoint, appendEntry func(past *registry.State, entry []byte) error) error {
	past := registry.NewState(a.Mesh.Genesis)
	for past.Size() < end.Size {
		page, err := a.ReadLogPage(ctx, past.Size())
		if err != nil {
			return err
		}
		if len(page.Entries) == 0 {
			break
		}
		for _, entry := range page.Entries[:min(uint64(len(page.Entries)), end.Size-past.Size())] {
			if err := appendEntry(past, entry); err != nil {
				return err
			}
		}
	}
	if actual := past.Checkpoint(); actual != end {
		return fmt.Errorf("the replayed registry log has head %x at size %d, expected %x at size %d", actual.Head, actual.Size, end.Head, end.Size)
	}
	return nil
}

// restoredPrunes has the epochs that were restored before their prune of all rounds, so that their exports may lack releases.
// A state forgets that when it compacts an epoch.
type restoredPrunes map[meshclient.EpochName]bool

// appendEntry appends entry to past, and adds the restored epochs that it prunes.
func (r restoredPrunes) appendEntry(past *registry.State, entry []byte) error {
	var prunes []registry.Range
	err := past.AppendAndReport(entry, func(facts *registry.Update, err error) {
		if err == nil {
			prunes = append(prunes, facts.Prunes...)
		}
	})
	for _, prune := range prunes {
		if prune.ThroughRound == registry.AllRounds && past.FindEpoch(prune.Committee, prune.Epoch).IsRestored() {
			r[meshclient.EpochName{Committee: prune.Committee, Epoch: prune.Epoch}] = true
		}
	}
	return err
}
