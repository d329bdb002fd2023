package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// ConfirmFunc asks the operator about a drastic, permanent step. The clause damage says
// what the step breaks. If it returns an error, nothing changes.
type ConfirmFunc func(ctx context.Context, damage string) error

// confirmReplacements asks once for all of ids, which are in ascending order.
func (a *Manager) confirmReplacements(ctx context.Context, statuses []meshclient.StatusReply, ids []topology.NodeID, confirm ConfirmFunc) error {
	var damages []string
	for _, id := range slices.CompactFunc(slices.Clone(ids), func(first, second topology.NodeID) bool { return a.Layout.Group(first) == a.Layout.Group(second) }) {
		if damage := a.describeReplacementDamage(statuses, id, ids); damage != "" {
			damages = append(damages, damage)
		}
	}
	switch len(damages) {
	case 0:
		return nil
	case 1:
		return confirm(ctx, damages[0])
	}
	return confirm(ctx, fmt.Sprintf("%s, and so may %d more groups", damages[0], len(damages)-1))
}

// describeReplacementDamage returns "" if the group of id can refill it, and its other owners in replaced. It assumes that
// a revoked or replaced owner has an empty disk if it does not answer, and that any other has an intact one.
func (a *Manager) describeReplacementDamage(statuses []meshclient.StatusReply, id topology.NodeID, replaced []topology.NodeID) string {
	group := a.Layout.Group(id)
	var others quorum.ReadSet
	var stale []topology.NodeID
	for _, owner := range a.ListOwners(group) {
		switch status := meshclient.FindStatus(statuses, owner).Response; {
		case owner == id:
		case status.GetReady():
			others.AddActive()
		case meshclient.HasTrust(status, quorum.Stale):
			others.Add(quorum.Stale)
			stale = append(stale, owner)
		case slices.Contains(replaced, owner), status.GetKnownStale(), meshclient.HasTrust(status, quorum.New), status == nil && a.Addresses.Find(owner).Keys.MinGeneration > 0:
			stale = append(stale, owner)
		default:
			others.Add(quorum.Trusted)
		}
	}
	if len(stale) == 0 || others.IsSufficient(a.Layout) {
		return ""
	}
	return fmt.Sprintf("group %d may lose a majority of its disks and need a restore, because the replaced or stale owners %v are not ready", group, append(stale, id))
}

func (a *Manager) confirmNodeRevocation(ctx context.Context, statuses []meshclient.StatusReply, id topology.NodeID, confirm ConfirmFunc) error {
	group := a.GetGroup(id)
	ready := slices.DeleteFunc(a.ListOwners(group), func(owner topology.NodeID) bool { return !meshclient.FindStatus(statuses, owner).Response.GetReady() })
	if len(ready) != a.Layout.Majority() || !slices.Contains(ready, id) {
		return nil
	}
	return confirm(ctx, fmt.Sprintf("group %d loses its majority, and holds all its keys", group))
}

// DescribeUnpublishedRevocationDamage returns "" unless a group needs owners among revoked for its majority, and no node has their revocations.
// It assumes that such an owner is ready, because the command no longer accepts its status.
func (a *Manager) DescribeUnpublishedRevocationDamage(statuses []meshclient.StatusReply, revoked []topology.NodeID) string {
	if len(revoked) == 0 || len(meshclient.ListAnswering(statuses)) == 0 {
		return ""
	}
	reported := a.JoinReportedGenerations(statuses)
	var damages []string
	for _, group := range a.ListGroups() {
		var ready, unpublished []topology.NodeID
		for _, owner := range a.ListOwners(group) {
			if slices.Contains(revoked, owner) && reported[owner] < a.Mesh.AddressBook.GetKeys(owner).MinGeneration {
				unpublished = append(unpublished, owner)
			} else if meshclient.FindStatus(statuses, owner).Response.GetReady() {
				ready = append(ready, owner)
			}
		}
		if !a.HasMajority(ready, group) && a.HasMajority(slices.Concat(ready, unpublished), group) {
			damages = append(damages, fmt.Sprintf("group %d may lose its majority, and hold all its keys, because the command publishes the unconfirmed revocation of %s",
				group, FormatNodeList(unpublished)))
		}
	}
	return strings.Join(damages, "; and ")
}

// rejectDamage is the ConfirmFunc of FetchStatusesForChange for a command without --yes.
func rejectDamage(_ context.Context, damage string) error {
	return fmt.Errorf("%s; first start the other owners, or run `qcmesh identity revoke NODE --force --yes`", damage)
}

// DrainGroups permanently stops the placement of new committee epochs on groups.
func (a *Manager) DrainGroups(ctx context.Context, groups []topology.GroupID, confirm ConfirmFunc) error {
	state, err := a.FetchState(ctx)
	if err != nil {
		return err
	}
	var activeCount, drainedCount int
	for group := range topology.GroupID(state.GroupCount()) {
		if !state.Groups.IsDrained(group) {
			activeCount++
			if slices.Contains(groups, group) {
				drainedCount++
			}
		}
	}
	update := &registry.Update{Drains: groups}
	// Apply reports an invalid update.
	if _, err := state.CheckUpdate(update); err == nil && 2*drainedCount > activeCount {
		if err := confirm(ctx, fmt.Sprintf("the drain removes %d of the %d active groups", drainedCount, activeCount)); err != nil {
			return err
		}
	}
	_, err = a.Apply(ctx, update)
	return err
}
