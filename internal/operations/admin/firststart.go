package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// The delay before each attempt to vouch doubles, because each asks every node.
const (
	minVouchingDelay = 500 * time.Millisecond
	maxVouchingDelay = 4 * time.Second
)

// StartVouching signs, until stop is called, the statement for each new group that cannot show that it is new.
// Only the process that has just created the mesh directory knows that the statement is true: any other admin
// directory may be an old copy. A failure is retried with the next survey.
func (a *Admin) StartVouching(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	background := a.WithVolatileAddressBook()
	var group sync.WaitGroup
	group.Go(func() {
		for delay := minVouchingDelay; ; delay = min(2*delay, maxVouchingDelay) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
				background.vouchForNewGroups(ctx, background.FetchStatuses(ctx, background.ListNodes()))
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// vouchForNewGroups needs an answer from every owner, because this admin directory may be an old copy, and a silent owner may have records.
func (a *Admin) vouchForNewGroups(ctx context.Context, statuses []meshclient.StatusReply) {
	for owners := range slices.Chunk(statuses, a.Layout.Replicas) {
		group, newOwners := a.SummarizeGroup(owners), meshclient.SelectByTrust(owners, quorum.New)
		isWaiting := len(newOwners) > 0 && group.Health == meshclient.Unavailable && !group.NeedsRestore && len(meshclient.ListAnswering(owners)) == len(owners)
		if isWaiting && a.isUnusedInJournal(group.ID) && a.isUnusedInMesh(ctx, statuses, group.ID) {
			_ = a.SendStatement(ctx, newOwners, true)
		}
	}
}

// isUnusedInJournal reports whether the journal rules out an epoch on group, and for the registry group any update.
func (a *Admin) isUnusedInJournal(group topology.GroupID) bool {
	paths, err := a.Journal.ListPaths(journal.UpdateSuffix)
	if err != nil || group == topology.RegistryGroup && len(paths) > 0 {
		return false
	}
	isInitial := int(group) < a.Mesh.Genesis.GroupCount
	return !slices.ContainsFunc(paths, func(path string) bool {
		_, update, err := a.Journal.ReadEntry(path)
		return err != nil || isInitial && len(update.Committees) > 0 || !isInitial && update.GroupCount > int(group)
	})
}

// isUnusedInMesh reports whether the registry logs of the nodes that answer agree with isUnusedInJournal.
func (a *Admin) isUnusedInMesh(ctx context.Context, statuses []meshclient.StatusReply, group topology.GroupID) bool {
	if !meshclient.HasAny(statuses, func(status *qcmeshv1.GetStatusResponse) bool { return status.Checkpoint.GetSize() > 0 }) {
		return true
	}
	state, isKnown := a.FetchStateIfAvailable(ctx, statuses)
	return isKnown && group != topology.RegistryGroup && state.Groups.GetUsage(group).EpochCount == 0
}

// waitForFirstStarts precedes update. A group that gets an epoch before its first start looks like one that has lost
// every disk, and needs a restore. So the mesh's first epoch waits for the initial groups, as an activation does for added ones.
func (a *Admin) waitForFirstStarts(ctx context.Context, state *registry.State, update *registry.Update) error {
	if state.EpochCount() > 0 || !slices.ContainsFunc(update.Committees, func(committee registry.Committee) bool { return !committee.Restored }) {
		return nil
	}
	groups := slices.DeleteFunc(a.ListGroups(), func(group topology.GroupID) bool {
		return group == topology.RegistryGroup || int(group) >= a.Mesh.Genesis.GroupCount || state.Groups.IsDrained(group)
	})
	if len(groups) == 0 {
		return nil
	}
	hasStarted := map[string]bool{}
	return a.WaitUntil(ctx, func() error {
		for _, status := range a.FetchStatuses(ctx, a.ListNodes()) {
			if status.Response.GetReady() {
				hasStarted[status.Node.String()] = true
			}
			// Only an active node reports to its witnesses.
			for _, observation := range status.Response.GetObservations() {
				hasStarted[observation.NodeId] = true
			}
		}
		waiting := slices.DeleteFunc(slices.Clone(groups), func(group topology.GroupID) bool {
			started := slices.DeleteFunc(a.ListOwners(group), func(owner topology.NodeID) bool { return !hasStarted[owner.String()] })
			return len(started) >= a.Layout.Majority()
		})
		if len(waiting) > 0 { // A new group also waits for the next one, so the first of them may run already.
			return fmt.Errorf("groups %v must start before the mesh's first committee epoch is registered; start all of their nodes", waiting)
		}
		return nil
	})
}

// FetchStateIfAvailable reads the registry only if statuses show a ready majority of its group.
func (a *Admin) FetchStateIfAvailable(ctx context.Context, statuses []meshclient.StatusReply) (state *registry.State, isKnown bool) {
	if !slices.Contains(a.ListGroupsWithMajority(statuses, (*qcmeshv1.GetStatusResponse).GetReady), topology.RegistryGroup) {
		return nil, false
	}
	state, err := a.FetchState(ctx)
	return state, err == nil
}

// SendStatement signs a statement for the boot IDs in owners, which are of one group, and delivers it.
func (a *Admin) SendStatement(ctx context.Context, owners []meshclient.StatusReply, isFirstStart bool) error {
	statement := registry.ResumeStatement{Group: a.Layout.Group(owners[0].Node), IsFirstStart: isFirstStart}
	for _, owner := range owners {
		statement.BootIDs = append(statement.BootIDs, owner.Response.BootId)
	}
	var failures []error
	request := &qcmeshv1.ResumeRequest{SignedStatement: a.Mesh.Authority.Sign(&statement)}
	for _, result := range meshclient.CallEach(ctx, &a.Observer, meshclient.ListAnswering(owners), meshclient.NodeClient.Resume, request) {
		if result.Err != nil {
			failures = append(failures, fmt.Errorf("%s has not taken the statement: %w", result.Node, result.Err))
		}
	}
	return errors.Join(failures...)
}
