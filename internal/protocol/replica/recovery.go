package replica

import (
	"fmt"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	recoveryResendInterval = 100 * time.Millisecond
	sparePeerTimeout       = 250 * time.Millisecond
)

// recovery is the progress of a start. A node cannot tell from its disk whether
// the disk is old, so every start goes through these steps:
//
//  1. Choose an incarnation above every known one.
//  2. Reserve it at a peer set: R active owners, or in a cold start all owners.
//  3. Fence older incarnations at that set, and join its state as of the fence.
//  4. Become active.
//
// Reserving is separate from fencing so that a delayed fence from a crashed
// attempt is always below the incarnation of the copy that runs.
type recovery struct {
	incarnation quorum.Incarnation
	// restoreID is the order that permits this start to use stale disks.
	restoreID uint64
	// spareDeadline is set when an active owner first answers too late for a peer
	// set. Until then, the repeated attempt waits for every owner.
	spareDeadline time.Time
	// peerReportsDeadline ends the wait of isAwaitingPeerReports.
	peerReportsDeadline time.Time
	attempt
}

// attempt is one pass through steps 2 and 3.
type attempt struct {
	id       wire.RequestID
	nextSend time.Time

	tally        quorum.Tally
	reservations [topology.MaxReplicas]*wire.ReserveReply
	witnesses    witnessAnswers

	// requiredCount is how many of the peers must be copied.
	requiredCount int
	isFencing     bool
	peers, fenced quorum.Slots
	fenceDeadline time.Time
	ends          [topology.MaxReplicas]wire.Cursor
}

// startAttempt begins again at step 2, or at step 1 if a higher incarnation of
// this node is known. What earlier attempts copied is kept.
func (r *Replica) startAttempt() {
	h, s := r.host, &r.state
	highest := r.getHighestIncarnation()
	if r.recovery.incarnation == 0 || highest > r.recovery.incarnation {
		r.recovery.incarnation = highest.Next(h.Random.Uint32())
		s.Reserved[h.Slot] = r.recovery.incarnation
		r.saveState()
	}
	r.recovery.attempt = attempt{id: h.NewRequestID()}
}

// getHighestIncarnation returns the value that a new incarnation of this node must exceed.
func (r *Replica) getHighestIncarnation() quorum.Incarnation {
	h, s := r.host, &r.state
	return max(s.Reserved[h.Slot], s.Fenced[h.Slot], r.getObserved(h.ID).Incarnation, r.getIncarnationFloor())
}

func (r *Replica) driveRecovery() {
	h, s, a := r.host, &r.state, &r.recovery
	if !s.KnownStale && s.Progress.IsBefore(r.getObserved(h.ID)) {
		h.Logger.Warn("the disk is stale", "disk", s.Progress, "observed", r.getObserved(h.ID))
		s.KnownStale = true
		r.saveState()
	}
	if s.KnownStale && a.peerReportsDeadline.IsZero() {
		a.peerReportsDeadline = h.Now.Add(reconnectionQueryTimeout)
	}
	if r.isAttemptObsolete() {
		r.startAttempt()
	}
	if !a.isFencing {
		a.peers, a.requiredCount, a.isFencing = r.choosePeerSet()
		if a.isFencing {
			a.nextSend, a.fenceDeadline = h.Now, h.Now.Add(copyTimeout)
		}
	}
	switch {
	case a.isFencing && r.getCopied().Count() >= a.requiredCount:
		r.activate()
	case h.IsDue(a.nextSend):
		a.nextSend = h.Now.Add(recoveryResendInterval)
		r.sendRecoveryRequests()
	}
}

func (r *Replica) isAttemptObsolete() bool {
	h, s, a := r.host, &r.state, &r.recovery
	if r.getHighestIncarnation() > a.incarnation {
		return true
	}
	if !a.isFencing {
		return false
	}
	copied := r.getCopied()
	for slot := range a.peers.All() {
		switch {
		case s.Fenced[slot] > a.reservations[slot].Incarnation:
			// The peer is a superseded copy that still runs. It lacks what its
			// successor has acknowledged.
			return true
		case !a.fenced.Has(slot) && h.IsDue(a.fenceDeadline):
			return true
		case a.fenced.Has(slot) && !copied.Has(slot) && !r.sources[slot].isCopying:
			return true // the peer stopped or restarted during the copy
		}
	}
	return false
}

