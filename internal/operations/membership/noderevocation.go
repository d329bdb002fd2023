package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// RevokeNode revokes the keys of a node through the address book, so the registry group need not be ready. It succeeds only once
// a majority of that group has stored the book. Running it again only updates the local directories and publishes the book again.
func (a *Manager) RevokeNode(ctx context.Context, id topology.NodeID, confirm ConfirmFunc) (warnings []string, err error) {
	statuses, err := a.FetchStatusesForChange(ctx, confirm)
	if err != nil {
		return nil, err
	}
	var clientErr error // It must not keep the revocation from the nodes.
	// Nodes can report a later key than the revoked ones, from another copy of the admin directory.
	if keys := a.Addresses.Find(id).Keys; keys.AwaitsReplacement && a.Mesh.Reports.ReportedGenerations[id] <= keys.MinGeneration {
		clientErr, a.Mesh.HasOutdatedNodeDirectories = a.Mesh.UpdateClientDirectory(), true
	} else if err := a.confirmNodeRevocation(ctx, statuses, id, confirm); err != nil {
		return nil, err
	} else {
		a.DeleteUnpublishedRemovalTimes(statuses, []topology.NodeID{id})
		if err := a.Mesh.RevokeNode(id); err != nil {
			return nil, err
		}
	}
	a.UseOwnAddressBook()
	holders, err := a.commitAddressBook(ctx, statuses)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the revocation of %s is not confirmed: %w", id, err), clientErr)
	}
	for _, node := range a.ListNodes() {
		if !slices.Contains(holders, node) && !a.Addresses.Find(node).Keys.AwaitsReplacement {
			warnings = append(warnings, fmt.Sprintf("%s does not answer; it rejects the key once it has caught up", node))
		}
	}
	group := a.GetGroup(id)
	if !a.HasMajority(holders, group) {
		warnings = append(warnings, fmt.Sprintf("the revocation is incomplete: %d nodes of group %d have it, so the others may still form a majority with the key; "+
			"run this command again once %d answer", a.CountOwners(holders, group), group, a.Layout.Majority()))
	}
	warnings = append(warnings, fmt.Sprintf("group %d lacks an owner, and so tolerates one failure fewer, until you run `qcmesh topology replace %s`", group, id))
	return warnings, clientErr
}

// DeleteUnpublishedRemovalTimes deletes the time of each removal among ids that only the admin directory has: its key has cast real votes since.
// A majority of the registry group would know of a confirmed one, and the node's own group of one that has taken effect.
// It returns those nodes, and the caller must give them new key generations.
func (a *Manager) DeleteUnpublishedRemovalTimes(statuses []meshclient.StatusReply, ids []topology.NodeID) (unpublished []topology.NodeID) {
	answering, reported := meshclient.ListAnswering(statuses), a.JoinReportedGenerations(statuses)
	if len(answering) == 0 || a.Mesh.IsReadOnly {
		return nil
	}
	for _, id := range ids {
		withNode := append(slices.Clip(answering), id)
		if reported[id] >= a.Mesh.AddressBook.GetKeys(id).MinGeneration || !a.HasMajority(withNode, topology.RegistryGroup) || !a.HasMajority(withNode, a.GetGroup(id)) {
			continue
		}
		unpublished = append(unpublished, id)
		a.warnAboutRemovalTime(id, a.Mesh.DeleteRemovalTime(id))
	}
	return unpublished
}

// warnAboutRemovalTime reports err, if it is not nil. A failure to date a removal must not keep it from the nodes.
func (a *Manager) warnAboutRemovalTime(id topology.NodeID, err error) {
	if err != nil {
		a.ReportProgress("warning: the removal of %s may keep the time of an interrupted command, which makes its later receipts invalid: %v", id, err)
	}
}

// ListRevokedNodes returns the nodes that have no valid key in the admin directory's address book.
func (a *Manager) ListRevokedNodes() []topology.NodeID {
	return slices.DeleteFunc(a.ListNodes(), func(id topology.NodeID) bool { return !a.Mesh.AddressBook.GetKeys(id).AwaitsReplacement })
}

// repeatUnpublishedRevocations dates each revocation anew that only the admin directory has.
func (a *Manager) repeatUnpublishedRevocations(statuses []meshclient.StatusReply) {
	for _, id := range a.DeleteUnpublishedRemovalTimes(statuses, a.ListRevokedNodes()) {
		a.warnAboutRemovalTime(id, a.Mesh.RevokeNode(id))
		a.UseOwnAddressBook()
	}
}

// WaitForAddressBook waits until nodes have this administrator's address book.
func (a *Manager) WaitForAddressBook(ctx context.Context, nodes []topology.NodeID) error {
	return a.WaitForNodes(ctx, nodes, func(status *qcmeshv1.GetStatusResponse) error {
		if expected := a.Mesh.AddressBook.Version; status.AddressBookVersion < expected {
			return fmt.Errorf("the address book has version %d, expected %d", status.AddressBookVersion, expected)
		}
		return nil
	})
}

// CheckReplacedMachines fails if old machines could still form a majority of one
// of groups. They would not learn of the restore, and would go on accepting
// certificates in the epochs that it seals. That a machine does not answer the
// administrator does not show that it is off.
func (a *Manager) CheckReplacedMachines(groups []topology.GroupID, confirmedStopped []topology.NodeID) error {
	var names []string
	for _, group := range groups {
		unconfirmed := slices.DeleteFunc(a.ListOwners(group), func(id topology.NodeID) bool {
			return !a.Addresses.Find(id).Keys.MayStillRun || slices.Contains(confirmedStopped, id)
		})
		// A machine from before a growth still counts the initial owners.
		if len(unconfirmed) >= (topology.Layout{Replicas: a.Mesh.Genesis.Replicas}).Majority() {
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

// RecordStoppedMachines saves the confirmation, so that no later restore asks again.
func (a *Manager) RecordStoppedMachines(ctx context.Context, confirmedStopped []topology.NodeID) error {
	if !slices.ContainsFunc(confirmedStopped, func(id topology.NodeID) bool { return a.Addresses.Find(id).Keys.MayStillRun }) {
		return nil
	}
	_, err := a.changeTopology(ctx, rejectDamage, func([]meshclient.StatusReply) ([]topology.NodeID, error) {
		return nil, a.Mesh.ConfirmStopped(confirmedStopped)
	})
	return err
}
