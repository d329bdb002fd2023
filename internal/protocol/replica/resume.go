package replica

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// resumeDetector finds out that this process was resumed from a memory snapshot. Such
// a process runs no recovery, so it would vote without what it acknowledged after the
// snapshot. Three things outlast a snapshot: the machine's generation, an anchor on
// storage that was not reverted, and the reports that other nodes have received. The
// reports come too late, so the node also recovers after anything that a resumption may look like.
type resumeDetector struct {
	generation, disruptionMarker uint64
	// reconnection asks the witnesses after a peer has reconnected.
	reconnection         openQuery
	reconnectionDeadline time.Time
	// successor is an incarnation of this node, above its own, that was reported.
	// successorQuery counts the peers that have not fenced this node's incarnation.
	successor      quorum.Incarnation
	successorQuery openQuery
	// highestFence is the highest incarnation of this node that an active peer has shown in its vector.
	highestFence quorum.Incarnation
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
	} else if marker := h.Machine.GetDisruptionMarker(); marker != r.resume.disruptionMarker {
		r.resume.disruptionMarker = marker
		r.recoverAfterDisruption()
	}
}

// recoverAfterDisruption treats a possible resumption as a start from a disk that may be old.
// Marking the disk as stale would turn a pause of a group's majority into a restore.
func (r *Replica) recoverAfterDisruption() {
	h := r.host
	h.Logger.Warn("recovering again, because the process was paused, migrated or resumed from a memory snapshot")
	h.ReseedRandom()
	r.beginBoot(h.GetDurableEnd())
	r.restartRecovery()
	r.recovery.followsDisruption = true
}

// HandleConnection must be called before the first message on a new connection. A resumed
// process has lost its connections, so either end of a new one may have been resumed. This
// node therefore tells the peer what it has observed, and asks its own witnesses.
func (r *Replica) HandleConnection(peer host.Peer) {
	h := r.host
	if r.findObservation(peer.Node) >= 0 {
		r.sendObservations(peer, 0)
	}
	// A query suspends this node's reports. The pause between two queries lets reports
	// through while a peer keeps reconnecting.
	if d := &r.resume; h.Active && h.Layout.Group(peer.Node) == h.Group && h.IsDue(d.reconnectionDeadline.Add(reconnectionQueryTimeout)) {
		d.reconnection, d.reconnectionDeadline = openQuery{id: h.NewRequestID()}, h.Now.Add(reconnectionQueryTimeout)
		r.sendResumeQueries()
	}
}

// isAwaitingWitnesses reports whether this node's reports must wait for the answers of its
// witnesses. A new report could overwrite the higher one that reveals a memory snapshot.
func (r *Replica) isAwaitingWitnesses() bool {
	d := &r.resume
	return !r.host.IsDue(d.reconnectionDeadline) && d.reconnection.answered.Count() < r.host.Layout.Majority()
}

// sendResumeQueries repeats the open queries that can reveal a memory snapshot. It runs
// once per reportInterval.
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

// isAwaitingPeerReports reports whether a stale node must still wait for its witnesses
// before it recovers. Its active peers may have been resumed together with it, which only
// the witnesses can show. Witnesses that are down delay it until peerReportsDeadline.
func (r *Replica) isAwaitingPeerReports() bool {
	_, _, lacksWitnesses := r.findMissingWitnesses()
	return r.state.KnownStale && lacksWitnesses && !r.host.IsDue(r.recovery.peerReportsDeadline)
}

// getResumedPeers returns the peers whose reply is behind a report of the same or a later
// incarnation. They may not have noticed their snapshots yet, and must not be copied. A peer
// whose report merely overtook its reply leaves the set with its next reply.
func (r *Replica) getResumedPeers() (resumed quorum.Slots) {
	h := r.host
	for slot := range r.recovery.tally.GetValid().All() {
		reply, observed := r.recovery.reservations[slot], r.getObserved(h.Layout.Owner(h.Group, slot))
		if reply.DiskProgress.IsBefore(observed) && observed.Incarnation >= reply.Incarnation {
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

// checkObservedProgress stops this active node if another node has a report from it that
// is higher than any it remembers sending. The caller has joined m into the observations.
// A delayed m has only lower reports, so it cannot cause a false alarm.
func (r *Replica) checkObservedProgress(from host.Peer, m *wire.WitnessReply) {
	h := r.host
	if query := &r.resume.reconnection; m.ID == query.id && !m.KnownStale {
		query.answered |= bitset.Only(h.Layout.Slot(from.Node))
	}
	if !m.History.IsUnchecked {
		r.resume.highestFence = max(r.resume.highestFence, m.Fenced)
	}
	current, observed := r.getLastReport(), r.getObserved(h.ID)
	if !current.IsBefore(observed) {
		return
	}
	if observed.Incarnation == current.Incarnation || r.confirmLostSuccessor(observed.Incarnation, from, m) {
		// A group that has the successor's fence has not forgotten it. The answers without it were then those of superseded copies.
		if observed.Incarnation > max(current.Incarnation, r.resume.highestFence) {
			r.markOwnStartStale()
		}
		r.stopAfterForgottenReport(current)
	}
}

func (r *Replica) getLastReport() wire.Progress {
	return wire.Progress{Incarnation: r.host.Vector[r.host.Slot], Position: r.reporter.reportedEnd}
}

func (r *Replica) stopAfterForgottenReport(remembered wire.Progress) {
	r.stopResumed(fmt.Sprintf("other nodes have its report of %+v, but it remembers only %+v", r.getObserved(r.host.ID), remembered))
}

// confirmLostSuccessor counts m, and reports whether the group has forgotten successor, a
// reported incarnation of this node that is above its own. In that case the whole group was
// resumed. Otherwise successor is another running copy of this node, which a restart of this
// one would supersede. A majority of the owners has fenced this node for such a copy, so
// any Majority() - 1 peers include one that shows the fence.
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
// have moved its end beyond every report. They have also reused positions, so no peer's cursor is valid.
func (r *Replica) stopResumed(cause string) {
	r.sendObservationsToPeers()
	r.state.KnownStale, r.state.Boots = true, nil
	r.saveState()
	r.host.FailWhenDurable(fmt.Errorf("%w: %s", host.ErrResumed, cause))
}
