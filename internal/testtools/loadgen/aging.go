package loadgen

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// agingProgressInterval is the time between two progress lines of aging.
const agingProgressInterval = 5 * time.Second

// getAgedDayCount returns how many pruned epochs precede the first live epoch of
// each committee of the valid load.
func (c *Config) getAgedDayCount() int {
	return (c.AgedEpochCount + c.CommitteeCount - 1) / c.CommitteeCount
}

// generateRegistrations yields the updates that precede the run, one per day of
// the mesh's age. Each registers the next epoch of the valid load's committees,
// and seals and prunes the previous one. The last registers the live epochs.
//
// Every aged epoch replaces one member of the epoch before it, so a registry
// cannot store a committee's history as a single definition.
func (w *Workload) generateRegistrations() iter.Seq[*registry.Update] {
	return func(yield func(*registry.Update) bool) {
		live := w.BuildUpdate()
		random := rand.New(rand.NewPCG(w.config.Seed, 1<<63))
		loaded := live.Committees[:w.config.CommitteeCount]
		next, committees := &registry.Update{Lineage: live.Lineage}, loaded
		for day := range w.config.getAgedDayCount() {
			var registered []registry.Range
			for _, committee := range committees {
				committee.Epoch, committee.Members = uint64(day)+1, slices.Clone(committee.Members)
				successor := chooseElement(random, chooseElement(random, loaded).Members)
				if !slices.Contains(committee.Members, successor) {
					committee.Members[day%memberCount] = successor
				}
				next.Committees = append(next.Committees, committee)
				registered = append(registered, registry.Range{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds})
			}
			if !yield(next) {
				return
			}
			next, committees = &registry.Update{Seals: registered, Prunes: registered}, next.Committees
		}
		next.Committees = live.Committees
		yield(next)
	}
}

// registerEpochs ages the mesh, and registers the epochs that are live at the start.
func (r *Run) registerEpochs(ctx context.Context) error {
	dayCount, reportedAt := 0, time.Now()
	for update := range r.generateRegistrations() {
		// The warnings are about clone committees and aged epochs, which need no quorum.
		if _, err := r.administrator.Apply(ctx, update); err != nil {
			return err
		}
		if time.Since(reportedAt) >= agingProgressInterval && dayCount > 0 {
			reportedAt = time.Now()
			fmt.Fprintf(r.progress, "Pruned %d of %d epochs\n", dayCount*r.config.CommitteeCount, r.config.getAgedDayCount()*r.config.CommitteeCount)
		}
		dayCount++
	}
	return nil
}
