// Package membership changes the nodes and groups of a mesh.
package membership

import (
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/confirmation"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/registryclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// Manager adds, replaces, revokes and retires nodes and groups.
type Manager struct {
	connection *connection.Connection
	mesh       *meshdirectory.Mesh
	registry   *registryclient.Client
	publisher  *Publisher
}

// New contacts no node.
func New(c *connection.Connection, mesh *meshdirectory.Mesh, client *registryclient.Client, publisher *Publisher) *Manager {
	return &Manager{connection: c, mesh: mesh, registry: client, publisher: publisher}
}

// GroupState says whether new committee epochs are placed on a group.
type GroupState string

// Only an active group gets new epochs. An added one waits for ActivateGroups.
const (
	GroupAdded   GroupState = "added"
	GroupActive  GroupState = "active"
	GroupDrained GroupState = "drained"
	GroupRetired GroupState = "retired"
)

// Node is a node and its address.
type Node struct {
	ID string `json:"id"`
	topology.Address
}

// Group describes a group's role in placement.
type Group struct {
	ID    topology.GroupID `json:"id"`
	State GroupState       `json:"state"`
	// EpochCount counts the epochs with a stripe here, and OpenEpochCount those of
	// them that are not entirely sealed.
	EpochCount     int `json:"epochCount"`
	OpenEpochCount int `json:"openEpochCount"`
	// UnprunedEpochCount must be 0 before the group can be retired.
	UnprunedEpochCount int `json:"unprunedEpochCount"`
	// Nodes is empty for a retired group.
	Nodes []Node `json:"nodes"`
}

// Topology describes a mesh's groups.
type Topology struct {
	Mesh               string   `json:"mesh"`
	Replicas           int      `json:"replicas"`
	AddressBookVersion uint64   `json:"addressBookVersion"`
	Groups             []Group  `json:"groups"`
	Warnings           []string `json:"warnings,omitempty"`
}

// Change lists the nodes that the operator must now start.
type Change struct {
	Nodes    []Node   `json:"nodes"`
	Warnings []string `json:"warnings,omitempty"`
}

func (m *Manager) describeNodes(ids []topology.NodeID) []Node {
	nodes := make([]Node, len(ids))
	for index, id := range ids {
		nodes[index] = Node{ID: id.String(), Address: m.connection.GetAddress(id)}
	}
	return nodes
}

// DescribeTopology combines the address book with the registry.
func (m *Manager) DescribeTopology(ctx context.Context) (*Topology, error) {
	state, err := m.registry.FetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	result := &Topology{
		Mesh: m.mesh.Authority.Mesh, Replicas: m.connection.GetLayout().Replicas, AddressBookVersion: m.mesh.AddressBook.Version,
		Warnings: m.mesh.ListPlacementWarnings(),
	}
	for id := range topology.GroupID(m.connection.GetGroupCount()) {
		group := Group{ID: id, State: GroupActive, Nodes: m.describeNodes(m.connection.ListOwners(id))}
		usage := state.GetGroupUsage(id)
		group.EpochCount, group.OpenEpochCount = int(usage.EpochCount), int(usage.OpenEpochCount)
		group.UnprunedEpochCount = int(usage.UnprunedEpochCount)
		switch {
		case m.connection.IsRetired(id):
			group.State, group.Nodes = GroupRetired, []Node{}
		case int(id) >= state.GroupCount():
			group.State = GroupAdded
		case state.IsDrained(id):
			group.State = GroupDrained
		}
		result.Groups = append(result.Groups, group)
	}
	return result, nil
}

// AddNodes creates new groups and publishes their addresses. They get no
// committee epoch until ActivateGroups.
func (m *Manager) AddNodes(ctx context.Context, nodeCount int, hosts []meshdirectory.Host) (*Change, error) {
	if _, err := m.publisher.FetchStatusesForChange(ctx); err != nil {
		return nil, err
	}
	var warnings []string
	ids, err := m.mesh.AddNodes(nodeCount, hosts, func() { warnings = m.publisher.publishChange(ctx) })
	if err != nil {
		return nil, err
	}
	return &Change{Nodes: m.describeNodes(ids), Warnings: append(warnings, m.listSigningWarnings(ids)...)}, nil
}

// ReplaceNode prepares node id to start on host with an empty disk, and
// publishes its address. It does not need the registry group.
func (m *Manager) ReplaceNode(ctx context.Context, id topology.NodeID, host meshdirectory.Host, review confirmation.ReviewFunc) (*Change, error) {
	return m.changeTopology(ctx, func(statuses []connection.StatusReply) ([]topology.NodeID, error) {
		if connection.FindStatus(statuses, id).Err == nil {
			return nil, fmt.Errorf("%s is running at %s; check `qcmesh status --safe-to-stop %[1]s` and stop it first", id, m.connection.GetAddress(id).API)
		}
		if err := review(ctx, m.describeReplacement(statuses, id)); err != nil {
			return nil, err
		}
		return []topology.NodeID{id}, m.mesh.ReplaceNode(id, host)
	})
}

// describeReplacement assumes that a revoked or replaced owner has an empty disk unless it is ready.
func (m *Manager) describeReplacement(statuses []connection.StatusReply, id topology.NodeID) confirmation.Effect {
	group := m.connection.GetLayout().Group(id)
	stale := slices.DeleteFunc(m.connection.ListOwners(group), func(owner topology.NodeID) bool {
		status := connection.FindStatus(statuses, owner).Response
		return owner == id || status.GetReady() || !status.GetKnownStale() && m.connection.GetAddress(owner).Keys.MinGeneration == 0
	})
	effect := confirmation.Effect{Summary: []string{fmt.Sprintf("The replacement revokes the keys of %s, which then starts with an empty disk.", id)}}
	if len(stale)+1 >= m.connection.GetLayout().Majority() {
		effect.Damage = fmt.Sprintf("group %d may lose a majority of its disks and need a restore, because the replaced or stale owners %v are not ready", group, stale)
	}
	return effect
}

// DrainGroups permanently stops the placement of new committee epochs on groups.
func (m *Manager) DrainGroups(ctx context.Context, groups []topology.GroupID, review confirmation.ReviewFunc) error {
	state, err := m.registry.FetchRegistry(ctx)
	if err != nil {
		return err
	}
	update := &registry.Update{Drains: groups}
	if _, err := state.CheckUpdate(update); err != nil {
		return err
	}
	var drained, remaining []topology.GroupID
	for group := range topology.GroupID(state.GroupCount()) {
		switch {
		case state.IsDrained(group):
		case slices.Contains(groups, group):
			drained = append(drained, group)
		default:
			remaining = append(remaining, group)
		}
	}
	effect := confirmation.Effect{Summary: []string{fmt.Sprintf("The drain is permanent, and leaves groups %v for new committee epochs.", remaining)}}
	if len(drained) > len(remaining) {
		effect.Damage = fmt.Sprintf("the drain removes %d of the %d active groups", len(drained), len(drained)+len(remaining))
	}
	if err := review(ctx, effect); err != nil {
		return err
	}
	_, err = m.registry.Apply(ctx, update)
	return err
}

func (m *Manager) changeTopology(ctx context.Context, change func([]connection.StatusReply) ([]topology.NodeID, error)) (*Change, error) {
	statuses, err := m.publisher.FetchStatusesForChange(ctx)
	if err != nil {
		return nil, err
	}
	ids, err := change(statuses)
	if err != nil {
		return nil, err
	}
	warnings := m.publisher.publishChange(ctx)
	return &Change{Nodes: m.describeNodes(ids), Warnings: append(warnings, m.listSigningWarnings(ids)...)}, nil
}

// listSigningWarnings says so if the new directories of ids have no certificates yet.
func (m *Manager) listSigningWarnings(ids []topology.NodeID) []string {
	if len(ids) == 0 || !m.mesh.CA.IsExternal() {
		return nil
	}
	return []string{"first have the CA sign the request.pem in each new directory, and run `qcmesh identity install`"}
}

// ActivateGroups waits until the added groups are ready, then lets new committee
// epochs use them, and returns them.
func (m *Manager) ActivateGroups(ctx context.Context) ([]topology.GroupID, error) {
	if _, err := m.publisher.FetchStatusesForChange(ctx); err != nil {
		return nil, err
	}
	m.publisher.PublishAddressBook(ctx)
	state, err := m.registry.FetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	added := slices.DeleteFunc(m.connection.ListGroups(), func(group topology.GroupID) bool { return int(group) < state.GroupCount() })
	nodes := m.connection.ListNodes()
	if err := m.connection.WaitForNodes(ctx, nodes[len(nodes)-len(added)*m.connection.GetLayout().Replicas:], connection.CheckVoting); err != nil {
		return nil, fmt.Errorf("every added node must be ready: %w", err)
	}
	if err := m.mesh.FinishPendingAddition(); err != nil {
		return nil, err
	}
	_, err = m.registry.Apply(ctx, &registry.Update{GroupCount: m.connection.GetGroupCount()})
	return added, err
}
