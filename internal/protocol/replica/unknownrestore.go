package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// isRestoreStep reports whether incarnation is so far above known that a restore order lies between them.
// Until the restore's seal is logged, nothing else shows that order to the other nodes.
func isRestoreStep(incarnation, known quorum.Incarnation) bool {
	return incarnation > known && incarnation-known >= registry.MinRestoreIDStep/2
}

// hasUnknownRestore reports whether a known-stale disk's observations or fences show a restore of this group that neither
// this node nor the sender's anchor knows. It may be a rehearsed one, so the reply counts as lost, as in isAbandoned.
// This node's own restore order exceeds every disk's incarnations.
func (r *Replica) hasUnknownRestore(head wire.LogHead, observations []wire.Observation, fenced quorum.Vector) bool {
	h, s := r.host, &r.state
	for _, observation := range observations {
		if slot := h.Layout.Slot(observation.Node); h.Layout.Group(observation.Node) == h.Group {
			fenced[slot] = max(fenced[slot], observation.Progress.Incarnation)
		}
	}
	for slot := range h.Layout.Replicas {
		known := max(s.Reserved[slot], s.Fenced[slot], r.getObserved(h.Layout.Owner(h.Group, slot)).Incarnation, r.getIncarnationFloor())
		if isRestoreStep(fenced[slot], max(known, head.Anchored)) {
			return r.recovery.restoreID == 0
		}
	}
	return false
}

// isUnconfirmedObservation reports whether observation, from a known-stale disk, shows a restore of another group that neither
// known nor the registry log does. A real report went to a majority, so outside a restore an intact disk of the peer set has it too.
func (r *Replica) isUnconfirmedObservation(observation wire.Observation, known wire.Progress) bool {
	h, group := r.host, r.host.Layout.Group(observation.Node)
	return group != h.Group && r.recovery.restoreID == 0 && !r.isRestoreUnsealed() &&
		isRestoreStep(observation.Progress.Incarnation, max(known.Incarnation, quorum.Incarnation(h.Registry.GetRestoreID(group))))
}

// discardUnconfirmedObservations ends the recovery of a known-stale disk, whose replies count from then on.
// recoverHistory must have removed the reports that no peer knows.
func (r *Replica) discardUnconfirmedObservations() {
	for _, observation := range slices.Clone(r.state.Observations) {
		confirmed := wire.Observation{Node: observation.Node}
		for _, report := range r.history.Reports {
			if report.Node == confirmed.Node && confirmed.Progress.IsBefore(report.Progress) {
				confirmed = report
			}
		}
		if r.isUnconfirmedObservation(observation, confirmed.Progress) {
			index := r.findObservation(observation.Node)
			if r.state.Observations = slices.Delete(r.state.Observations, index, index+1); confirmed.Progress.Incarnation != 0 {
				r.joinObservations(confirmed)
			}
		}
	}
}
