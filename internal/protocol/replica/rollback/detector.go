// Package rollback detects that a node's disk or memory was rolled back. It records what it finds
// at a start for recovery to act on, and stops a running process.
package rollback

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/metadata"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Disk is the stored status of the node's disk. metadata.Membership documents the methods.
type Disk interface {
	GetProgress() wire.Progress
	IsKnownStale() bool
	MarkStale()
}

// Detector keeps the anchor, and finds out that this process was resumed from a memory snapshot.
// Such a process runs no recovery, so it would vote without what it acknowledged after the
// snapshot. Three things outlast a snapshot: the hypervisor's signals, an anchor on
// storage that was not reverted, and the reports that other nodes have received.
type Detector struct {
	host          *host.Host
	disk          Disk
	observations  metadata.Observations
	reporter      *witness.Reporter
	witnessServer *witness.Server

	anchor                       anchor
	generation, disruptionMarker uint64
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

// NewDetector treats the anchor as a report from this node. Recovery then finds a disk
// behind it stale, and chooses an incarnation above it.
func NewDetector(h *host.Host, disk Disk, observations metadata.Observations, reporter *witness.Reporter, server *witness.Server) *Detector {
	d := &Detector{host: h, disk: disk, observations: observations, reporter: reporter, witnessServer: server}
	d.generation, d.disruptionMarker = h.GetMachine().GetGeneration(), h.GetMachine().GetDisruptionMarker()
	d.anchor = loadAnchor(h)
	d.observeOwnProgress(d.anchor.highest)
	if !disk.IsKnownStale() {
		// A power loss may have left the anchor behind the disk.
		d.anchor.raiseProgress(disk.GetProgress())
	}
	return d
}

// RecordActivation must follow every step that can make the node active.
func (d *Detector) RecordActivation() { d.anchor.recordActivation(d.disk.GetProgress().Incarnation) }

// HandleDurable raises the anchor. It must precede the host's HandleDurable, which
// sends the acknowledgements.
func (d *Detector) HandleDurable(end storage.Position) { d.anchor.handleDurable(end) }

// CheckMachine stops a resumed process. It must run after a batch of events has
// arrived and before any is handled, so that no later request sees the old state.
func (d *Detector) CheckMachine() {
	h := d.host
	if h.Err() != nil || h.IsStopping() {
		return
	}
	if generation := h.GetMachine().GetGeneration(); generation != d.generation {
		d.stopResumed(fmt.Sprintf("the machine's generation is %d, expected %d", generation, d.generation))
	} else if anchored := d.anchor.readProgress(); d.anchor.highest.IsBefore(anchored) {
		d.observeOwnProgress(anchored)
		d.stopResumed(fmt.Sprintf("the anchor has %+v, expected %+v", anchored, d.anchor.highest))
	} else if marker := h.GetMachine().GetDisruptionMarker(); marker != d.disruptionMarker {
		// Marking the disk as stale would make a group hold after a live migration of its majority.
		// The node writes nothing more, so the recovery of a plain restart can judge the disk.
		h.Fail(fmt.Errorf("%w, or migrated: the machine's disruption marker is %d, expected %d", host.ErrResumed, marker, d.disruptionMarker))
	}
}

// HandleConnection must be called before the first message on a new connection. A resumed
// process has lost its connections, so either end of a new one may have been resumed. This
// node therefore tells the peer what it has observed, and asks its own witnesses.
func (d *Detector) HandleConnection(peer host.Peer) {
	h := d.host
	d.witnessServer.HandleConnection(peer)
	// A query suspends this node's reports. The pause between two queries lets reports
	// through while a peer keeps reconnecting.
	if h.IsActive() && h.GetLayout().Group(peer.Node) == h.GetGroup() && h.IsDue(d.reconnectionDeadline.Add(witness.QueryTimeout)) {
		d.reconnection, d.reconnectionDeadline = openQuery{id: h.NewRequestID()}, h.Now().Add(witness.QueryTimeout)
		d.SendQueries()
	}
}

// IsAwaitingWitnesses reports whether this node's reports must wait for the answers of its
// witnesses. A new report could overwrite the higher one that reveals a memory snapshot.
func (d *Detector) IsAwaitingWitnesses() bool {
	return !d.host.IsDue(d.reconnectionDeadline) && d.reconnection.answered.Count() < d.host.GetLayout().Majority()
}

// SendQueries repeats the open queries that can reveal a memory snapshot. It runs
// once per interval of the Reporter.
func (d *Detector) SendQueries() {
	h := d.host
	if d.disk.IsKnownStale() {
		// Peers that were resumed with this node must stop before it recovers from them.
		d.witnessServer.SendObservationsToPeers()
	}
	if !h.IsActive() {
		return
	}
	if d.successor > h.GetVector()[h.GetSlot()] {
		h.Broadcast(h.GetGroup(), bitset.Only(h.GetSlot()), &wire.WitnessQuery{ID: d.successorQuery.id, Active: true})
	}
	if d.IsAwaitingWitnesses() {
		// In a mesh of one group, this is the node's own.
		group, _ := d.reporter.GetWitnessGroup()
		h.Broadcast(group, d.reconnection.answered, &wire.WitnessQuery{ID: d.reconnection.id, Active: true})
	}
}

// HandleWitnessReply stops an active node if another node has a report from it that
// is higher than any it remembers sending. The caller has joined m into the observations.
// A delayed m has only lower reports, so it cannot cause a false alarm.
func (d *Detector) HandleWitnessReply(from host.Peer, m *wire.WitnessReply) {
	h := d.host
	if !h.IsActive() {
		return
	}
	if query := &d.reconnection; m.ID == query.id {
		query.answered |= bitset.Only(h.GetLayout().Slot(from.Node))
	}
	current := wire.Progress{Incarnation: h.GetVector()[h.GetSlot()], Position: d.reporter.GetReportedEnd()}
	observed := d.observations.GetObserved(h.GetID())
	if !current.IsBefore(observed) {
		return
	}
	if observed.Incarnation == current.Incarnation || d.confirmLostSuccessor(observed.Incarnation, from, m) {
		d.stopResumed(fmt.Sprintf("other nodes have its report of %+v, but it remembers only %+v", observed, current))
	}
}

// confirmLostSuccessor counts m, and reports whether the group has forgotten successor, a
// reported incarnation of this node that is above its own. In that case the whole group was
// resumed. Otherwise successor is another running copy of this node, which a restart of this
// one would supersede. A majority of the owners has fenced this node for such a copy, so
// any Majority() - 1 peers include one that shows the fence.
func (d *Detector) confirmLostSuccessor(successor quorum.Incarnation, from host.Peer, m *wire.WitnessReply) bool {
	h := d.host
	if successor > d.successor {
		d.successor, d.successorQuery = successor, openQuery{id: h.NewRequestID()}
	}
	if m.ID == d.successorQuery.id && m.Fenced == h.GetVector()[h.GetSlot()] {
		d.successorQuery.answered |= bitset.Only(h.GetLayout().Slot(from.Node))
	}
	return d.successorQuery.answered.Count() >= h.GetLayout().Majority()-1
}

// stopResumed marks the disk as stale, because the writes since the resumption may
// have moved its end beyond every report.
func (d *Detector) stopResumed(cause string) {
	d.witnessServer.SendObservationsToPeers()
	d.disk.MarkStale()
	d.host.FailWhenDurable(fmt.Errorf("%w: %s", host.ErrResumed, cause))
}

func (d *Detector) observeOwnProgress(progress wire.Progress) {
	if progress.Incarnation != 0 {
		d.observations.Join(wire.Observation{Node: d.host.GetID(), Progress: progress})
	}
}
