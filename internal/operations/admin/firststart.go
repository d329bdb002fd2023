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
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// The delay before each attempt to vouch doubles, because each asks every node.
const (
	minVouchingDelay = 500 * time.Millisecond
	maxVouchingDelay = 4 * time.Second
)

// StartVouching signs, until stop is called, the statement for each new group that cannot show that it is new.
func (a *Admin) StartVouching(ctx context.Context) (stop func()) {
	return a.repeatSurvey(ctx, (*Admin).vouchForNewGroups)
}

// StartVouchingForUpgrade is StartVouching that also resumes the disks of an earlier release, if their anchors are now in the mesh directory.
func (a *Admin) StartVouchingForUpgrade(ctx context.Context) (stop func()) {
	return a.repeatSurvey(ctx, func(a *Admin, ctx context.Context, statuses []statusReply) {
		a.vouchForNewGroups(ctx, statuses)
		if a.mesh.HasLoopbackAnchors() {
			a.vouchForUpgradedDisks(ctx, statuses)
		}
	})
}

// repeatSurvey passes the statuses of all nodes to handle, in the background. A failure there is retried with the next survey.
func (a *Admin) repeatSurvey(ctx context.Context, handle func(*Admin, context.Context, []statusReply)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	background := a.withVolatileAddressBook()
	var group sync.WaitGroup
	group.Go(func() {
		for delay := minVouchingDelay; ; delay = min(2*delay, maxVouchingDelay) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
				handle(background, ctx, background.fetchStatuses(ctx, background.listNodes()))
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// vouchForNewGroups needs an answer from every owner, because this admin directory may be an old copy, and a silent owner may have records.
func (a *Admin) vouchForNewGroups(ctx context.Context, statuses []statusReply) {
	for owners := range slices.Chunk(statuses, a.layout.Replicas) {
		group, newOwners := a.summarizeGroup(owners), selectByTrust(owners, quorum.New)
		isWaiting := len(newOwners) > 0 && group.Health == Unavailable && !group.NeedsRestore && len(listAnswering(owners)) == len(owners)
		if isWaiting && a.isUnusedInJournal(group.ID) && a.isUnusedInMesh(ctx, statuses, group.ID) {
			_ = a.sendStatement(ctx, newOwners, true)
		}
	}
}

// isUnusedInJournal reports whether the journal rules out an epoch on group, and for the registry group any update.
func (a *Admin) isUnusedInJournal(group topology.GroupID) bool {
	paths, err := a.journal.listPaths(journalSuffix)
	if err != nil || group == topology.RegistryGroup && len(paths) > 0 {
		return false
	}
	isInitial := int(group) < a.mesh.Genesis.GroupCount
	return !slices.ContainsFunc(paths, func(path string) bool {
		_, update, err := a.journal.readEntry(path)
		return err != nil || isInitial && len(update.Committees) > 0 || !isInitial && update.GroupCount > int(group)
	})
}

// isUnusedInMesh reports whether the registry logs of the nodes that answer agree with isUnusedInJournal.
func (a *Admin) isUnusedInMesh(ctx context.Context, statuses []statusReply, group topology.GroupID) bool {
	if !hasAny(statuses, func(status *qcmeshv1.GetStatusResponse) bool { return status.Checkpoint.GetSize() > 0 }) {
		return true
	}
	state, isKnown := a.fetchStateIfAvailable(ctx, statuses)
	return isKnown && group != topology.RegistryGroup && state.GetGroupUsage(group).EpochCount == 0
}

func (a *Admin) vouchForUpgradedDisks(ctx context.Context, statuses []statusReply) {
	for owners := range slices.Chunk(statuses, a.layout.Replicas) {
		upgraded := slices.DeleteFunc(selectByTrust(owners, quorum.Unvouched), func(owner statusReply) bool { return !owner.response.FromEarlierRelease })
		if len(upgraded) > 0 {
			_ = a.sendStatement(ctx, upgraded, false)
		}
	}
}

// waitForFirstStarts precedes update. A group that gets an epoch before its first start looks like one that has lost
// every disk, and needs a restore. So the mesh's first epoch waits for the initial groups, as an activation does for added ones.
func (a *Admin) waitForFirstStarts(ctx context.Context, state *registry.State, update *registry.Update) error {
	if state.EpochCount() > 0 || !slices.ContainsFunc(update.Committees, func(committee registry.Committee) bool { return !committee.Restored }) {
		return nil
	}
	groups := slices.DeleteFunc(a.listGroups(), func(group topology.GroupID) bool {
		return group == topology.RegistryGroup || int(group) >= a.mesh.Genesis.GroupCount || state.IsDrained(group)
	})
	if len(groups) == 0 {
		return nil
	}
	defer a.StartVouching(ctx)()
	hasStarted := map[string]bool{}
	return a.waitUntil(ctx, func() error {
		for _, status := range a.fetchStatuses(ctx, a.listNodes()) {
			if status.response.GetReady() {
				hasStarted[status.node.String()] = true
			}
			// Only an active node reports to its witnesses.
			for _, observation := range status.response.GetObservations() {
				hasStarted[observation.NodeId] = true
			}
		}
		for _, group := range groups {
			started := slices.DeleteFunc(a.listOwners(group), func(owner topology.NodeID) bool { return !hasStarted[owner.String()] })
			if len(started) < a.layout.Majority() {
				return fmt.Errorf("group %d must start before the mesh's first committee epoch is registered; start all of its nodes", group)
			}
		}
		return nil
	})
}

// fetchStateIfAvailable reads the registry only if statuses show a ready majority of its group.
func (a *Admin) fetchStateIfAvailable(ctx context.Context, statuses []statusReply) (state *registry.State, isKnown bool) {
	if !slices.Contains(a.listGroupsWithMajority(statuses, (*qcmeshv1.GetStatusResponse).GetReady), topology.RegistryGroup) {
		return nil, false
	}
	state, err := a.fetchState(ctx)
	return state, err == nil
}

// sendStatement signs a statement for the boot IDs in owners, which are of one group, and delivers it.
func (a *Admin) sendStatement(ctx context.Context, owners []statusReply, isFirstStart bool) error {
	statement := registry.ResumeStatement{Group: a.layout.Group(owners[0].node), IsFirstStart: isFirstStart}
	for _, owner := range owners {
		statement.BootIDs = append(statement.BootIDs, owner.response.BootId)
	}
	var failures []error
	request := &qcmeshv1.ResumeRequest{SignedStatement: a.mesh.Authority.Sign(&statement)}
	for _, result := range callEach(ctx, &a.Observer, listAnswering(owners), nodeClient.Resume, request) {
		if result.err != nil {
			failures = append(failures, fmt.Errorf("%s has not taken the statement: %w", result.node, result.err))
		}
	}
	return errors.Join(failures...)
}
