package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// recovery is the progress of a start. A node cannot tell from its disk whether
// the disk is old, so every start goes through these steps:
//
//  1. Choose an incarnation above every known one.
//  2. Reserve it at a peer set: at least Layout.RecoveryQuorum active owners or, in a
//     cold start, all other owners.
//  3. Fence older incarnations at that set, and join its state as of the fence.
//  4. Become active.
//
// Reserving is separate from fencing because a fence from a crashed attempt may arrive
// late. That attempt had reserved its incarnation first, so every later start has chosen
// a higher one, and the late fence cannot stop it.
type recovery struct {
	incarnation quorum.Incarnation
	// restoreID is the order that permits this start to use stale disks.
	restoreID uint64
	// spareDeadline is set the first time that an active owner answers after the peer set
	// was chosen. The attempt is then repeated, and waits for every owner until this time,
	// so that its peer set has a spare member. rejectUncheckedLog sets it too.
	spareDeadline time.Time
	// peerReportsDeadline ends the wait of isAwaitingPeerReports.
	peerReportsDeadline time.Time
	// earlierStale has the disks that the previous attempt found stale, if they were a majority.
	earlierStale quorum.Slots
	// followsDisruption means that the process may have been resumed from a memory snapshot.
	followsDisruption bool
	// lastReport is that of an active process which its group's lost history has made recover.
	lastReport wire.Progress
	// hasPeerReports means that a peer's reports have been compared with the disk.
	hasPeerReports bool
	attempt
}

// attempt is one pass through steps 2 and 3.
type attempt struct {
	id       wire.RequestID
	nextSend time.Time

	tally        quorum.Tally
	reservations [topology.MaxReplicas]*wire.ReserveReply
	witnesses    witnessAnswers
	// overtaken has the peers that renewReservations has asked.
	overtaken quorum.Slots
	// abandonedStale has the peers with known-stale disks whose replies isAbandoned has dropped.
	abandonedStale quorum.Slots
	// hasAbandonedWitness means the same for a witness.
	hasAbandonedWitness bool
	// behindRestore has the peers whose logs lack the group's last restore. Their incarnations are too low to count until they have it.
	behindRestore quorum.Slots
	// uncheckedLogDeadline ends the wait of rejectUncheckedLog.
	uncheckedLogDeadline time.Time
	// followsUncheckedLogWait means that the previous attempt has reached that deadline.
	followsUncheckedLogWait bool

	// requiredCount is how many of the peers must be copied.
	requiredCount int
	isFencing     bool
	peers, fenced quorum.Slots
	// unchecked has the peers of a cold start that were still recovering at their fence.
	unchecked     quorum.Slots
	fences        [topology.MaxReplicas]fenceRequest
	fenceDeadline time.Time
	ends          [topology.MaxReplicas]wire.Cursor
	// histories are those of the fenced peers that are not known stale.
	histories []*wire.History
	// knownStale has the disks that were known stale when the peer set was chosen.
	knownStale quorum.Slots
	// acceptors are the Paxos registers of the fenced peers.
	acceptors       []wire.AcceptorState
	statementCopies [topology.MaxReplicas]statementCopy
}

// restartRecovery makes the node recover from step 1, as after a restart.
func (r *Replica) restartRecovery() {
	h, s := r.host, &r.state
	if !s.Recovering {
		s.Recovering, s.Progress.Position = true, h.Store.GetEnd()
		r.captureLastActive()
	}
	h.Active, r.recovery, r.addressCheck = false, recovery{}, addressCheck{}
	r.startAttempt()
	r.anchor.transitionEnd = h.GetProgressEnd()
}

// startAttempt begins again at step 2, or at step 1 if a higher incarnation of
// this node is known. What earlier attempts copied is kept.
func (r *Replica) startAttempt() {
	h, s := r.host, &r.state
	highest := r.getHighestIncarnation()
	if r.recovery.incarnation == 0 || highest > r.recovery.incarnation {
		r.recovery.incarnation = highest.Next(h.Random.Uint32())
		s.Reserved[h.Slot] = r.recovery.incarnation
		r.saveLastActive(r.recovery.incarnation)
		r.saveState()
	}
	r.recovery.attempt = attempt{id: h.NewRequestID()}
}

