package registryclient

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// sendPartsWithHorizon is SendParts that also keeps the registry's prune horizon known. It stores
// the seals first, reads the times of the records that are then final, and only then prunes them.
func (c *Client) sendPartsWithHorizon(ctx context.Context, state *registry.State, parts []*registry.Update) (warnings []string, err error) {
	others, prunes := separatePrunes(parts)
	warnings, err = c.SendParts(ctx, state, others)
	var horizon registry.PruneHorizon
	if err == nil && len(prunes) > 0 {
		horizon = c.predictPruneHorizon(ctx, state, prunes)
		warnings, err = c.SendParts(ctx, state, prunes)
	}
	if err != nil || len(parts) == 0 || !state.NeedsPruneHorizon() {
		return warnings, err
	}
	if err := c.sendPruneHorizon(ctx, state, horizon); err != nil {
		warnings = append(warnings, fmt.Sprintf("this change is stored, but --since reports incomplete lists until the next one: record the time of the pruned records: %v", err))
	}
	return warnings, nil
}

func separatePrunes(parts []*registry.Update) (others, prunes []*registry.Update) {
	empty := codec.Append(nil, new(registry.Update))
	for _, part := range parts {
		other := *part
		other.Prunes = nil
		if len(part.Prunes) > 0 {
			prunes = append(prunes, &registry.Update{Prunes: part.Prunes})
		}
		if !slices.Equal(codec.Append(nil, &other), empty) {
			others = append(others, &other)
		}
	}
	return others, prunes
}

// predictPruneHorizon returns the horizon after the prunes of parts, or the zero value if that is unknown.
func (c *Client) predictPruneHorizon(ctx context.Context, state *registry.State, parts []*registry.Update) registry.PruneHorizon {
	unixMilli, isKnown := state.GetPruneHorizon()
	if !isKnown {
		return registry.PruneHorizon{}
	}
	version, isPruned := state.GetPruneVersion(), map[uint32]bool{}
	for _, part := range parts {
		for _, prune := range part.Prunes {
			epoch := state.FindEpoch(prune.Committee, prune.Epoch)
			isPruned[epoch.ID] = true
			if epoch.IsRestored() { // A compacted epoch no longer shows that it has lost records.
				unixMilli = max(unixMilli, FindLastRestoreTime(state))
			}
		}
	}
	latest, err := c.scanner.FetchLatestUse(ctx, state, isPruned)
	if unixMilli = max(unixMilli, latest); err != nil || unixMilli == UnboundedUnixMilli || c.log.SyncRegistry(ctx, state) != nil {
		return registry.PruneHorizon{}
	}
	// Another command's prune may have deleted records during the scan.
	if _, isKnown := state.GetPruneHorizon(); !isKnown || state.GetPruneVersion() != version {
		return registry.PruneHorizon{}
	}
	return registry.PruneHorizon{PruneVersion: version + uint64(len(isPruned)), UnixMilli: unixMilli}
}

// sendPruneHorizon uses a registry owner's current time, unless predicted is about exactly the stored prunes.
func (c *Client) sendPruneHorizon(ctx context.Context, state *registry.State, predicted registry.PruneHorizon) error {
	if predicted.PruneVersion != state.GetPruneVersion() {
		page, err := connection.CallAny(ctx, c.connection, c.connection.ListOwners(topology.RegistryGroup), connection.NodeClient.ScanMarks, &qcmeshv1.ScanMarksRequest{Summarize: true})
		if err != nil {
			return err
		}
		predicted = registry.PruneHorizon{PruneVersion: state.GetPruneVersion(), UnixMilli: max(page.UnixTimeMs, 0)}
	}
	_, err := c.SendParts(ctx, state, []*registry.Update{{PruneHorizon: predicted}})
	return err
}

// FindLastRestoreTime returns UnboundedUnixMilli if state has no restore. A restore's ID is no earlier than its time.
func FindLastRestoreTime(state *registry.State) (unixMilli int64) {
	var id uint64
	for group := range topology.GroupID(state.GroupCount()) {
		id = max(id, state.GetRestoreID(group))
	}
	if id == 0 {
		return UnboundedUnixMilli
	}
	return int64(id / uint64(time.Millisecond))
}

// UnboundedUnixMilli stands for an upper bound that is unknown.
const UnboundedUnixMilli int64 = math.MaxInt64
