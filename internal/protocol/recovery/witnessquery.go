package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// witnessState has the reports that this process knows. None is stored, so no backup or rehearsal brings any.
type witnessState struct {
	// received has the highest report that each node has sent to this process. Only these are given in answers.
	received map[topology.NodeID]wire.Progress
	// known has, by slot and ascending, the highest report of each recent incarnation in this group, from any witness.
	known [topology.MaxReplicas][]wire.Progress
}

func (w *witnessState) addKnownReport(slot int, report wire.Progress) {
	known := w.known[slot]
	index, isFound := slices.BinarySearchFunc(known, report, func(a, b wire.Progress) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	if isFound {
		known[index] = known[index].Join(report)
		return
	}
	known = slices.Insert(known, index, report)
	w.known[slot] = known[max(0, len(known)-maxKnownReportCount):]
}

func (w *witnessState) getLatestReport(slot int) wire.Progress {
	if known := w.known[slot]; len(known) > 0 {
		return known[len(known)-1]
	}
	return wire.Progress{}
}

// hasLostReport reports whether an earlier incarnation of the owner at slot got further than history.
func (w *witnessState) hasLostReport(slot int, incarnation quorum.Incarnation, history wire.DiskHistory) bool {
	return slices.ContainsFunc(w.known[slot], func(report wire.Progress) bool { return report.Incarnation < incarnation && history.Lacks(report) })
}

// ListObservations returns the highest report that each node has sent to this process, in the order of the nodes.
func (r *Recovery) ListObservations() (observations []wire.Observation) {
	for _, node := range slices.Sorted(maps.Keys(r.witness.received)) {
		observations = append(observations, wire.Observation{Node: node, Progress: r.witness.received[node]})
	}
	return observations
}

// witnessAnswers has the owners of one group that have answered a recovery.
type witnessAnswers struct {
	all quorum.Slots
	// intact are those that are active, or trusted on a disk that has been active. unused are those with new disks.
	intact, unused quorum.Slots
}

// listAskedGroups returns the other groups that may have this group's reports, or that a first start must ask.
func (r *Recovery) listAskedGroups() []topology.GroupID {
	h := r.host
	witnessGroup, _ := r.getWitnessGroup()
	groups := []topology.GroupID{witnessGroup}
	if spare, exists := r.getSpareWitnessGroup(); exists {
		groups = append(groups, spare)
	}
	// The log may be older than the next group's activation.
	if next := r.findNextGroup(); r.log.Members.GetAddressBook().Has(h.Layout.Owner(next, 0)) {
		groups = append(groups, next)
	}
	if r.getTrust() == quorum.New && !r.hasHistory() {
		groups = append(groups, r.listFirstStartGroups()...)
	}
	slices.Sort(groups)
	// In a mesh of one group, the peers are the witnesses.
	return slices.Compact(groups)
}

// getUnansweredWitnesses returns the owners of group whose answers the recovery lacks.
func (r *Recovery) getUnansweredWitnesses(group topology.GroupID) quorum.Slots {
	owners := bitset.Only(r.host.Layout.Replicas) - 1
	if group == r.host.Group {
		owners = r.getOtherOwners()
	}
	return owners &^ r.run.witnesses[group].all
}

func (r *Recovery) hasAllWitnessAnswers() bool {
	return !slices.ContainsFunc(r.listAskedGroups(), func(group topology.GroupID) bool { return r.getUnansweredWitnesses(group) != 0 })
}

func (r *Recovery) queryWitnesses() {
	for _, group := range r.listAskedGroups() {
		asked := r.getUnansweredWitnesses(group)
		if missing, isMissing := r.findMissingFirstStartGroup(); isMissing && missing == group && r.getTrust() == quorum.New {
			asked = ^r.run.witnesses[group].intact // Another disk may have become active.
		}
		r.host.Broadcast(group, ^asked, &wire.WitnessQuery{ID: r.run.queryID})
	}
}

func (r *Recovery) handleWitnessQuery(from host.Peer, m *wire.WitnessQuery) {
	if !m.Active {
		from = getAddressedPeer(from)
	}
	r.sendObservations(from, m.ID)
}

// sendObservations returns the reports of a node's group to that node.
func (r *Recovery) sendObservations(to host.Peer, id wire.RequestID) {
	h, group := r.host, r.host.Layout.Group(to.Node)
	reply := &wire.WitnessReply{ID: id, HasHistory: r.hasLoggedHistory(group), IsNew: r.isDiskNew() && !r.state.KnownStale}
	reply.MayLackHistory = r.isDiskNew() || !h.Active && r.getTrust() != quorum.Trusted
	if group == h.Group {
		reply.Fenced = h.Vector[h.Layout.Slot(to.Node)]
	}
	for slot := range h.Layout.Replicas {
		node := h.Layout.Owner(group, slot)
		if progress, hasReport := r.witness.received[node]; hasReport {
			reply.Observations = append(reply.Observations, wire.Observation{Node: node, Progress: progress})
		}
	}
	h.Send(to, reply)
}

// forwardReports shows each of peers its own reports, which its witnesses may be unable to do.
func (r *Recovery) forwardReports(peers quorum.Slots) {
	h := r.host
	for slot := range peers.All() {
		peer, reply := h.GetOwner(h.Group, slot), new(wire.WitnessReply)
		for _, progress := range r.witness.known[slot] {
			reply.Observations = append(reply.Observations, wire.Observation{Node: peer.Node, Progress: progress})
		}
		h.Send(peer, reply)
	}
}

func (r *Recovery) handleWitnessReply(from host.Peer, m *wire.WitnessReply) {
	h, a := r.host, &r.run
	for _, observation := range m.Observations {
		if h.Layout.Group(observation.Node) == h.Group {
			r.witness.addKnownReport(h.Layout.Slot(observation.Node), observation.Progress)
		}
	}
	r.checkReports()
	if h.Active {
		r.checkObservedProgress(from, m)
	} else if m.ID == a.queryID {
		group, slot := h.Layout.Group(from.Node), bitset.Only(h.Layout.Slot(from.Node))
		answers := a.witnesses[group]
		if answers.all |= slot; !m.MayLackHistory {
			answers.intact |= slot
		} else if m.IsNew {
			answers.unused |= slot
		}
		a.witnesses[group], a.hasHistory = answers, a.hasHistory || m.HasHistory
	}
}
