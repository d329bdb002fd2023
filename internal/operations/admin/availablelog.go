package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// maxLogSourceCount is the number of nodes that FetchAvailableLog tries.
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
func (a *Admin) canReadMajority(ctx context.Context, statuses []meshclient.StatusReply) bool {
	if !a.SummarizeMesh(statuses).HasMajority(topology.RegistryGroup) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, meshclient.SurveyTimeout)
	defer cancel()
	_, err := a.ReadLogPage(ctx, meshclient.FindLongestLog(statuses).Response.GetCheckpoint().GetSize())
	return err == nil || meshclient.IsPermanent(err) // The read itself reports a rejection.
}

// FetchAvailableLog calls readMajority if the registry group has a majority. Otherwise it reads
// the longest log of a node, and prefers the ready nodes, whose disks are not stale.
func (a *Admin) FetchAvailableLog(ctx context.Context, statuses []meshclient.StatusReply, readMajority func(context.Context) (*registry.State, error)) (AvailableLog, error) {
	if a.canReadMajority(ctx, statuses) {
		state, err := readMajority(ctx)
		return AvailableLog{State: state}, err
	}
	if err := meshclient.CheckAdmitted(statuses); err != nil {
		return AvailableLog{}, err
	}
	sources := meshclient.ListReady(statuses)
	if len(sources) == 0 {
		sources = slices.DeleteFunc(slices.Clone(statuses), func(status meshclient.StatusReply) bool { return status.Err != nil })
	}
	slices.SortStableFunc(sources, func(first, second meshclient.StatusReply) int {
		return cmp.Compare(second.Response.Checkpoint.GetSize(), first.Response.Checkpoint.GetSize())
	})
	failure := errors.New("no node answers")
	for _, source := range sources[:min(len(sources), maxLogSourceCount)] {
		reader, state := a.WithLogSource(source.Node), registry.NewState(a.Mesh.Genesis)
		reader.Timeout = min(reader.Timeout, meshclient.SurveyTimeout)
		if failure = reader.SyncRegistry(ctx, state); failure == nil {
			return AvailableLog{state, source.Node.String(), fmt.Sprintf(
				"no majority of group 0 answers, so this uses the registry log of %s, which may lack the latest changes", source.Node)}, nil
		}
	}
	return AvailableLog{Warning: fmt.Sprintf("no majority of group 0 answers, and the registry is unknown: %v", failure)}, ctx.Err()
}