// getHighestIncarnation returns the value that a new incarnation of this node must exceed.
func (r *Replica) getHighestIncarnation() quorum.Incarnation {
	h, s := r.host, &r.state
	return max(s.Reserved[h.Slot], s.Fenced[h.Slot], r.getObserved(h.ID).Incarnation, r.getIncarnationFloor())
}

// detectStaleDisk marks the disk of a recovering node if it is behind the anchor or a report.
func (r *Replica) detectStaleDisk() {
	h, s := r.host, &r.state
	if s.KnownStale || !s.Progress.IsBefore(r.getObserved(h.ID)) {
		return
	}
	h.Logger.Warn("the disk is stale", "disk", s.Progress, "observed", r.getObserved(h.ID))
	s.KnownStale = true
	if r.recovery.followsDisruption {
		// The signal may have come after the resumed process had reused positions.
		s.Boots = s.Boots[len(s.Boots)-1:]
	}
	r.saveState()
}

func (r *Replica) driveRecovery() {
	h, s, a := r.host, &r.state, &r.recovery
	r.detectStaleDisk()
	r.log.ObserveRecovery(a.hasPeerReports && !s.KnownStale)
	if s.KnownStale && a.peerReportsDeadline.IsZero() {
		a.peerReportsDeadline = h.Now.Add(reconnectionQueryTimeout)
	}
	if r.isAttemptObsolete() {
		r.startAttempt()
	} else if !a.isFencing && r.lacksRestoreOrder() && !r.isStaleMajorityConfirmed() {
		a.earlierStale = r.getKnownStale()
		r.startAttempt()
	}
	if !a.isFencing {
		r.renewReservations()
		r.log.ConfirmTail(r.getKnownStale() &^ bitset.Only(h.Slot))
		a.peers, a.requiredCount, a.isFencing = r.choosePeerSet()
		if a.isFencing = a.isFencing && r.endRepairWait() && !r.rejectUncheckedLog() && !r.log.HasUnconfirmedTail(); a.isFencing {
			a.nextSend, a.fenceDeadline = h.Now, h.Now.Add(copyTimeout)
			a.knownStale = r.getKnownStale()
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
	if r.hasLostHistory() || a.unchecked != 0 && r.log.MayBeAbandoned() {
		return true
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
		case a.fenced.Has(slot) && !copied.Has(slot) && !r.sources[slot].isCopying && !a.statementCopies[slot].isRunning:
			return true // the peer stopped or restarted during the copy
		}
	}
	return false
}

func (r *Replica) sendRecoveryRequests() {
	h, a := r.host, &r.recovery
	if a.isFencing {
		for slot := range (a.peers &^ a.fenced).All() {
			r.sendFence(slot)
		}
		return
	}
	// A replaced node must see the new address book before it reaches step 3.
	r.log.AnnounceToGroup()
	r.requestRepair()
	// Ask every owner each time: one that was recovering may be active by now.
	h.Broadcast(h.Group, bitset.Only(h.Slot), &wire.Reserve{ID: a.id, Incarnation: a.incarnation})
	r.requestNewIncarnations()
	r.queryWitnesses()
}

func (r *Replica) activate() {
	h, s := r.host, &r.state
	r.recoverAcceptor()
	r.recoverHistory()
	r.renewDisputes()
	r.releaseLastActive()
	r.recordColdStart()
	r.log.ConfirmLog()
	r.finishRefill()
	r.finishRepair()
	r.saveStops()
	if s.KnownStale {
		r.discardEarlierStarts()
	}
	s.Fenced[h.Slot] = r.recovery.incarnation
	s.Progress = wire.Progress{Incarnation: r.recovery.incarnation}
	s.Recovering, s.KnownStale, r.recovery.restoreID = false, false, 0
	r.saveState()
	r.anchor.transitionEnd, r.reporter.answered = h.GetProgressEnd(), make(map[topology.NodeID]bool)
	// The node becomes active before this write is durable. That is safe because each of
	// its replies waits for all earlier writes.
	h.Active = h.Err() == nil
	h.Logger.Info("recovered", "incarnation", uint64(r.recovery.incarnation), "peers", r.listOwners(h.Group, r.getCopied()))
	r.checkColdStarts() // Reports may have arrived during the copy.
}
