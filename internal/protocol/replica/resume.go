package replica

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// reconnectionQueryTimeout covers links to witnesses that are broken but not yet closed.
const reconnectionQueryTimeout = time.Second

// resumeDetector finds out that this process was resumed from a memory snapshot. Such
// a process runs no recovery, so it would vote without what it acknowledged after the
// snapshot. Three things outlast a snapshot: the machine's generation, an anchor on
// storage that was not reverted, and the reports that other nodes have received.
type resumeDetector struct {
	generation uint64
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

// CheckMachine stops a resumed process. It must run after a batch of events has
// arrived and before any is handled, so that no later request sees the old state.
func (r *Replica) CheckMachine() {
	h := r.host
	if h.Err() != nil || h.IsStopping() {
		return
	}
	if generation := h.Machine.GetGeneration(); generation != r.resume.generation {
		r.stopResumed(fmt.Sprintf("the machine's generation is %d, expected %d", generation, r.resume.generation))
	} else if anchored := r.readAnchor(); r.anchor.highest.IsBefore(anchored) {
		r.observeOwnProgress(anchored)
		r.stopResumed(fmt.Sprintf("the anchor has %+v, expected %+v", anchored, r.anchor.highest))
	}
}

// HandleConnection must be called before the first message on a new connection. A
// resumed process has lost its connections, so each end may be one.
func (r *Replica) HandleConnection(peer host.Peer) {
	h := r.host
	if r.findObservation(peer.Node) >= 0 {
		r.sendObservations(peer, 0)
	}
	// The pause between two queries lets reports out while a peer reconnects without end.
	if d := &r.resume; h.Active && h.Layout.Group(peer.Node) == h.Group && h.IsDue(d.reconnectionDeadline.Add(reconnectionQueryTimeout)) {
		d.reconnection, d.reconnectionDeadline = openQuery{id: h.NewRequestID()}, h.Now.Add(reconnectionQueryTimeout)
		r.sendResumeQueries()
	}
}

// isAwaitingWitnesses delays reports: a new one could exceed the report that reveals a snapshot.
func (r *Replica) isAwaitingWitnesses() bool {
	d := &r.resume
	return !r.host.IsDue(d.reconnectionDeadline) && d.reconnection.answered.Count() < r.host.Layout.Majority()
}

// sendResumeQueries runs once per report interval.
func (r *Replica) sendResumeQueries() {
	h, d := r.host, &r.resume
	if !h.Active {
		if r.state.KnownStale {
			// Peers that were resumed with this node must stop before it recovers from them.
			r.sendObservationsToPeers()
		}
		return
	}
	if d.successor > h.Vector[h.Slot] {
		h.Broadcast(h.Group, bitset.Only(h.Slot), &wire.WitnessQuery{ID: d.successorQuery.id, Active: true})
	}
	if r.isAwaitingWitnesses() {
		// In a mesh of one group, this is the node's own.
		group, _ := r.getWitnessGroup()
		h.Broadcast(group, d.reconnection.answered, &wire.WitnessQuery{ID: d.reconnection.id, Active: true})
	}
}

// isAwaitingPeerReports keeps a stale node from recovering before its witnesses could
// show that its active peers were resumed with it. Witnesses that are down delay it only briefly.
func (r *Replica) isAwaitingPeerReports() bool {
	_, _, lacksWitnesses := r.findMissingWitnesses()
	return r.state.KnownStale && lacksWitnesses && !r.host.IsDue(r.recovery.peerReportsDeadline)
}

// getResumedPeers returns the active peers that remember less than they have reported.
// They have not noticed their snapshots yet, and must not be copied. A peer whose report
// merely overtook its reply leaves the set with its next reply.
func (r *Replica) getResumedPeers() (resumed quorum.Slots) {
	h := r.host
	for slot := range r.getActiveReservations().All() {
		if r.recovery.reservations[slot].DiskProgress.IsBefore(r.getObserved(h.Layout.Owner(h.Group, slot))) {
			resumed |= bitset.Only(slot)
		}
	}
	return resumed
}

func (r *Replica) sendObservationsToPeers() {
	for slot := range r.getOtherOwners().All() {
		r.sendObservations(r.host.GetOwner(r.host.Group, slot), 0)
	}
}

// checkObservedProgress compares the highest report that others have from this active node,
// after the join of m, with the highest that it remembers. A delayed m gives no false alarm.
func (r *Replica) checkObservedProgress(from host.Peer, m *wire.WitnessReply) {
	h := r.host
	if query := &r.resume.reconnection; m.ID == query.id {
		query.answered |= bitset.Only(h.Layout.Slot(from.Node))
	}
	current := wire.Progress{Incarnation: h.Vector[h.Slot], Position: r.reporter.reportedEnd}
	observed := r.getObserved(h.ID)
	if !current.IsBefore(observed) {
		return
	}
	if observed.Incarnation == current.Incarnation || r.confirmLostSuccessor(observed.Incarnation, from, m) {
		r.stopResumed(fmt.Sprintf("other nodes have its report of %+v, but it remembers only %+v", observed, current))
	}
}

// confirmLostSuccessor reports whether the group has forgotten successor too. Otherwise
// successor is another copy of this node, which a restart of this one would supersede.
// W peers hold such a copy's fence, so any W - 1 peers include one of them.
func (r *Replica) confirmLostSuccessor(successor quorum.Incarnation, from host.Peer, m *wire.WitnessReply) bool {
	h, d := r.host, &r.resume
	if successor > d.successor {
		d.successor, d.successorQuery = successor, openQuery{id: h.NewRequestID()}
	}
	if m.ID == d.successorQuery.id && m.Fenced == h.Vector[h.Slot] {
		d.successorQuery.answered |= bitset.Only(h.Layout.Slot(from.Node))
	}
	return d.successorQuery.answered.Count() >= h.Layout.Majority()-1
}

// stopResumed marks the disk as stale, because the writes since the resumption may
// have moved its end beyond every report.
func (r *Replica) stopResumed(cause string) {
	r.sendObservationsToPeers()
	r.state.KnownStale = true
	r.saveState()
	r.host.FailWhenDurable(fmt.Errorf("%w: %s", host.ErrResumed, cause))
}
