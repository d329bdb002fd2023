package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// A change of the address book succeeds once a majority of the registry group has stored it, and starts by reading such a
// majority. The two intersect, so each change knows every successful one, whichever copy of the admin directory made it.
// The nodes must run, but need not be ready.

// errUncommitted marks a change that is in the admin directory, and possibly at some nodes, but that a later rotation can miss.
var errUncommitted = errors.New("no majority of group 0 has stored the change")

// WaitForQuorum repeats fetch until its statuses include a majority of the registry group. With WithoutQuorum it calls fetch once.
func (a *Manager) WaitForQuorum(ctx context.Context, fetch func(context.Context) ([]meshclient.StatusReply, error)) (statuses []meshclient.StatusReply, err error) {
	timeoutErr := a.WaitUntil(ctx, func() error {
		if statuses, err = fetch(ctx); err == nil && !a.WithoutQuorum && !a.HasMajority(meshclient.ListAnswering(statuses), topology.RegistryGroup) {
			return fmt.Errorf("%d nodes of group 0 answer, and %d are required to learn every revocation; start them, although they need not become ready, or pass --without-quorum",
				a.CountOwners(meshclient.ListAnswering(statuses), topology.RegistryGroup), a.Layout.Majority())
		}
		return nil
	})
	a.Mesh.Reports.ClockLag = a.MeasureClockLag(statuses, time.Now())
	a.Mesh.Reports.NodeClocks = a.MeasureNodeClocks(statuses, a.Mesh.Reports.ClockLag)
	return statuses, cmp.Or(err, timeoutErr)
}

// commitAddressBook publishes the admin directory's address book, and returns the nodes that have stored it. It counts only
// those that answered in statuses with a key that the book leaves valid. Without a majority, the error wraps errUncommitted.
func (a *Manager) commitAddressBook(ctx context.Context, statuses []meshclient.StatusReply) (holders []topology.NodeID, err error) {
	eligible := slices.DeleteFunc(meshclient.ListAnswering(statuses), func(node topology.NodeID) bool {
		return a.Addresses.Find(node).Keys.IsRevoked(topology.KeyGeneration(meshclient.FindStatus(statuses, node).Response.KeyGeneration))
	})
	_ = a.WaitUntil(ctx, func() error { // holders has the result.
		var stored []topology.NodeID
		stored, err = a.PublishAddressBook(ctx)
		holders = slices.DeleteFunc(slices.Clone(eligible), func(node topology.NodeID) bool {
			return !slices.Contains(stored, node) && !slices.Contains(holders, node)
		})
		if err == nil && !a.HasMajority(holders, topology.RegistryGroup) && a.HasMajority(eligible, topology.RegistryGroup) {
			return errUncommitted
		}
		return nil
	})
	if a.Mesh.HasOutdatedNodeDirectories && (len(holders) > 0 || a.WithoutQuorum) {
		if err := a.Mesh.UpdateNodeDirectories(); err != nil {
			a.ReportProgress("warning: a node's directory lacks address book version %d until that node gets it from a peer: %v", a.Addresses.Version, err)
		}
	}
	if err == nil && !a.HasMajority(holders, topology.RegistryGroup) {
		err = fmt.Errorf("%w: %d of its nodes have address book version %d, and %d are required, so the earlier addresses and keys may stay in force; "+
			"keep this admin directory, and run `qcmesh topology activate` once they run",
			errUncommitted, a.CountOwners(holders, topology.RegistryGroup), a.Addresses.Version, a.Layout.Majority())
	}
	return holders, err
}
