package report

import (
	"context"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// relatives has, by member index, the other members of an epoch that share an ancestor with that member.
type relatives []bitset.Set

func listRelatives(state *registry.State, name registry.EpochName) relatives {
	epoch := state.FindEpoch(name.Committee, name.Epoch)
	related := make(relatives, len(epoch.Members))
	for index := range related {
		related[index] = state.Resolve(epoch).Related(index)
	}
	return related
}

func (r relatives) hasRelation() bool {
	return slices.ContainsFunc(r, func(others bitset.Set) bool { return others != 0 })
}

// selectRelated returns those of members that have a relative among members.
func (r relatives) selectRelated(members bitset.Set) (related bitset.Set) {
	for index, others := range r {
		if members.Has(index) {
			related |= others & members
		}
	}
	return related
}

// fetchLateRelatives returns the relations that each epoch of state has gained since its registration. A state
// does not know when a parent was declared, so if any epoch has related members, this method replays the log.
func (r *Reporter) fetchLateRelatives(ctx context.Context, state *registry.State) (map[registry.EpochName]relatives, error) {
	late := map[registry.EpochName]relatives{}
	for _, committee := range state.ListCommittees() {
		for _, number := range state.ListEpochNumbers(committee) {
			if related := listRelatives(state, registry.EpochName{Committee: committee, Epoch: number}); related.hasRelation() {
				late[registry.EpochName{Committee: committee, Epoch: number}] = related
			}
		}
	}
	if len(late) == 0 {
		return late, nil
	}
	err := r.log.ReplayRegistrations(ctx, state.Checkpoint(), func(past *registry.State, name registry.EpochName) {
		related := late[name]
		if related == nil {
			return
		}
		for index, initial := range listRelatives(past, name) {
			related[index] &^= initial
		}
		if !related.hasRelation() {
			delete(late, name)
		}
	})
	return late, err
}
