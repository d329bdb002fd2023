package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// maxResumeDelay bounds how long groups that are still starting delay the statement for those that wait.
const maxResumeDelay = 5 * time.Second

// Resumption lists the groups that decide again because of a statement, and the nodes that it named.
type Resumption struct {
	Groups []topology.GroupID `json:"resumedGroups"`
	Nodes  []string           `json:"nodes"`
}

// Resume states that the waiting owners of groups, by default of all, were not rolled back, and waits until the groups decide.
// It signs once, for the processes that ran before review was called: the operator cannot have judged a later start.
func (a *Admin) Resume(ctx context.Context, groups []topology.GroupID, review func(*Resumption) error) (*Resumption, error) {
	groups, err := a.selectResumeGroups(ctx, groups)
	if err != nil {
		return nil, err
	}
	defer a.StartVouching(ctx)()
	statuses, err := a.waitForRecoveryResults(ctx, groups)
	if err != nil {
		return nil, err
	}
	result := &Resumption{Groups: []topology.GroupID{}, Nodes: []string{}}
	var waiting [][]statusReply
	for owners := range slices.Chunk(statuses, a.layout.Replicas) {
		group, unvouched := a.summarizeGroup(owners), selectByTrust(owners, quorum.Unvouched)
		if group.NeedsResume && len(unvouched) > 0 {
			waiting, result.Groups = append(waiting, unvouched), append(result.Groups, group.ID)
			for _, owner := range unvouched {
				result.Nodes = append(result.Nodes, owner.node.String())
			}
		}
	}
	if len(waiting) > 0 {
		if err := review(result); err != nil {
			return nil, err
		}
	}
	var failures []error
	for _, owners := range waiting {
		failures = append(failures, a.sendStatement(ctx, owners, false))
	}
	if err := a.waitUntilGroupsDecide(ctx, groups); err != nil {
		return nil, errors.Join(append(failures, err)...)
	}
	return result, nil
}

func (a *Admin) selectResumeGroups(ctx context.Context, groups []topology.GroupID) ([]topology.GroupID, error) {
	if err := a.useNewestAddresses(ctx); err != nil || len(groups) == 0 {
		return a.listGroups(), err
	}
	for _, group := range groups {
		if err := a.checkGroupExists(group); err != nil {
			return nil, err
		}
		if a.isRetired(group) {
			return nil, fmt.Errorf("group %d is retired", group)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(groups))), nil
}

// waitForRecoveryResults returns the owners' statuses once each of groups decides or waits for an operator.
func (a *Admin) waitForRecoveryResults(ctx context.Context, groups []topology.GroupID) (statuses []statusReply, err error) {
	startTime := time.Now()
	err = a.waitUntil(ctx, func() error {
		statuses = a.fetchStatuses(ctx, a.listOwners(groups...))
		if time.Since(startTime) > min(maxResumeDelay, a.Timeout/2) && hasAny(statuses, (*qcmeshv1.GetStatusResponse).GetNeedsResume) {
			return nil
		}
		for _, group := range a.listUnavailableGroups(ctx, statuses) {
			if !group.NeedsResume && !group.NeedsRestore {
				return group.describeOutage()
			}
		}
		return nil
	})
	return statuses, err
}

// waitUntilGroupsDecide fails at once if only a restore can help the remaining groups.
func (a *Admin) waitUntilGroupsDecide(ctx context.Context, groups []topology.GroupID) error {
	var restoreErr error
	err := a.waitUntil(ctx, func() error {
		restoreErr = nil
		for _, group := range a.listUnavailableGroups(ctx, a.fetchStatuses(ctx, a.listOwners(groups...))) {
			if !group.NeedsRestore {
				return group.describeOutage()
			}
			restoreErr = errors.Join(restoreErr, group.describeOutage())
		}
		return nil
	})
	return errors.Join(restoreErr, err)
}

// listUnavailableGroups omits added groups that the registry shows to be inactive, unless they wait for an operator.
func (a *Admin) listUnavailableGroups(ctx context.Context, statuses []statusReply) (groups []GroupStatus) {
	for owners := range slices.Chunk(statuses, a.layout.Replicas) {
		if group := a.summarizeGroup(owners); group.Health == Unavailable {
			groups = append(groups, group)
		}
	}
	isAdded := func(group GroupStatus) bool { return int(group.ID) >= a.mesh.Genesis.GroupCount && group.Advice == "" }
	if !slices.ContainsFunc(groups, isAdded) {
		return groups
	}
	state, isKnown := a.fetchStateIfAvailable(ctx, statuses)
	return slices.DeleteFunc(groups, func(group GroupStatus) bool { return isKnown && isAdded(group) && int(group.ID) >= state.GroupCount() })
}
