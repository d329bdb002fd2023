package witness

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// ResumeDetector finds out that this process was resumed from a memory snapshot. Such
// a process runs no recovery, so it would vote without what it acknowledged after the
// snapshot. Two things outlast a snapshot: a journal on storage that was not reverted, and the
// reports that other nodes have received. The node would look at both too late, so it
// recovers after anything that a resumption may look like.
type ResumeDetector struct {
	groups   Groups
	reports  *Reports
	reporter *Reporter
	// reconnection asks the witnesses after a peer has reconnected.
	reconnection         openQuery
	reconnectionDeadline time.Time
	// successor is an incarnation of this node, above its own, that was reported.
	// successorQuery counts the peers that have not fenced this node's incarnation.
	successor      quorum.Incarnation
	successorQuery openQuery
}

type openQuery struct {
	id       wire.RequestID
	answered quorum.Slots
}

// NewResumeDetector returns a detector that compares what reporter has sent with what reports knows.
func NewResumeDetector(reporter *Reporter, reports *Reports) *ResumeDetector {
	return &ResumeDetector{groups: reporter.groups, reports: reports, reporter: reporter}
}

// HandleConnection asks the witnesses if this node is active, and the new connection is that of a peer.
func (d *ResumeDetector) HandleConnection(node topology.NodeID) {
	// A query suspends this node's reports. The pause between two queries lets reports
	// through while a peer keeps reconnecting.
	if h := d.groups.host; h.Active && h.Layout.Group(node) == h.Group && h.IsDue(d.reconnectionDeadline.Add(reconnectionQueryTimeout)) {
		d.reconnection, d.reconnectionDeadline = openQuery{id: h.NewRequestID()}, h.Now.Add(reconnectionQueryTimeout)
		d.SendQueries()
	}
}

// IsAwaitingWitnesses reports whether this node's reports must wait for the answers of its
// witnesses. A new report could overwrite the higher one that reveals a memory snapshot.
func (d *ResumeDetector) IsAwaitingWitnesses() bool {
	return !d.groups.host.IsDue(d.reconnectionDeadline) && d.reconnection.answered.Count() < d.groups.host.Layout.Majority()
}

// SendQueries repeats the open queries that can reveal a memory snapshot. It runs
// once per reportInterval.
func (d *ResumeDetector) SendQueries() {
	h := d.groups.host
	if !h.Active {
		return
	}
	if d.successor > h.Vector[h.Slot] {
		h.Broadcast(h.Group, bitset.Only(h.Slot), &wire.WitnessQuery{ID: d.successorQuery.id, Active: true})
	}
	if d.IsAwaitingWitnesses() {
		// In a mesh of one group, this is the node's own.
		group, _ := d.groups.getWitnessGroup()
		h.Broadcast(group, d.reconnection.answered, &wire.WitnessQuery{ID: d.reconnection.id, Active: true})
	}
}

// CheckReply returns a cause to stop this active node if another node has a report from it that
// is higher than any it remembers sending. The caller has added the reports of m.
// A delayed m has only lower reports, so it cannot cause a false alarm.
func (d *ResumeDetector) CheckReply(from host.Peer, m *wire.WitnessReply) (cause string, isResumed bool) {
	h := d.groups.host
	if query := &d.reconnection; m.ID == query.id {
		query.answered |= bitset.Only(h.Layout.Slot(from.Node))
	}
	current, observed := wire.Progress{Incarnation: h.Vector[h.Slot], Position: d.reporter.reportedEnd}, d.reports.GetLatest(h.Slot)
	if current.IsBefore(observed) && (observed.Incarnation == current.Incarnation || d.confirmLostSuccessor(observed.Incarnation, from, m)) {
		return fmt.Sprintf("other nodes have its report of %+v, but it remembers only %+v", observed, current), true
	}
	return "", false
}

// confirmLostSuccessor counts m, and reports whether the group has forgotten successor, a
// reported incarnation of this node that is above its own. In that case the whole group was
// resumed. Otherwise successor is another running copy of this node, which a restart of this
// one would supersede. A majority of the owners has fenced this node for such a copy, so
// any Majority() - 1 peers include one that shows the fence.
func (d *ResumeDetector) confirmLostSuccessor(successor quorum.Incarnation, from host.Peer, m *wire.WitnessReply) bool {
	h := d.groups.host
	if successor > d.successor {
		d.successor, d.successorQuery = successor, openQuery{id: h.NewRequestID()}
	}
	if m.ID == d.successorQuery.id && m.Fenced == h.Vector[h.Slot] {
		d.successorQuery.answered |= bitset.Only(h.Layout.Slot(from.Node))
	}
	return d.successorQuery.answered.Count() >= h.Layout.Majority()-1
}
