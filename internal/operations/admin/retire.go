package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Retirement lists retired groups, and the nodes whose machines can be switched off.
type Retirement struct {
	Groups   []topology.GroupID `json:"retiredGroups"`
	Nodes    []Node             `json:"nodes"`
	Warnings []string           `json:"warnings,omitempty"`
}

// RetireGroups removes drained groups whose epochs are all pruned. It does not need
// their nodes to run. After a failure or an interruption, it can run again.
func (a *Admin) RetireGroups(ctx context.Context, groups []topology.GroupID) (*Retirement, error) {
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	for _, group := range groups {
		if err := a.discoverGroup(ctx, group); err != nil {
			return nil, err
		}
		if err := a.checkGroupExists(group); err != nil {
			return nil, err
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(groups), a.isRetired)
	if err := a.checkGroupsUnused(ctx, remaining); err != nil {
		return nil, err
	}
	change, err := a.changeTopology(ctx, func(statuses []statusReply) ([]topology.NodeID, error) {
		// A node without the prunes would still send their keys to groups.
		if err := a.waitForLongestLog(ctx, slices.DeleteFunc(slices.Clone(statuses), func(status statusReply) bool {
			return slices.Contains(groups, a.layout.Group(status.node))
		})); err != nil {
			return nil, err
		}
		if err := a.waitForTransfers(ctx, statuses, remaining); err != nil {
			return nil, err
		}
		return a.listOwners(groups...), a.mesh.RetireGroups(groups)
	})
	if err != nil {
		return nil, err
	}
	result, statuses := &Retirement{Groups: groups, Nodes: change.Nodes, Warnings: change.Warnings}, a.fetchStatuses(ctx, a.listNodes())
	for _, status := range statuses {
		if status.err != nil {
			result.Warnings = append(result.Warnings, fmt.Sprintf("%s does not answer; it learns of the retirement when it returns", status.node))
		}
	}
	return result, a.waitForAddressBook(ctx, listAnswering(statuses))
}

// checkGroupsUnused fails unless groups have no records and will get none. Both
// conditions are permanent, so no concurrent command can invalidate the result.
func (a *Admin) checkGroupsUnused(ctx context.Context, groups []topology.GroupID) error {
	if len(groups) == 0 {
		return nil
	}
	if slices.Contains(groups, topology.RegistryGroup) {
		return errors.New("group 0 cannot be retired, because it holds the registry log")
	}
	state, err := a.fetchRegistryForGroups(ctx)
	if err != nil {
		return err
	}
	for _, group := range groups {
		if int(group) >= state.GroupCount() {
			return fmt.Errorf("group %d was never activated; run `qcmesh topology activate` and `qcmesh topology drain %[1]d` first", group)
		}
		if !state.IsDrained(group) {
			return fmt.Errorf("group %d is not drained; run `qcmesh topology drain %[1]d` first", group)
		}
		for _, placement := range state.GetPlacements(0) {
			if slices.Contains(placement.Stripes, group) {
				return fmt.Errorf("group %d has %d committee epochs that are not entirely pruned, such as committee %q epoch %d; "+
					"register their successors, and prune them with `qcmesh registry prune` or `qcmesh registry apply`",
					group, state.GetGroupUsage(group).UnprunedEpochCount, placement.Committee, placement.Epoch)
			}
		}
	}
	return nil
}

// waitForTransfers waits until the running owners of retiring have sent their statements without a record to the groups
// that now own those keys. The other nodes must have the longest log in statuses, so that they send none back.
func (a *Admin) waitForTransfers(ctx context.Context, statuses []statusReply, retiring []topology.GroupID) error {
	var logSize uint64
	for _, status := range statuses {
		if status.response.GetReady() {
			logSize = max(logSize, status.response.Checkpoint.GetSize())
		}
	}
	lastAnswers := answerCache{}
	lastAnswers.merge(statuses)
	return a.waitUntil(ctx, func() error {
		for _, group := range retiring {
			if err := a.checkTransfers(lastAnswers.merge(a.fetchStatuses(ctx, a.listOwners(group))), logSize); err != nil {
				return fmt.Errorf("%w; start the groups that remain, or stop group %d and run the command again to retire it without those statements", err, group)
			}
		}
		return nil
	})
}

// answerCache has each node's last status, so that a node which misses a poll does not count as stopped.
type answerCache map[topology.NodeID]statusReply

// merge records the answers in statuses, and returns statuses with each failure replaced by its node's last answer, if any.
func (c answerCache) merge(statuses []statusReply) []statusReply {
	merged := slices.Clone(statuses)
	for index, status := range statuses {
		if status.err == nil {
			c[status.node] = status
		} else if last, hasAnswered := c[status.node]; hasAnswered {
			merged[index] = last
		}
	}
	return merged
}

// checkTransfers fails if one of owners, which are the statuses of one group, can still transfer statements.
// An owner that is not ready counts only if a majority answers, because a recovery needs one.
func (a *Admin) checkTransfers(owners []statusReply, logSize uint64) error {
	mayRecover := len(listAnswering(owners)) >= a.layout.Majority()
	for _, owner := range owners {
		status := owner.response
		mayServe := owner.err == nil && (status.Ready || mayRecover && !status.NeedsRestore && !status.SplitView)
		if mayServe && (status.HasPendingTransfer || status.Checkpoint.GetSize() < logSize) {
			return fmt.Errorf("%s has not sent its statements for pruned keys to their new groups", owner.node)
		}
	}
	return nil
}
