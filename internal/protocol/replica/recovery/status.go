package recovery

import (
	"fmt"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Status describes a replica to operators.
type Status struct {
	// WaitingFor is empty if the node serves all keys.
	WaitingFor string
	// NeedsRestore is set if the node waits for `qcmesh restore` to begin or finish.
	NeedsRestore bool
	// IsCatchingUp is set if the node serves only the keys outside its missing set.
	IsCatchingUp bool
	Incarnation  quorum.Incarnation
	Boot         wire.BootID
	KnownStale   bool
	RestoreID    uint64
}

// GetStatus returns the replica's current status.
func (r *Recovery) GetStatus() Status {
	status := Status{Incarnation: r.incarnation, Boot: r.boot, KnownStale: r.membership.IsKnownStale(), RestoreID: r.membership.GetRestoreID()}
	switch {
	case r.log.GetSplitView() != nil:
		status.WaitingFor = "an operator, because of a " + r.log.GetSplitView().Error()
	case r.membership.IsRecovering():
		status.WaitingFor, status.NeedsRestore = r.describeRecovery()
	case r.IsRestoreUnsealed():
		status.WaitingFor, status.NeedsRestore = "`qcmesh restore` to finish sealing the group's committee epochs", true
	case !r.isFinished:
		status.IsCatchingUp = r.host.IsActive()
		status.WaitingFor, status.NeedsRestore = r.describeRecovery()
	}
	return status
}

// describeRecovery says what recovery waits for, and whether that is a restore.
func (r *Recovery) describeRecovery() (waitingFor string, needsRestore bool) {
	h, a := r.host, &r.attempt
	witnessGroup, answered, lacksWitnesses := a.witnesses.FindMissing()
	stale := r.getKnownStale() &^ a.reservations.GetRecovered()
	lacksRestoreOrder := r.restoreID == 0 && stale.Count() >= h.GetLayout().Majority()
	switch missing := a.reservations.GetMissing(); {
	case a.peers != nil:
		return "records from " + listOwners(h.GetLayout(), h.GetGroup(), a.peers.GetChoice().Peers&^a.peers.GetCopied()), false
	case missing != 0:
		return fmt.Sprintf("%d active owners (%d found) or an answer from every owner (none from %s)%s",
			h.GetLayout().RecoveryQuorum(), a.reservations.GetComplete().Count(), listOwners(h.GetLayout(), h.GetGroup(), missing),
			r.addressCheck.describeAddress(r.log.GetAddressBook())), false
	case a.reservations.GetResumed() != 0 && !lacksRestoreOrder: // any report that overtakes a reply adds its sender briefly
		return listOwners(h.GetLayout(), h.GetGroup(), a.reservations.GetResumed()) + " to recover, because their latest reports are ahead of them", false
	case lacksWitnesses:
		return fmt.Sprintf("answers from %d witnesses (none from %s)", h.GetLayout().Majority(), listOwners(h.GetLayout(), witnessGroup, ^answered)), false
	case !lacksRestoreOrder:
		return "the latest reports of its peers", false
	}
	return fmt.Sprintf("`qcmesh restore`: the disks of %s are known to be stale, so acknowledged records may be lost; "+
		"if those nodes' latest data directories still exist, start the nodes on them instead",
		listOwners(h.GetLayout(), h.GetGroup(), stale)), true
}

func listOwners(layout topology.Layout, group topology.GroupID, slots quorum.Slots) string {
	var names []string
	for slot := range layout.Replicas {
		if slots.Has(slot) {
			names = append(names, layout.Owner(group, slot).String())
		}
	}
	return strings.Join(names, ", ")
}
