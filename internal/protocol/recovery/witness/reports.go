package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Reports has the reports that this process knows. None is stored, so no backup or rehearsal brings any.
type Reports struct {
	host *host.Host
	// received has the highest report that each node has sent to this process, or to a peer that has passed it on. Only these are given in answers.
	received map[topology.NodeID]wire.Progress
	// receiptTimes has the arrival of those that came from their own nodes.
	receiptTimes map[topology.NodeID]time.Time
	// known has, by slot and ascending, the highest report of each recent incarnation in this group, from any witness.
	known [topology.MaxReplicas][]wire.Progress
}

// NewReports returns an empty set.
func NewReports(h *host.Host) *Reports {
	return &Reports{host: h, received: make(map[topology.NodeID]wire.Progress), receiptTimes: make(map[topology.NodeID]time.Time)}
}

// AddReceived keeps m, unless it was reordered or its sender has forgotten the kept report.
func (r *Reports) AddReceived(sender topology.NodeID, m *wire.Report) (isKept bool) {
	if kept := r.received[sender]; getProgress(m).IsBefore(kept) || kept.IsLostBy(m.Incarnation, m.Base) {
		return false
	}
	r.received[sender], r.receiptTimes[sender] = getProgress(m), r.host.Now
	return true
}

func getProgress(m *wire.Report) wire.Progress {
	return wire.Progress{Incarnation: m.Incarnation, Position: m.End.Position}
}

// AddInherited keeps the observations of a peer, so that reports outlast the restart of any witnesses but all.
func (r *Reports) AddInherited(observations []wire.Observation) {
	for _, observation := range observations {
		if observation.Node != r.host.ID && r.received[observation.Node].IsBefore(observation.Progress) {
			r.received[observation.Node] = observation.Progress
			delete(r.receiptTimes, observation.Node)
		}
	}
}

// ShareObservations sends a recovering peer the reports of other groups.
func (r *Reports) ShareObservations(peer host.Peer) {
	h := r.host
	observations := slices.DeleteFunc(r.ListObservations(), func(o wire.Observation) bool { return h.Layout.Group(o.Node) == h.Group })
	if len(observations) > 0 {
		h.Send(peer, &wire.WitnessReply{Observations: observations})
	}
}

// AddStored takes an observation that an earlier release has stored as a report that this process has received.
func (r *Reports) AddStored(observation wire.Observation) {
	r.received[observation.Node] = observation.Progress
}

// HasReceived reports whether sender has sent a report to this process.
func (r *Reports) HasReceived(sender topology.NodeID) bool {
	_, hasReport := r.received[sender]
	return hasReport
}

// GetAgeMillis returns the wire.WitnessReply.ReportAgeMillis for sender.
func (r *Reports) GetAgeMillis(sender topology.NodeID) uint64 {
	receiptTime, isKnown := r.receiptTimes[sender]
	if !isKnown {
		return 0
	}
	return uint64(max(r.host.Now.Sub(receiptTime).Milliseconds(), 1))
}

// ListObservations returns the highest report that each node has sent to this process, in the order of the nodes.
func (r *Reports) ListObservations() (observations []wire.Observation) {
	for _, node := range slices.Sorted(maps.Keys(r.received)) {
		observations = append(observations, wire.Observation{Node: node, Progress: r.received[node]})
	}
	return observations
}

// ListGroupObservations is ListObservations for the owners of group.
func (r *Reports) ListGroupObservations(group topology.GroupID) (observations []wire.Observation) {
	for slot := range r.host.Layout.Replicas {
		node := r.host.Layout.Owner(group, slot)
		if progress, hasReport := r.received[node]; hasReport {
			observations = append(observations, wire.Observation{Node: node, Progress: progress})
		}
	}
	return observations
}

// AddPeerReport is AddKnown for a report that the peer at slot has sent to this process.
func (r *Reports) AddPeerReport(slot int, m *wire.Report) {
	r.AddKnown(slot, getProgress(m))
	if m.Incarnation < r.GetLatest(slot).Incarnation {
		// The later incarnation may lack this report. It should recover now, and not once this node needs it for a recovery.
		r.ForwardKnown(bitset.Only(slot))
	}
}

// AddObservations is AddKnown for those of a witness's observations that are about this group.
func (r *Reports) AddObservations(observations []wire.Observation) {
	for _, observation := range observations {
		if layout := r.host.Layout; layout.Group(observation.Node) == r.host.Group {
			r.AddKnown(layout.Slot(observation.Node), observation.Progress)
		}
	}
}

// AddKnown adds a report of the owner at slot.
func (r *Reports) AddKnown(slot int, report wire.Progress) {
	known := r.known[slot]
	index, isFound := slices.BinarySearchFunc(known, report, func(a, b wire.Progress) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	if isFound {
		known[index] = known[index].Join(report)
		return
	}
	known = slices.Insert(known, index, report)
	r.known[slot] = known[max(0, len(known)-maxKnownReportCount):]
}

// ListKnown returns the reports of the owner at slot, by ascending incarnation. The caller must not change them.
func (r *Reports) ListKnown(slot int) []wire.Progress { return r.known[slot] }

// GetLatest returns the highest report of the owner at slot, or the zero value.
func (r *Reports) GetLatest(slot int) wire.Progress {
	if known := r.known[slot]; len(known) > 0 {
		return known[len(known)-1]
	}
	return wire.Progress{}
}

// HasLostReport reports whether an earlier incarnation of the owner at slot got further than history.
func (r *Reports) HasLostReport(slot int, incarnation quorum.Incarnation, history wire.DiskHistory) bool {
	return slices.ContainsFunc(r.known[slot], func(report wire.Progress) bool { return report.Incarnation < incarnation && history.Lacks(report) })
}

// ForwardKnown shows each of peers its own reports, which its witnesses may be unable to do.
func (r *Reports) ForwardKnown(peers quorum.Slots) {
	h := r.host
	for slot := range peers.All() {
		peer, reply := h.GetOwner(h.Group, slot), new(wire.WitnessReply)
		for _, progress := range r.known[slot] {
			reply.Observations = append(reply.Observations, wire.Observation{Node: peer.Node, Progress: progress})
		}
		h.Send(peer, reply)
	}
}