func (r *Replica) getOtherOwners() quorum.Slots {
	return (bitset.Only(r.host.Layout.Replicas) - 1) &^ bitset.Only(r.host.Slot)
}

// getActiveReservations returns the active owners that hold the reservation.
func (r *Replica) getActiveReservations() quorum.Slots {
	var active quorum.Slots
	for slot := range r.recovery.tally.GetValid().All() {
		if r.recovery.reservations[slot].Active {
			active |= bitset.Only(slot)
		}
	}
	return active
}

// choosePeerSet returns peers of which any requiredCount together hold every
// acknowledged write. With a spare peer, recovery need not wait for the slowest
// copy, such as that of a refilled disk, whose whole log must be compared.
func (r *Replica) choosePeerSet() (peers quorum.Slots, requiredCount int, ok bool) {
	layout, a := r.host.Layout, &r.recovery
	resumed := r.getResumedPeers()
	if active := r.getActiveReservations() &^ resumed; active.Count() >= layout.RecoveryQuorum() {
		hasEveryAnswer := a.tally.GetValid() == r.getOtherOwners() || r.host.IsDue(a.spareDeadline)
		return active, layout.RecoveryQuorum(), hasEveryAnswer && !r.isAwaitingPeerReports()
	}
	// Cold start: a write is on W disks, so it survives unless W are stale.
	_, _, lacksWitnesses := r.findMissingWitnesses()
	isRestoring := a.restoreID > 0
	return r.getOtherOwners(), layout.Replicas - 1, a.tally.GetValid() == r.getOtherOwners() &&
		!lacksWitnesses && resumed == 0 && (isRestoring || r.getKnownStale().Count() < layout.Majority())
}

func (r *Replica) getKnownStale() quorum.Slots {
	h := r.host
	var stale quorum.Slots
	if r.state.KnownStale {
		stale = bitset.Only(h.Slot)
	}
	for slot, reply := range r.recovery.reservations {
		if reply != nil && !reply.Active &&
			(reply.KnownStale || reply.DiskProgress.IsBefore(r.getObserved(h.Layout.Owner(h.Group, slot)))) {
			stale |= bitset.Only(slot)
		}
	}
	return stale
}

// getCopied returns the fenced peers whose records have all been joined.
func (r *Replica) getCopied() quorum.Slots {
	var copied quorum.Slots
	for slot := range r.recovery.fenced.All() {
		if r.hasCopied(slot, r.recovery.ends[slot]) {
			copied |= bitset.Only(slot)
		}
	}
	return copied
}

func (r *Replica) sendRecoveryRequests() {
	h, a := r.host, &r.recovery
	request := wire.Reserve{ID: a.id, Incarnation: a.incarnation}
	if a.isFencing {
		h.Broadcast(h.Group, ^a.peers|a.fenced, &wire.Fence{Reserve: request})
		return
	}
	// A replaced node must see the new address book before it reaches step 3.
	r.log.AnnounceToGroup()
	// Ask every owner each time: one that was recovering may be active by now.
	h.Broadcast(h.Group, bitset.Only(h.Slot), &request)
	r.requestNewIncarnations()
	r.queryWitnesses()
}

func (r *Replica) activate() {
	h, s := r.host, &r.state
	s.Fenced[h.Slot] = r.recovery.incarnation
	s.Progress = wire.Progress{Incarnation: r.recovery.incarnation}
	s.Recovering, s.KnownStale, r.recovery.restoreID = false, false, 0
	r.saveState()
	// Every reply waits for this write, so the node need not wait for it here.
	h.Active = h.Err() == nil
	h.Logger.Info("recovered", "incarnation", uint64(r.recovery.incarnation), "peers", r.listOwners(h.Group, r.getCopied()))
}

// raiseIncarnation stores incarnation in a vector's element if it is higher.
func (r *Replica) raiseIncarnation(element *quorum.Incarnation, incarnation quorum.Incarnation) {
	if *element < incarnation {
		*element = incarnation
		r.saveState()
	}
}

