package loadgen

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// RecordSeals reads the seals, prunes, restores and revocations that an operator ran beside the load from the registry,
// so that the checker excuses no other key or signer. It must follow the last request.
func (r *Run) RecordSeals(ctx context.Context) {
	if !slices.ContainsFunc(r.History.Operations, r.showsOperatorChange) {
		r.History.RecordsSeals = true
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	state, err := r.administrator.FetchRegistry(ctx)
	if err != nil {
		fmt.Fprintf(r.progress, "Warning: seals and revocations are not compared with the registry, which cannot be read: %v\n", err)
		return
	}
	r.History.RecordsSeals = true
	for index, committee := range r.History.Committees {
		if epoch := state.FindEpoch(committee.Name, committee.Epoch); epoch != nil {
			r.recordEpochSeals(uint32(index), epoch)
		}
	}
	for index, declaration := range r.History.Lineage {
		if node, found := state.Lineage().FindNode(declaration.ID); found && state.Signers.GetLineageRevocation(node).IsLogged() {
			r.History.Revocations = append(r.History.Revocations, history.Revocation{Start: -revocationLeadTime, Lineage: index})
		}
	}
}

// revocationLeadTime dates a revocation before the run on the clock of every shard. The registry has no times.
const revocationLeadTime = 24 * time.Hour

// showsOperatorChange reports whether the answer of o has a seal, or may have a revocation.
func (r *Run) showsOperatorChange(o history.Operation) bool {
	for member := range o.EvidencePending.All() {
		if !r.History.Lineage[r.History.Committees[o.Committee].Members[member]].Equivocator {
			return true
		}
	}
	return o.Reason == certificate.ReasonSealed || o.Revoked != 0
}

func (r *Run) recordEpochSeals(committee uint32, epoch *registry.Epoch) {
	// The registry has no times, so the seal is allowed at any time and required at none.
	seal := history.Seal{Start: math.MinInt64, End: math.MaxInt64, Committee: committee, ErasedGroups: epoch.RestoredGroups}
	if epoch.IsRestored() && !slices.Equal(epoch.Stripes, r.stripes[committee]) {
		seal.ErasedGroups = r.stripes[committee] // A restore has replayed the epoch with another placement.
	}
	if round, isSealed := epoch.GetLastSealedRound(); isSealed {
		seal.ThroughRound = round
		r.History.Seals = append(r.History.Seals, seal)
	}
	if round, isPruned := epoch.GetLastPrunedRound(); isPruned {
		seal.ThroughRound, seal.ErasedGroups = round, r.stripes[committee]
		r.History.Seals = append(r.History.Seals, seal)
	}
}
