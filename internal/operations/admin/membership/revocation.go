package membership

import (
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/confirmation"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
)

// RevokeNode revokes the keys of a node through the address book, so it does not
// need the registry group. Running it again only publishes the book again.
func (m *Manager) RevokeNode(ctx context.Context, id topology.NodeID, review confirmation.ReviewFunc) (warnings []string, err error) {
	if _, err := m.changeTopology(ctx, func(statuses []connection.StatusReply) ([]topology.NodeID, error) {
		if m.connection.GetAddress(id).Keys.AwaitsReplacement {
			return nil, nil
		}
		if err := review(ctx, m.describeNodeRevocation(statuses, id)); err != nil {
			return nil, err
		}
		return nil, m.mesh.RevokeNode(id)
	}); err != nil {
		return nil, err
	}
	statuses := m.connection.FetchStatuses(ctx, m.connection.ListNodes())
	for _, status := range statuses {
		if status.Err != nil && status.Node != id {
			warnings = append(warnings, fmt.Sprintf("%s does not answer; it rejects the key once it has caught up", status.Node))
		}
	}
	running := connection.ListAnswering(statuses)
	if len(running) == 0 {
		return nil, fmt.Errorf("no node has received the revocation of %s; run the command again once the mesh runs", id)
	}
	warnings = append(warnings, fmt.Sprintf("group %d lacks an owner, and cannot start after a power loss, until you run `qcmesh topology replace %s`",
		m.connection.GetLayout().Group(id), id))
	return warnings, m.publisher.WaitForAddressBook(ctx, running)
}

func (m *Manager) describeNodeRevocation(statuses []connection.StatusReply, id topology.NodeID) confirmation.Effect {
	group := m.connection.GetLayout().Group(id)
	remaining := slices.DeleteFunc(m.connection.ListOwners(group), func(owner topology.NodeID) bool {
		return owner == id || !connection.FindStatus(statuses, owner).Response.GetReady()
	})
	effect := confirmation.Effect{Summary: []string{fmt.Sprintf("The revocation stops %s, and leaves group %d with %d ready owners.", id, group, len(remaining))}}
	if connection.FindStatus(statuses, id).Response.GetReady() && len(remaining) == m.connection.GetLayout().Majority()-1 {
		effect.Damage = fmt.Sprintf("group %d loses its majority, and holds all its keys", group)
	}
	return effect
}

// RecordStoppedMachines saves the confirmation, so that no later restore asks again.
func (m *Manager) RecordStoppedMachines(ctx context.Context, confirmedStopped []topology.NodeID) error {
	if !slices.ContainsFunc(confirmedStopped, func(id topology.NodeID) bool { return m.connection.GetAddress(id).Keys.MayStillRun }) {
		return nil
	}
	_, err := m.changeTopology(ctx, func([]connection.StatusReply) ([]topology.NodeID, error) {
		return nil, m.mesh.ConfirmStopped(confirmedStopped)
	})
	return err
}
