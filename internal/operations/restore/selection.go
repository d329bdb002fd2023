package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// participantTimeout is how long a restore waits for nodes that may still be starting.
const participantTimeout = 5 * time.Second

var (
	errNoAnswer     = errors.New("does not answer")
	errNoGroupWaits = errors.New("no running group waits for a restore with at least half of its owners; start all owners of the restored groups, " +
		"or name the groups with --group or --all, since nodes cannot detect every rollback that includes their anchor directories")
	// errSelectionChanged makes a restore that has changed nothing yet begin again.
	errSelectionChanged = meshclient.FinalError("more groups wait for a restore")
	// errUndecidedGroups reports groups whose operator has not said yet whether they were rolled back.
	errUndecidedGroups = meshclient.FinalError("only the operator can tell whether a group was rolled back")
)

// selectRestoreGroups returns the groups that options name, and those that nothing but a restore can reactivate.
func (a *Restorer) selectRestoreGroups(statuses []meshclient.StatusReply, options Options) ([]topology.GroupID, error) {
	groups := a.ListGroups()
	if err := a.checkGroupsActive(options.Groups); err != nil {
		return nil, err
	}
	// The requests of fewer owners may be outdated, and without those owners the group still decides.
	// Counting known-stale disks would also select a group that is refilling from intact peers.
	selected := slices.Concat(options.Groups, a.ListGroupsWithCount(statuses, a.Layout.BlockingCount(), (*qcmeshv1.GetStatusResponse).GetNeedsRestore))
	orders, err := a.readUnfinishedOrders()
	if err != nil {
		return nil, err
	}
	for _, order := range orders { // An interrupted restore may have reached only some of its groups.
		if slices.ContainsFunc(statuses, func(status meshclient.StatusReply) bool {
			return status.Response.GetNeedsRestore() && status.Response.RestoreId == order.ID
		}) {
			selected = append(selected, order.Plan.Groups...)
		}
	}
	groups = slices.DeleteFunc(groups, func(group topology.GroupID) bool { return !options.AllGroups && !slices.Contains(selected, group) })
	if err := a.checkNoneAwaitsResume(statuses, groups); err != nil {
		return nil, err
	}
	if len(groups) == 0 {
		return nil, errNoGroupWaits
	}
	return groups, nil
}

func (a *Restorer) checkGroupsActive(groups []topology.GroupID) error {
	for _, group := range groups {
		if err := a.CheckGroupExists(group); err != nil {
			return err
		}
		if a.IsRetired(group) {
			return fmt.Errorf("group %d is retired, so it has nothing to restore or resume", group)
		}
	}
	return nil
}

// checkNoneAwaitsResume fails if a group that is not selected waits for a statement. Sealing it might be
// needless, and without it the barrier of the seal would leave the selected groups on hold.
func (a *Restorer) checkNoneAwaitsResume(statuses []meshclient.StatusReply, selected []topology.GroupID) error {
	var waiting []topology.GroupID
	ready := a.ListGroupsWithMajority(statuses, (*qcmeshv1.GetStatusResponse).GetReady)
	for _, status := range statuses {
		if group := a.Layout.Group(status.Node); status.Response.GetNeedsResume() && !slices.Contains(selected, group) && !slices.Contains(ready, group) {
			waiting = append(waiting, group)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	return fmt.Errorf("%w: groups %v wait for that decision, and nothing was changed; run `qcmesh resume` for those whose machines were not rolled back, "+
		"and name the others with --group or --all", errUndecidedGroups, slices.Compact(waiting))
}

// checkSelectionCurrent fails with errSelectionChanged if statuses select a group that is not in selected.
// It also fails while the registry group can neither store the seal nor is restored with the others.
func (a *Restorer) checkSelectionCurrent(ctx context.Context, statuses []meshclient.StatusReply, selected []topology.GroupID) error {
	canStoreSeals := func() bool {
		return slices.Contains(slices.Concat(selected, a.ListGroupsWithMajority(statuses, (*qcmeshv1.GetStatusResponse).GetReady)), topology.RegistryGroup)
	}
	if !canStoreSeals() { // Its owners may have started after the command.
		others := slices.DeleteFunc(slices.Clone(statuses), func(status meshclient.StatusReply) bool { return a.Layout.Group(status.Node) == topology.RegistryGroup })
		statuses = append(a.FetchStatuses(ctx, a.ListOwners(topology.RegistryGroup)), others...)
	}
	groups, err := a.selectRestoreGroups(statuses, Options{Groups: selected})
	if err != nil {
		return err
	}
	if len(groups) > len(selected) {
		return errSelectionChanged
	}
	if !canStoreSeals() {
		return errors.New("group 0 must store the seals, but has no ready majority; start its owners, or pass --all")
	}
	return nil
}

func (a *Restorer) checkRestoreParticipants(statuses []meshclient.StatusReply, groups []topology.GroupID, replaced []topology.NodeID) error {
	for _, status := range statuses {
		switch group := a.Layout.Group(status.Node); {
		case status.Err == nil:
		case errors.Is(status.Err, meshclient.ErrRetired):
			return fmt.Errorf("the admin directory is out of date: it does not know that group %d is retired; %s", group, meshdirectory.StaleAdminAdvice)
		case slices.Contains(groups, group):
			return fmt.Errorf("every owner of group %d must run, with an empty disk if necessary, but %s %w: %w", group, status.Node, errNoAnswer, status.Err)
		case slices.Contains(groups, topology.RegistryGroup) && !slices.Contains(replaced, status.Node):
			return fmt.Errorf("%s may hold the longest registry log; start it, or pass --replaced %s if its disk will never be used again; it %w: %w", status.Node, status.Node, errNoAnswer, status.Err)
		}
	}
	return nil
}
