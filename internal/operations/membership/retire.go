package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// Retirement lists retired groups, and the nodes whose machines can be switched off.
type Retirement struct {
	Groups   []topology.GroupID `json:"retiredGroups"`
	Nodes    []Node             `json:"nodes"`
	Warnings []string           `json:"warnings,omitempty"`
}

// RetireGroups removes drained groups whose epochs are all pruned. If their nodes
// do not run, it calls confirm. After a failure or an interruption, it can run again.
func (a *Manager) RetireGroups(ctx context.Context, groups []topology.GroupID, confirm ConfirmFunc) (*Retirement, error) {
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	for _, group := range groups {
		if err := a.DiscoverGroup(ctx, group); err != nil {
			return nil, err
		}
		if err := a.CheckGroupExists(group); err != nil {
			return nil, err
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(groups), a.IsRetired)
	logSize, err := a.checkGroupsUnused(ctx, remaining)
	if err != nil {
		return nil, err
	}
	change, err := a.changeTopology(ctx, confirm, func(statuses []meshclient.StatusReply) ([]topology.NodeID, error) {
		if stopped := slices.DeleteFunc(slices.Clone(remaining), func(group topology.GroupID) bool { return a.HasMajority(meshclient.ListAnswering(statuses), group) }); len(stopped) > 0 {
			if err := confirm(ctx, fmt.Sprintf("groups %v have no running majority, so their statements for pruned keys are lost, and a conflict with one gives no evidence; "+
				"start those groups unless their disks are lost", stopped)); err != nil {
				return nil, err
			}
		}
		// A node without the prunes would still send their keys to groups.
		if err := a.WaitForLongestLog(ctx, slices.DeleteFunc(slices.Clone(statuses), func(status meshclient.StatusReply) bool {
			return slices.Contains(groups, a.Layout.Group(status.Node))
		})); err != nil {
			return nil, err
		}
		if err := a.waitForTransfers(ctx, statuses, remaining); err != nil {
			return nil, err
		}
		lastReleases := a.fetchLastReleases(ctx, statuses, remaining, logSize)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return a.ListOwners(groups...), a.Mesh.RetireGroups(groups, lastReleases)
	})
	if err != nil {
		return nil, err
	}
	result, statuses := &Retirement{Groups: groups, Nodes: change.Nodes, Warnings: change.Warnings}, a.FetchStatuses(ctx, a.ListNodes())
	for _, status := range statuses {
		if status.Err != nil {
			result.Warnings = append(result.Warnings, fmt.Sprintf("%s does not answer; it learns of the retirement when it returns", status.Node))
		}
	}
	return result, a.WaitForAddressBook(ctx, meshclient.ListAnswering(statuses))
}

// checkGroupsUnused fails unless groups have no records and will get none. Both
// conditions are permanent, so no concurrent command can invalidate the result.
// The first logSize entries of the registry log have all prunes of groups.
func (a *Manager) checkGroupsUnused(ctx context.Context, groups []topology.GroupID) (logSize uint64, err error) {
	if len(groups) == 0 {
		return 0, nil
	}
	if slices.Contains(groups, topology.RegistryGroup) {
		return 0, errors.New("group 0 cannot be retired, because it holds the registry log")
	}
	state, err := a.FetchRegistryForGroups(ctx)
	if err != nil {
		return 0, err
	}
	for _, group := range groups {
		if int(group) >= state.GroupCount() {
			return 0, fmt.Errorf("group %d was never activated; run `qcmesh topology activate` and `qcmesh topology drain %[1]d` first", group)
		}
		if !state.Groups.IsDrained(group) {
			return 0, fmt.Errorf("group %d is not drained; run `qcmesh topology drain %[1]d` first", group)
		}
		for _, placement := range state.Epochs.GetPlacements(0) {
			if slices.Contains(placement.Stripes, group) {
				return 0, fmt.Errorf("group %d has %d committee epochs that are not entirely pruned, such as committee %q epoch %d; "+
					"register their successors, and prune them with `qcmesh registry prune` or `qcmesh registry apply`",
					group, state.Groups.GetUsage(group).UnprunedEpochCount, placement.Committee, placement.Epoch)
			}
		}
	}
	return state.Size(), nil
}

// fetchLastReleases omits the groups in which no majority answers. All of their releases are pruned at logSize.
func (a *Manager) fetchLastReleases(ctx context.Context, statuses []meshclient.StatusReply, groups []topology.GroupID, logSize uint64) map[topology.GroupID]time.Time {
	lastReleases := map[topology.GroupID]time.Time{}
	for _, group := range groups {
		if a.HasMajority(meshclient.ListAnswering(statuses), group) {
			if prunedTime, err := reports.New(a.Admin).FetchPrunedTime(ctx, group, logSize); err == nil {
				lastReleases[group] = prunedTime
			}
		}
	}
	return lastReleases
}

// waitForTransfers waits until the running owners of retiring have sent their statements without a record to the groups
// that now own those keys. The other nodes must have the longest log in statuses, so that they send none back.
func (a *Manager) waitForTransfers(ctx context.Context, statuses []meshclient.StatusReply, retiring []topology.GroupID) error {
	var logSize uint64
	for _, status := range statuses {
		if status.Response.GetReady() {
			logSize = max(logSize, status.Response.Checkpoint.GetSize())
		}
	}
	lastAnswers := answerCache{}
	lastAnswers.merge(statuses)
	return a.WaitUntil(ctx, func() error {
		for _, group := range retiring {
			if err := a.checkTransfers(lastAnswers.merge(a.FetchStatuses(ctx, a.ListOwners(group))), logSize); err != nil {
				return fmt.Errorf("%w; start the groups that remain, or stop group %d and run the command again with --yes to retire it without those statements", err, group)
			}
		}
		return nil
	})
}

// answerCache has each node's last status, so that a node which misses a poll does not count as stopped.
type answerCache map[topology.NodeID]meshclient.StatusReply

// merge records the answers in statuses, and returns statuses with each failure replaced by its node's last answer, if any.
func (c answerCache) merge(statuses []meshclient.StatusReply) []meshclient.StatusReply {
	merged := slices.Clone(statuses)
	for index, status := range statuses {
		if status.Err == nil {
			c[status.Node] = status
		} else if last, hasAnswered := c[status.Node]; hasAnswered {
			merged[index] = last
		}
	}
	return merged
}

// checkTransfers fails if one of owners, which are the statuses of one group, can still transfer statements.
// An owner that is not ready counts only if a majority answers, because a recovery needs one.
func (a *Manager) checkTransfers(owners []meshclient.StatusReply, logSize uint64) error {
	mayRecover := len(meshclient.ListAnswering(owners)) >= a.Layout.Majority()
	for _, owner := range owners {
		status := owner.Response
		mayServe := owner.Err == nil && (status.Ready || mayRecover && !status.NeedsRestore && !status.SplitView)
		if mayServe && (status.HasPendingTransfer || status.Checkpoint.GetSize() < logSize) {
			return fmt.Errorf("%s has not sent its statements for pruned keys to their new groups", owner.Node)
		}
	}
	return nil
}
