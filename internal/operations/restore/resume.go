package restore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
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
func (a *Restorer) Resume(ctx context.Context, groups []topology.GroupID, review func(*Resumption) error) (*Resumption, error) {
	groups, err := a.selectResumeGroups(ctx, groups)
	if err != nil {
		return nil, err
	}
	statuses, err := a.waitForRecoveryResults(ctx, groups)
	if err != nil {
		return nil, err
	}
	result := &Resumption{Groups: []topology.GroupID{}, Nodes: []string{}}
	var waiting [][]meshclient.StatusReply
	for owners := range slices.Chunk(statuses, a.Layout.Replicas) {
		group, unvouched := a.SummarizeGroup(owners), meshclient.SelectByTrust(owners, quorum.Unvouched)
		if group.NeedsResume && len(unvouched) > 0 {
			waiting, result.Groups = append(waiting, unvouched), append(result.Groups, group.ID)
			for _, owner := range unvouched {
				result.Nodes = append(result.Nodes, owner.Node.String())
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
		failures = append(failures, a.SendStatement(ctx, owners, false))
	}
	if err := a.waitUntilGroupsDecide(ctx, groups); err != nil {
		return nil, errors.Join(append(failures, err)...)
	}
	return result, nil
}

func (a *Restorer) selectResumeGroups(ctx context.Context, groups []topology.GroupID) ([]topology.GroupID, error) {
	if err := a.UseNewestAddresses(ctx); err != nil || len(groups) == 0 {
		return a.ListGroups(), err
	}
	return slices.Compact(slices.Sorted(slices.Values(groups))), a.checkGroupsActive(groups)
}

// waitForRecoveryResults returns the owners' statuses once each of groups decides or waits for an operator.
func (a *Restorer) waitForRecoveryResults(ctx context.Context, groups []topology.GroupID) (statuses []meshclient.StatusReply, err error) {
	startTime := time.Now()
	err = a.WaitUntil(ctx, func() error {
		statuses = a.FetchStatuses(ctx, a.ListOwners(groups...))
		if time.Since(startTime) > min(maxResumeDelay, a.Timeout/2) && meshclient.HasAny(statuses, (*qcmeshv1.GetStatusResponse).GetNeedsResume) {
			return nil
		}
		for _, group := range a.listUnavailableGroups(ctx, statuses) {
			if !group.NeedsResume && !group.NeedsRestore {
				return group.DescribeOutage()
			}
		}
		return nil
	})
	return statuses, err
}

// waitUntilGroupsDecide fails at once if only a restore can help the remaining groups.
func (a *Restorer) waitUntilGroupsDecide(ctx context.Context, groups []topology.GroupID) error {
	var restoreErr error
	err := a.WaitUntil(ctx, func() error {
		restoreErr = nil
		for _, group := range a.listUnavailableGroups(ctx, a.FetchStatuses(ctx, a.ListOwners(groups...))) {
			if !group.NeedsRestore {
				return group.DescribeOutage()
			}
			restoreErr = errors.Join(restoreErr, group.DescribeOutage())
		}
		return nil
	})
	return errors.Join(restoreErr, err)
}

// listUnavailableGroups omits added groups that the registry shows to be inactive, unless they wait for an operator.
func (a *Restorer) listUnavailableGroups(ctx context.Context, statuses []meshclient.StatusReply) (groups []meshclient.GroupStatus) {
	for owners := range slices.Chunk(statuses, a.Layout.Replicas) {
		if group := a.SummarizeGroup(owners); group.Health == meshclient.Unavailable {
			groups = append(groups, group)
		}
	}
	isAdded := func(group meshclient.GroupStatus) bool {
		return int(group.ID) >= a.Mesh.Genesis.GroupCount && group.Advice == ""
	}
	if !slices.ContainsFunc(groups, isAdded) {
		return groups
	}
	state, isKnown := a.FetchStateIfAvailable(ctx, statuses)
	return slices.DeleteFunc(groups, func(group meshclient.GroupStatus) bool {
		return isKnown && isAdded(group) && int(group.ID) >= state.GroupCount()
	})
}
