package recovery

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
// snapshot. Two things outlast a snapshot: a journal on storage that was not reverted, and the
// reports that other nodes have received. The node would look at both too late, so it
// recovers after anything that a resumption may look like.
type resumeDetector struct {
	disruptionMarker uint64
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

// CheckMachine makes a process recover if it may have been resumed. It must run after a batch of
// events has arrived and before any is handled, so that no later request sees the old state.
func (r *Recovery) CheckMachine() {
	h := r.host
	if h.Err() != nil || h.IsStopping() {
		return
	}
	if marker := h.Machine.GetDisruptionMarker(); marker != r.resume.disruptionMarker {
		r.resume.disruptionMarker = marker
		r.recoverAfterDisruption()
	}
}

// recoverAfterDisruption treats a possible resumption as a start from a disk that may be old.
// Marking the disk as stale would turn a pause of a group's majority into a restore.
func (r *Recovery) recoverAfterDisruption() {
	h := r.host
	h.Logger.Warn("recovering again, because the process was paused, migrated or resumed from a memory snapshot")
	// A commit could overwrite a later frame. Without one, no reply describes the disk either.
	h.SuspendCommits()
	h.ReseedRandom()
	r.isVouched = false
	r.records.BeginBoot()
	r.restartRecovery()
	r.run.followsDisruption = true
	var hasLaterFrame bool
	var err error
	h.Environment.Offload(host.WorkDisk, func() { hasLaterFrame, err = h.Machine.HasLaterFrame() }, func() {
		h.ResumeCommits()
		if err != nil {
			h.Fail(fmt.Errorf("read the journal after a pause: %w", err))
		} else if hasLaterFrame {
			h.Fail(fmt.Errorf("%w: the journal has a commit that this process has not written", host.ErrResumed))
		}
	})
}

// HandleConnection must be called before the first message on a new connection. A resumed
// process has lost its connections, so either end of a new one may have been resumed. This
// node therefore tells the peer what it has observed, and asks its own witnesses.
func (r *Recovery) HandleConnection(peer host.Peer) {
	h := r.host
	if _, hasReport := r.witness.received[peer.Node]; hasReport {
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
func (r *Recovery) isAwaitingWitnesses() bool {
	d := &r.resume
	return !r.host.IsDue(d.reconnectionDeadline) && d.reconnection.answered.Count() < r.host.Layout.Majority()
}

// sendResumeQueries repeats the open queries that can reveal a memory snapshot. It runs
// once per reportInterval.
func (r *Recovery) sendResumeQueries() {
	h, d := r.host, &r.resume
	if !h.Active {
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

// checkObservedProgress stops this active node if another node has a report from it that
// is higher than any it remembers sending. The caller has added the reports of m.
// A delayed m has only lower reports, so it cannot cause a false alarm.
func (r *Recovery) checkObservedProgress(from host.Peer, m *wire.WitnessReply) {
	h := r.host
	if query := &r.resume.reconnection; m.ID == query.id {
		query.answered |= bitset.Only(h.Layout.Slot(from.Node))
	}
	current, observed := wire.Progress{Incarnation: h.Vector[h.Slot], Position: r.reporter.reportedEnd}, r.witness.getLatestReport(h.Slot)
	if current.IsBefore(observed) && (observed.Incarnation == current.Incarnation || r.confirmLostSuccessor(observed.Incarnation, from, m)) {
		r.StopResumed(fmt.Sprintf("other nodes have its report of %+v, but it remembers only %+v", observed, current))
	}
}

// confirmLostSuccessor counts m, and reports whether the group has forgotten successor, a
// reported incarnation of this node that is above its own. In that case the whole group was
// resumed. Otherwise successor is another running copy of this node, which a restart of this
// one would supersede. A majority of the owners has fenced this node for such a copy, so
// any Majority() - 1 peers include one that shows the fence.
func (r *Recovery) confirmLostSuccessor(successor quorum.Incarnation, from host.Peer, m *wire.WitnessReply) bool {
	h, d := r.host, &r.resume
	if successor > d.successor {
		d.successor, d.successorQuery = successor, openQuery{id: h.NewRequestID()}
	}
	if m.ID == d.successorQuery.id && m.Fenced == h.Vector[h.Slot] {
		d.successorQuery.answered |= bitset.Only(h.Layout.Slot(from.Node))
	}
	return d.successorQuery.answered.Count() >= h.Layout.Majority()-1
}

// StopResumed stops a process that cause shows to be resumed. It marks the disk as stale, because the writes since the resumption may
// have moved its end beyond every report. They have also reused positions, so no peer's cursor is valid.
func (r *Recovery) StopResumed(cause string) {
	h, s := r.host, &r.state
	r.forwardReports(r.getOtherOwners()) // They may have been resumed too.
	r.records.ForgetBoots(0)
	s.KnownStale, s.Reserved[h.Slot] = true, r.getHighestIncarnation()
	r.saveState()
	h.FailWhenDurable(fmt.Errorf("%w: %s", host.ErrResumed, cause))
}