func (r *Replica) handleReserve(from host.Peer, slot int, m *wire.Reserve) {
	r.raiseIncarnation(&r.state.Reserved[slot], m.Incarnation)
	progress := r.state.Progress
	if r.host.Active {
		progress.Position = r.reporter.reportedEnd
	}
	r.host.SendWhenDurable(getAddressedPeer(from), &wire.ReserveReply{
		ID:           m.ID,
		Incarnation:  r.recovery.incarnation,
		State:        r.state.GroupState,
		Active:       r.host.Active,
		KnownStale:   r.state.KnownStale,
		DiskProgress: progress,
	})
}

func (r *Replica) handleReserveReply(slot int, m *wire.ReserveReply) {
	h, a := r.host, &r.recovery
	if !r.state.Recovering || m.ID != a.id {
		return
	}
	r.addressCheck.postponeProbe(h.Now)
	if a.isFencing {
		if m.Active && !a.peers.Has(slot) && a.spareDeadline.IsZero() {
			// A peer set cannot grow: all its reservations must precede its fences.
			a.spareDeadline = h.Now.Add(sparePeerTimeout)
			r.startAttempt()
		}
		return
	}
	// If the peer knows a higher incarnation, this makes the attempt obsolete.
	r.joinGroupState(&m.State)
	if m.State.Reserved[h.Slot] == a.incarnation && a.tally.AddIncarnation(slot, m.Incarnation, &r.state.Fenced) {
		a.reservations[slot] = m
	}
}

func (r *Replica) handleFence(from host.Peer, slot int, m *wire.Fence) {
	h := r.host
	r.raiseIncarnation(&r.state.Fenced[slot], m.Incarnation)
	h.SendWhenDurable(from, &wire.FenceReply{
		Dependency:  h.DependOn(h.Registry.Size()),
		ID:          m.ID,
		Incarnation: r.recovery.incarnation,
		State:       r.state.GroupState,
		Acceptor:    r.log.GetAcceptorState(),
		Proofs:      r.log.ListUnloggedProofs(),
		AddressBook: r.log.GetSignedAddressBook(),
		End:         wire.Cursor{Boot: r.boot, Position: h.Store.GetEnd()},
	})
}

func (r *Replica) handleFenceReply(slot int, m *wire.FenceReply) {
	a := &r.recovery
	if !r.state.Recovering || m.ID != a.id || !a.isFencing || !(a.peers &^ a.fenced).Has(slot) {
		return
	}
	r.joinGroupState(&m.State)
	if m.Incarnation != a.reservations[slot].Incarnation {
		// The peer restarted since step 2, perhaps from an old disk.
		r.startAttempt()
		return
	}
	r.log.JoinAcceptorState(&m.Acceptor)
	r.log.JoinProofs(r.host.Layout.Owner(r.host.Group, slot), m.Proofs)
	r.log.Handle(host.Peer{Node: r.host.Layout.Owner(r.host.Group, slot)}, &m.AddressBook)
	a.fenced |= bitset.Only(slot)
	a.ends[slot] = m.End
	r.startCopy(slot, m.End, r.host.Now)
}

func (r *Replica) joinGroupState(other *wire.GroupState) {
	r.state.Fenced.Join(&other.Fenced)
	r.state.Reserved.Join(&other.Reserved)
	r.state.RestoreID = max(r.state.RestoreID, other.RestoreID)
	r.joinObservations(other.Observations...)
}

// describeRecovery says what recovery waits for, and whether that is a restore.
func (r *Replica) describeRecovery() (waitingFor string, needsRestore bool) {
	h, a := r.host, &r.recovery
	witnessGroup, answered, lacksWitnesses := r.findMissingWitnesses()
	switch missing := r.getOtherOwners() &^ a.tally.GetValid(); {
	case a.isFencing:
		return "records from " + r.listOwners(h.Group, a.peers&^r.getCopied()), false
	case missing != 0:
		return fmt.Sprintf("%d active owners (%d found) or an answer from every owner (none from %s)%s",
			h.Layout.RecoveryQuorum(), r.getActiveReservations().Count(), r.listOwners(h.Group, missing), r.describeAddress()), false
	case r.getResumedPeers() != 0:
		return r.listOwners(h.Group, r.getResumedPeers()) + " to recover, because their latest reports are ahead of them", false
	case lacksWitnesses:
		return fmt.Sprintf("answers from %d witnesses (none from %s)", h.Layout.Majority(), r.listOwners(witnessGroup, ^answered)), false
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
