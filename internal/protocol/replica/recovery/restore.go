package recovery

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// BeginRestore obeys the authority's order to recover from the surviving disks
// however stale they are. The order names the running processes, so it cannot
// be replayed after a later loss.
func (r *Recovery) BeginRestore(signed authority.Signed) error {
	var order registry.RestoreOrder
	if _, err := r.host.GetGenesis().Anchor.OpenCurrent(r.log.GetAuthorityChain(), signed, &order); err != nil {
		return err
	}
	if order.Group != r.host.GetGroup() || !slices.Contains(order.BootIDs, uint64(r.boot)) {
		return fmt.Errorf("restore order is for group %d and boot IDs %v, but this node has group %d and boot ID %d",
			order.Group, order.BootIDs, r.host.GetGroup(), r.boot)
	}
	r.membership.JoinGroupState(&wire.GroupState{RestoreID: order.ID})
	r.log.ObserveRestoreOrder(order.ID)
	if r.host.IsActive() && (r.incarnation < r.getIncarnationFloor() || r.membership.IsKnownStale()) {
		r.restartRecovery()
	}
	if r.membership.IsRecovering() {
		r.restoreID = max(r.restoreID, order.ID)
	}
	r.membership.Save()
	return nil
}

// getIncarnationFloor returns the group's latest restore ID as an incarnation.
//
// A rollback of a whole group also rolls back its incarnations, so a later backup
// can name higher ones than the running nodes have. Every incarnation after a
// restore exceeds the floor, and every earlier one is below it (see
// registry.MinRestoreIDStep). Such a backup is then an ordinary old disk.
func (r *Recovery) getIncarnationFloor() quorum.Incarnation {
	return quorum.Incarnation(max(r.membership.GetRestoreID(), r.host.GetRegistry().GetRestoreID(r.host.GetGroup())))
}

// IsRestoreUnsealed reports whether the registry log still lacks the seals of the latest restore order.
func (r *Recovery) IsRestoreUnsealed() bool {
	return r.membership.GetRestoreID() != 0 && r.host.GetRegistry().GetRestoreID(r.host.GetGroup()) < r.membership.GetRestoreID()
}
