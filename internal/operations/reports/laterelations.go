package reports

import (
	"context"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// relatives has, by member index, the other members of an epoch that share an ancestor with that member.
type relatives []bitset.Set

func listRelatives(state *registry.State, name meshclient.EpochName) relatives {
	epoch := state.FindEpoch(name.Committee, name.Epoch)
	related := make(relatives, len(epoch.Members))
	for index := range related {
		related[index] = state.Signers.Resolve(epoch).Related(index)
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
func (a *Reporter) fetchLateRelatives(ctx context.Context, state *registry.State) (map[meshclient.EpochName]relatives, error) {
	late := map[meshclient.EpochName]relatives{}
	for _, committee := range state.Epochs.ListCommittees() {
		for _, number := range state.Epochs.ListEpochNumbers(committee) {
			if related := listRelatives(state, meshclient.EpochName{Committee: committee, Epoch: number}); related.hasRelation() {
				late[meshclient.EpochName{Committee: committee, Epoch: number}] = related
			}
		}
	}
	if len(late) == 0 {
		return late, nil
	}
	err := a.replayRegistrations(ctx, state.Checkpoint(), func(past *registry.State, name meshclient.EpochName) {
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

// replayRegistrations calls visit with each epoch in the log up to end, and the state just after its registration.
func (a *Reporter) replayRegistrations(ctx context.Context, end registry.Checkpoint, visit func(*registry.State, meshclient.EpochName)) error {
	return a.replayLog(ctx, end, func(past *registry.State, entry []byte) error {
		firstID := past.EpochCount()
		if err := admin.AppendEntries(past, [][]byte{entry}); err != nil {
			return err
		}
		for _, placement := range past.Epochs.GetPlacements(firstID) {
			visit(past, meshclient.EpochName{Committee: placement.Committee, Epoch: placement.Epoch})
		}
		return nil
	})
}
