package replica

import (
	"fmt"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Status describes a replica to operators.
type Status struct {
	// WaitingFor is empty if the node is serving.
	WaitingFor string
	// NeedsRestore is set if the node waits for `qcmesh restore` to begin or finish.
	NeedsRestore bool
	// NeedsResume is set if a registry.ResumeStatement for the owners that run would end the recovery.
	NeedsResume bool
	// Trust is quorum.Trusted in an active node.
	Trust       quorum.Trust
	Incarnation quorum.Incarnation
	Boot        wire.BootID
	KnownStale  bool
	RestoreID   uint64
}

// GetStatus returns the replica's current status.
func (r *Replica) GetStatus() Status {
	status := Status{Incarnation: r.recovery.incarnation, Boot: r.boot, KnownStale: r.isDiskStale(), RestoreID: r.state.RestoreID}
	switch {
	case r.log.GetSplitView() != nil:
		status.WaitingFor = "an operator, because of a " + r.log.GetSplitView().Error()
	case r.state.Recovering:
		status.WaitingFor, status.NeedsRestore = r.describeRecovery()
	case r.isRestoreUnsealed():
		status.WaitingFor, status.NeedsRestore = "`qcmesh restore` to finish sealing the group's committee epochs", true
	}
	return status
}

// describeRecovery says what recovery waits for, and whether that is a restore.
func (r *Replica) describeRecovery() (waitingFor string, needsRestore bool) {
	h, a := r.host, &r.recovery
	witnessGroup, answered, lacksWitnesses := r.findMissingWitnesses()
	switch missing := r.getOtherOwners() &^ a.tally.GetValid(); {
	case r.hasLostHistory():
		return "`qcmesh restore`: a majority of the disks was stale when the group started, so acknowledged records may be lost", true
	case r.anchor.lacksPath:
		return "an operator: other nodes or the replaced machine use the anchorPath setting, so add it to this node's config.json, or remove isAnchorPathUnknown there, and restart the node", false
	case a.isFencing:
		return "records from " + r.listOwners(h.Group, a.peers&^r.getCopied()), false
	case missing&^(a.abandonedStale|a.behindRestore) == 0 && (missing != 0 || lacksWitnesses && a.hasAbandonedWitness) && r.needsRestore():
		return "`qcmesh restore`: a majority of the disks is known to be stale, and some nodes lack the registry log of a stale disk", true
	case missing != 0:
		return fmt.Sprintf("%d active owners (%d found) or an answer from every owner (none from %s)%s",
			h.Layout.RecoveryQuorum(), r.getActiveReservations().Count(), r.listOwners(h.Group, missing), r.describeAddress()), false
	case r.getResumedPeers() != 0 && !r.isStaleMajorityConfirmed():
		return r.listOwners(h.Group, r.getResumedPeers()) + " to recover, because their latest reports are ahead of them", false
	case lacksWitnesses:
		return fmt.Sprintf("answers from %d witnesses whose disks are not stale or new, or from all (none from %s)",
			h.Layout.Majority(), r.listOwners(witnessGroup, ^answered.all)), false
	case r.log.HasUnconfirmedTail() && !r.lacksRestoreOrder():
		remedy := "empty this node's data directory"
		// With a stale majority either remedy needs a restore, and this one keeps the records.
		if (r.getKnownStale() | bitset.Only(h.Slot)).Count() >= h.Layout.Majority() {
			remedy = "run `qcmesh restore --group 0`"
			if h.Group != topology.RegistryGroup { // Only a restore that includes the registry group approves a log.
				remedy = "run `qcmesh restore --all`"
			}
		}
		return fmt.Sprintf("more nodes with a registry log of %d entries: an earlier release wrote the last ones, and a restore may have abandoned them; "+
			"if all nodes run and most have fewer, %s", h.Registry.Size(), remedy), false
	case !r.isStaleMajorityConfirmed():
		return "the latest reports of its peers", false
	}
	return fmt.Sprintf("`qcmesh restore`: the disks of %s are known to be stale, so acknowledged records may be lost; "+
		"if those nodes' latest data directories still exist, start the nodes on them instead",
		r.listOwners(h.Group, r.getKnownStale())), true
}

func (r *Replica) listOwners(group topology.GroupID, slots quorum.Slots) string {
	var names []string
	for slot := range r.host.Layout.Replicas {
		if slots.Has(slot) {
			names = append(names, r.host.Layout.Owner(group, slot).String())
		}
	}
	return strings.Join(names, ", ")
}
