package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// maxLogSourceCount is the number of nodes that fetchAvailableLog tries.
const maxLogSourceCount = 3

// AvailableLog is the registry for a diagnosis. No change may depend on it.
type AvailableLog struct {
	// State is nil if no node has returned its log.
	State *registry.State
	// Source is the node whose own log State is. It is empty after a majority read.
	Source string
	// Warning is set unless State is from a majority read.
	Warning string
}

// canReadMajority is quick also if the registry group has no majority, or was partitioned too recently for statuses to show it.
func (a *Admin) canReadMajority(ctx context.Context, statuses []statusReply) bool {
	if !a.summarizeMesh(statuses).HasMajority(topology.RegistryGroup) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_, err := a.readLogPage(ctx, findLongestLog(statuses).response.GetCheckpoint().GetSize())
	return err == nil || isPermanent(err) // The read itself reports a rejection.
}

// fetchAvailableLog calls readMajority if the registry group has a majority. Otherwise it reads
// the longest log of a node, and prefers the ready nodes, whose disks are not stale.
func (a *Admin) fetchAvailableLog(ctx context.Context, statuses []statusReply, readMajority func(context.Context) (*registry.State, error)) (AvailableLog, error) {
	if a.canReadMajority(ctx, statuses) {
		state, err := readMajority(ctx)
		return AvailableLog{State: state}, err
	}
	if err := checkAdmitted(statuses); err != nil {
		return AvailableLog{}, err
	}
	sources := listReady(statuses)
	if len(sources) == 0 {
		sources = slices.DeleteFunc(slices.Clone(statuses), func(status statusReply) bool { return status.err != nil })
	}
	slices.SortStableFunc(sources, func(first, second statusReply) int {
		return cmp.Compare(second.response.Checkpoint.GetSize(), first.response.Checkpoint.GetSize())
	})
	failure := errors.New("no node answers")
	for _, source := range sources[:min(len(sources), maxLogSourceCount)] {
		reader, state := a.withLogSource(source.node), registry.NewState(a.mesh.Genesis)
		reader.Timeout = min(reader.Timeout, surveyTimeout)
		if failure = reader.syncRegistry(ctx, state); failure == nil {
			return AvailableLog{state, source.node.String(), fmt.Sprintf(
				"no majority of group 0 answers, so this uses the registry log of %s, which may lack the latest changes", source.node)}, nil
		}
	}
	return AvailableLog{Warning: fmt.Sprintf("no majority of group 0 answers, and the registry is unknown: %v", failure)}, ctx.Err()
}
