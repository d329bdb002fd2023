package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
)

// Retirement lists retired groups, and the nodes whose machines can be switched off.
type Retirement struct {
	Groups   []topology.GroupID `json:"retiredGroups"`
	Nodes    []Node             `json:"nodes"`
	Warnings []string           `json:"warnings,omitempty"`
}

// RetireGroups removes drained groups whose epochs are all pruned. It does not need
// their nodes to run. After a failure or an interruption, it can run again.
func (m *Manager) RetireGroups(ctx context.Context, groups []topology.GroupID) (*Retirement, error) {
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	for _, group := range groups {
		if err := m.connection.CheckGroupExists(group); err != nil {
			return nil, err
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(groups), m.connection.IsRetired)
	if err := m.checkGroupsUnused(ctx, remaining); err != nil {
		return nil, err
	}
	change, err := m.changeTopology(ctx, func(statuses []connection.StatusReply) ([]topology.NodeID, error) {
		if err := m.checkWitnessHandover(statuses, remaining); err != nil {
			return nil, err
		}
		// A node without the prunes would still send their keys to groups.
		if err := m.connection.WaitForLongestLog(ctx, slices.DeleteFunc(slices.Clone(statuses), func(status connection.StatusReply) bool {
			return slices.Contains(groups, m.connection.GetLayout().Group(status.Node))
		})); err != nil {
			return nil, err
		}
		var nodes []topology.NodeID
		for _, group := range groups {
			nodes = append(nodes, m.connection.ListOwners(group)...)
		}
		return nodes, m.mesh.RetireGroups(groups, joinObservations(statuses))
	})
	if err != nil {
		return nil, err
	}
	result, statuses := &Retirement{Groups: groups, Nodes: change.Nodes, Warnings: change.Warnings}, m.connection.FetchStatuses(ctx, m.connection.ListNodes())
	for _, status := range statuses {
		if status.Err != nil {
			result.Warnings = append(result.Warnings, fmt.Sprintf("%s does not answer; it learns of the retirement when it returns", status.Node))
		}
	}
	running := connection.ListAnswering(statuses)
	if len(running) == 0 {
		return nil, errors.New("no node has received the retirement; run the command again once the mesh runs")
	}
	return result, m.publisher.WaitForAddressBook(ctx, running)
}

// checkGroupsUnused fails unless groups have no records and will get none. Both
// conditions are permanent, so no concurrent command can invalidate the result.
func (m *Manager) checkGroupsUnused(ctx context.Context, groups []topology.GroupID) error {
	if len(groups) == 0 {
		return nil
	}
	if slices.Contains(groups, topology.RegistryGroup) {
		return errors.New("group 0 cannot be retired, because it holds the registry log")
	}
	state, err := m.registry.FetchRegistryForGroups(ctx)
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

// checkWitnessHandover fails unless statuses include the reports of each group that
// loses its witnesses. A majority of the witnesses has them, and so does one of the group itself.
func (m *Manager) checkWitnessHandover(statuses []connection.StatusReply, retiring []topology.GroupID) error {
	readyCounts := map[topology.GroupID]int{}
	for _, status := range statuses {
		if status.Response.GetReady() {
			readyCounts[m.connection.GetLayout().Group(status.Node)]++
		}
	}
	for _, group := range m.connection.ListGroups() {
		witnesses := m.mesh.AddressBook.FindNextGroup(m.connection.GetLayout(), group)
		losesWitnesses := slices.Contains(retiring, witnesses) && !slices.Contains(retiring, group)
		if losesWitnesses && max(readyCounts[group], readyCounts[witnesses]) < m.connection.GetLayout().Majority() {
			return fmt.Errorf("group %d is the witness of group %d, and neither has %d ready owners; start one of them, "+
				"or a later rollback of group %[2]d could go unnoticed", witnesses, group, m.connection.GetLayout().Majority())
		}
	}
	return nil
}

// joinObservations returns the latest progress that statuses show for each node.
func joinObservations(statuses []connection.StatusReply) map[topology.NodeID]topology.Progress {
	observed := map[topology.NodeID]topology.Progress{}
	for _, status := range statuses {
		for _, observation := range status.Response.GetObservations() {
			if node, err := topology.ParseNodeID(observation.NodeId); err == nil {
				observed[node] = observed[node].Join(topology.Progress{Incarnation: observation.Incarnation, Position: observation.Position})
			}
		}
	}
	return observed
}
