package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// revokeNode revokes the keys of a node through the address book, so it does not
// need the registry group. Running it again only updates the client directory and publishes the book again.
func (a *Admin) revokeNode(ctx context.Context, id topology.NodeID, confirm ConfirmFunc) (warnings []string, err error) {
	var clientErr error // It must not keep the revocation from the nodes.
	if _, err := a.changeTopology(ctx, func(statuses []statusReply) ([]topology.NodeID, error) {
		if a.addresses[id].Keys.AwaitsReplacement {
			clientErr = a.mesh.UpdateClientDirectory()
			return nil, nil
		}
		if err := a.confirmNodeRevocation(ctx, statuses, id, confirm); err != nil {
			return nil, err
		}
		return nil, a.mesh.RevokeNode(id)
	}); err != nil {
		return nil, err
	}
	statuses := a.fetchStatuses(ctx, a.listNodes())
	for _, status := range statuses {
		if status.err != nil && status.node != id {
			warnings = append(warnings, fmt.Sprintf("%s does not answer; it rejects the key once it has caught up", status.node))
		}
	}
	running := listAnswering(statuses)
	if len(running) == 0 {
		return nil, fmt.Errorf("no node has received the revocation of %s; run the command again once the mesh runs", id)
	}
	warnings = append(warnings, fmt.Sprintf("group %d lacks an owner, and cannot start after a power loss, until you run `qcmesh topology replace %s`",
		a.layout.Group(id), id))
	return warnings, errors.Join(a.waitForAddressBook(ctx, running), clientErr)
}

func listAnswering(statuses []statusReply) []topology.NodeID {
	var nodes []topology.NodeID
	for _, status := range statuses {
		if status.err == nil {
			nodes = append(nodes, status.node)
		}
	}
	return nodes
}

// waitForAddressBook waits until nodes have this administrator's address book.
func (a *Admin) waitForAddressBook(ctx context.Context, nodes []topology.NodeID) error {
	return a.waitForNodes(ctx, nodes, func(status *qcmeshv1.GetStatusResponse) error {
		if expected := a.mesh.AddressBook.Version; status.AddressBookVersion < expected {
			return fmt.Errorf("the address book has version %d, expected %d", status.AddressBookVersion, expected)
		}
		return nil
	})
}

// checkReplacedMachines fails if old machines could still form a majority of one
// of groups. They would not learn of the restore, and would go on accepting
// certificates in the epochs that it seals. That a machine does not answer the
// administrator does not show that it is off.
func (a *Admin) checkReplacedMachines(groups []topology.GroupID, confirmedStopped []topology.NodeID) error {
	var names []string
	for _, group := range groups {
		unconfirmed := slices.DeleteFunc(a.listOwners(group), func(id topology.NodeID) bool {
			return !a.addresses[id].Keys.MayStillRun || slices.Contains(confirmedStopped, id)
		})
		if len(unconfirmed) >= a.layout.Majority() {
			for _, id := range unconfirmed {
				names = append(names, id.String())
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("the old machines of the replaced nodes %s may still run, and together could accept certificates in the sealed epochs; "+
		"switch them off, and pass --confirm-stopped %s", strings.Join(names, ", "), strings.Join(names, ","))
}

// recordStoppedMachines saves the confirmation, so that no later restore asks again.
func (a *Admin) recordStoppedMachines(ctx context.Context, confirmedStopped []topology.NodeID) error {
	if !slices.ContainsFunc(confirmedStopped, func(id topology.NodeID) bool { return a.addresses[id].Keys.MayStillRun }) {
		return nil
	}
	_, err := a.changeTopology(ctx, func([]statusReply) ([]topology.NodeID, error) { return nil, a.mesh.ConfirmStopped(confirmedStopped) })
	return err
}
