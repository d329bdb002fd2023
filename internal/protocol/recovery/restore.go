package recovery

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// BeginRestore obeys the authority's order to recover from the surviving disks
// however stale they are. The order names the running processes, so it cannot
// be replayed after a later loss.
func (r *Recovery) BeginRestore(signed authority.Signed) error {
	var order registry.RestoreOrder
	if _, err := r.host.Genesis.Anchor.OpenCurrent(r.log.Members.GetAuthorityChain(), signed, &order); err != nil {
		return err
	}
	if order.Group != r.host.Group || !slices.Contains(order.BootIDs, uint64(r.records.GetBoot())) {
		return fmt.Errorf("restore order is for group %d and boot IDs %v, but this node has group %d and boot ID %d",
			order.Group, order.BootIDs, r.host.Group, r.records.GetBoot())
	}
	if err := registry.CheckRestoreValue("the order's ID or minimum incarnation", max(order.ID, order.MinIncarnation), r.host.Now); err != nil {
		return err
	}
	if logged := r.host.Registry.Groups.GetRestoreID(order.Group); order.ID <= logged {
		// The logged restore would count as this one's seal.
		return fmt.Errorf("restore order has ID %d, expected one above the logged restore %d", order.ID, logged)
	}
	r.disk.addRestoreOrder(&order)
	r.log.ObserveRestoreOrder(order.ID)
	if r.host.Active && r.incarnation.number < max(r.disk.getIncarnationFloor(), quorum.Incarnation(order.MinIncarnation)) {
		r.restartRecovery()
	}
	r.disk.permitStaleDisks(order.ID)
	return nil
}

func (d *ownDisk) addRestoreOrder(order *registry.RestoreOrder) {
	d.state.RestoreID, d.state.OrderID = max(d.state.RestoreID, order.ID), max(d.state.OrderID, order.ID)
	d.state.FirstStartID = registry.ReservedFirstStartID
	d.raiseReservation(d.host.Slot, quorum.Incarnation(order.MinIncarnation))
}

// permitStaleDisks applies an added order to the running recovery, if any, and stores it.
func (d *ownDisk) permitStaleDisks(orderID uint64) {
	if d.state.Recovering {
		d.restoreID = max(d.restoreID, orderID)
	}
	d.saveState()
}

// HasRestoreOrder reports whether an order permits the running recovery to use stale disks.
func (d *ownDisk) HasRestoreOrder() bool { return d.restoreID != 0 }

func (d *ownDisk) isRestoring() bool { return d.HasRestoreOrder() || d.host.IsRestorePending() }

// getIncarnationFloor returns the group's latest restore ID as an incarnation.
//
// A rollback of a whole group also rolls back its incarnations, so a later backup
// can name higher ones than the running nodes have. Every incarnation after a
// restore exceeds the floor and the order's MinIncarnation, and every earlier one is below
// one of them (see registry.MinRestoreIDStep). Such a backup is then an ordinary old disk.
func (d *ownDisk) getIncarnationFloor() quorum.Incarnation {
	return quorum.Incarnation(max(d.state.RestoreID, d.host.Registry.Groups.GetRestoreID(d.host.Group)))
}

func (d *ownDisk) buildLogHead(receiver topology.GroupID) wire.LogHead {
	return wire.LogHead{Checkpoint: d.host.Registry.Checkpoint(), RestoreID: d.host.Registry.Groups.GetRestoreID(receiver)}
}

// isAbandoned reports whether a log has forked from this node's before the group's last restore. Its disk may have
// fences of incarnations that the restore did not know and does not exceed, which would mark every intact disk as stale.
// The reply then counts as lost, until its sender has set that disk aside. A recovering node treats a log with a
// later restore in the same way until it has that log, because the restore may be a rehearsed one. So does an active node, if that disk is known stale.
func (d *ownDisk) isAbandoned(head wire.LogHead, isKnownStale bool) bool {
	state, size := d.host.Registry, head.Checkpoint.Size
	restoreID := state.Groups.GetRestoreID(d.host.Group)
	isPrefix := size <= state.Size() && state.CheckpointAt(size) == head.Checkpoint
	return !isPrefix && (head.RestoreID < restoreID || head.RestoreID > restoreID && (isKnownStale || !d.host.Active))
}

// hasMissedRestore reports whether the log has a restore that came after the disk's last active incarnation, and whose order did not
// name the disk. Another disk then took the node's place, and its fences may all be on owners that are down.
func (d *ownDisk) hasMissedRestore() bool {
	s, logged := &d.state, d.host.Registry.Groups.GetRestoreID(d.host.Group)
	return logged > s.OrderID && uint64(s.Progress.Incarnation) < logged
}
