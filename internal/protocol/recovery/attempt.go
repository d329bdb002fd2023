package recovery

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// run is the progress of one recovery. A node cannot tell from its disk whether
// the disk is old, so every start goes through these steps:
//
//  1. Choose an incarnation above every known one, and store it.
//  2. Reserve it at a peer set that has enough trusted owners (quorum.ReadSet).
//  3. Fence older incarnations at that set, and join its state as of the fence.
//  4. Become active.
//
// Reserving is separate from fencing because a fence from a crashed attempt may arrive
// late. That attempt had reserved its incarnation first, so every later start has chosen
// a higher one, and the late fence cannot stop it.
type run struct {
	incarnation quorum.Incarnation
	startTime   time.Time
	// savedEnd is the end of the last write of the incarnation or of distrust. No request leaves before that is durable.
	savedEnd storage.Position
	// restoreID is the order that permits this start to use stale disks.
	restoreID uint64
	// followsDisruption means that the process may have been resumed from a memory snapshot.
	followsDisruption bool
	// servesGrowth means that the address book already required a recovery of this owner when the run began.
	servesGrowth bool
	// hasPeerState means that a peer's fences have been compared with the disk.
	hasPeerState bool
	// earlierLoss is what an earlier attempt has found, if it was fatal.
	earlierLoss diskLoss
	early       earlyVotes

	// absent has the owners for which an attempt has waited in vain. No later one does, until they answer.
	absent quorum.Slots
	// witnesses has the answers to queryID, by group.
	witnesses           map[topology.GroupID]witnessAnswers
	queryID             wire.RequestID
	hasAwaitedWitnesses bool
	// hasHistory is that of any answer.
	hasHistory bool
	// hasFirstStartStatement replaces the answers of other groups in a first start.
	hasFirstStartStatement bool
	// unlistedWitness is a node beyond the address book that has a report above this disk's progress, or nil.
	unlistedWitness *topology.NodeID
	attempt
}

// attempt is one pass through steps 2 and 3.
type attempt struct {
	id       wire.RequestID
	nextSend time.Time

	reservations [topology.MaxReplicas]*wire.ReserveReply
	// answerDeadline is set when the reservations first suffice. It stays, because each report that overtakes a reply interrupts that.
	answerDeadline time.Time
	// overtaken has the peers that renewReservations has asked.
	overtaken quorum.Slots
	// abandoned has the peers whose replies isAbandoned has dropped, abandonedStale those of them
	// with known-stale disks, and laterRestored those whose logs have a restore that this node's lacks.
	abandoned, abandonedStale, laterRestored quorum.Slots
	// uncheckedLogDeadline ends the wait of rejectUncheckedLog.
	uncheckedLogDeadline time.Time
	// followsUncheckedLogWait means that the previous attempt has reached that deadline.
	followsUncheckedLogWait bool

	isFencing bool
	// isColdStart means that the peer set has no active majority.
	isColdStart   bool
	peers, fenced quorum.Slots
	fences        [topology.MaxReplicas]fenceRequest
	fenceDeadline time.Time
	// earlyVoteTime is when a copy counts as long.
	earlyVoteTime time.Time
	// fullyCompared has the peers whose whole logs must be compared. If the others suffice, that may last until comparisonDeadline.
	fullyCompared      quorum.Slots
	comparisonDeadline time.Time
	// acceptors are the Paxos registers of the fenced peers.
	acceptors []wire.AcceptorState
}

// restartRecovery makes the node recover from step 1, as after a restart.
func (r *Recovery) restartRecovery() {
	h, s := r.host, &r.state
	if !s.Recovering {
		s.Recovering, s.Progress.Position = true, h.Store.GetEnd()
		r.records.BeginRecovery()
	}
	h.Active, r.addressCheck = false, addressCheck{}
	r.run = run{startTime: h.Now, witnesses: make(map[topology.GroupID]witnessAnswers), queryID: h.NewRequestID()}
	r.run.servesGrowth = r.needsGrowthRecovery()
	r.startAttempt()
}

// startAttempt begins again at step 2, or at step 1 if a higher incarnation of
// this node is known. What earlier attempts copied is kept.
func (r *Recovery) startAttempt() {
	h, s, a := r.host, &r.state, &r.run
	if highest := r.getHighestIncarnation(); a.incarnation == 0 || highest > a.incarnation {
		r.earlyProgress.recordStop(h, s.Progress.Incarnation, h.Store.GetEnd())
		a.incarnation = highest.Next(h.Random.Uint32())
		s.Reserved[h.Slot], s.Started = a.incarnation, appendStarted(s.Started, a.incarnation)
		r.records.SaveIncarnation(a.incarnation)
		r.saveStateBeforeRequests()
	}
	a.attempt = attempt{id: h.NewRequestID()}
}

// RepeatAttempt makes the running recovery ask its peers again, because this disk's trust has changed.
func (r *Recovery) RepeatAttempt() { r.startAttempt() }

func (r *Recovery) saveStateBeforeRequests() {
	r.saveState()
	r.run.savedEnd = r.host.Store.GetEnd()
}

// getHighestIncarnation returns the value that a new incarnation of this node must exceed.
func (r *Recovery) getHighestIncarnation() quorum.Incarnation {
	h, s := r.host, &r.state
	return max(s.Reserved[h.Slot], s.Fenced[h.Slot], r.witness.getLatestReport(h.Slot).Incarnation, r.getIncarnationFloor())
}

func (r *Recovery) driveRecovery() {
	h, a := r.host, &r.run
	r.checkReports()
	r.log.ObserveRecovery(a.hasPeerState && r.judgeAnchor() == quorum.Trusted)
	if r.isAttemptObsolete() {
		r.startAttempt()
	} else if !a.isFencing {
		r.confirmLoss()
	}
	if h.GetDurableEnd() < a.savedEnd || h.AreCommitsSuspended() {
		return
	}
	if !a.isFencing {
		r.renewReservations()
		r.checkFirstStart()
		if r.choosePeerSet() && r.records.EndRepairWait() && !r.rejectUncheckedLog() {
			a.isFencing, a.nextSend, a.earlyVoteTime = true, h.Now, h.Now.Add(earlyVoteDelay)
			a.fenceDeadline, a.comparisonDeadline = h.Now.Add(fenceTimeout), h.Now.Add(coldStartTimeout)
		}
	}
	switch {
	case h.GetDurableEnd() < a.savedEnd:
	case a.isFencing && r.hasCopiedEnough():
		if !r.isVoteUnknown() && r.releaseAnchor() {
			r.activate()
		}
	default:
		r.beginEarlyVotes()
		if h.IsDue(a.nextSend) {
			a.nextSend = h.Now.Add(recoveryResendInterval)
			r.sendRecoveryRequests()
		}
	}
}

func (r *Recovery) isAttemptObsolete() bool {
	h, s, a := r.host, &r.state, &r.run
	if r.getHighestIncarnation() > a.incarnation {
		return true
	}
	if !a.isFencing {
		return false
	}
	if !r.canRecoverFrom(a.peers) || a.isColdStart && r.log.MayBeAbandoned() {
		return true
	}
	for slot := range a.peers.All() {
		switch {
		case s.Fenced[slot] > a.reservations[slot].Incarnation:
			// The peer is a superseded copy that still runs. It lacks what its
			// successor has acknowledged.
			return true
		case !a.fenced.Has(slot) && h.IsDue(a.fenceDeadline):
			return true
		case a.fenced.Has(slot) && r.records.GetCopyState(slot) == CopyAbandoned:
			return true
		}
	}
	return false
}

func (r *Recovery) sendRecoveryRequests() {
	h, a := r.host, &r.run
	if a.isFencing {
		for slot := range (a.peers &^ a.fenced).All() {
			r.sendFence(slot)
		}
		return
	}
	// A replaced node must see the new address book before it reaches step 3.
	r.log.AnnounceToGroup()
	r.records.RequestRepair()
	r.queryWitnesses()
	r.forwardReports(r.getResumedPeers() | r.selectAnswered(func(slot int) bool {
		reply := a.reservations[slot]
		return !reply.Trust.IsKnownStale() && r.witness.hasLostReport(slot, reply.Incarnation, reply.DiskHistory)
	}))
	// Ask every owner each time: one that was recovering may be active or vouched for by now.
	h.Broadcast(h.Group, bitset.Only(h.Slot), &wire.Reserve{ID: a.id, Incarnation: a.incarnation})
	r.requestNewIncarnations()
}

// releaseAnchor reports whether only this start's journal is left. An earlier one would
// match an earlier data directory, which lacks what the node is about to acknowledge.
func (r *Recovery) releaseAnchor() bool {
	h := r.host
	if !r.isReleasingAnchor {
		r.isReleasingAnchor = true
		var err error
		h.Environment.Offload(host.WorkDisk, func() { err = h.Machine.ReleaseAnchor() }, func() {
			if r.isAnchorReleased = err == nil; err != nil {
				h.Fail(fmt.Errorf("release the earlier anchor: %w", err))
			}
		})
	}
	return r.isAnchorReleased
}

func (r *Recovery) activate() {
	h, s, a := r.host, &r.state, &r.run
	peers := r.getCopied()
	r.base = r.getReportBase(a.restoreID != 0 || r.getTrust() != quorum.Trusted)
	r.recoverAcceptor()
	r.log.ConfirmLog()
	r.records.FinishRecovery()
	s.Fenced[h.Slot], s.Progress, s.Started = a.incarnation, wire.Progress{Incarnation: a.incarnation}, nil
	s.Recovering, s.distrust, s.WasDeclared = false, distrust{}, h.Machine.GetAnchor().IsDeclared
	r.isVouched, a.restoreID = true, 0
	r.saveState()
	// The node becomes active before this write is durable. That is safe because each of
	// its replies waits for all earlier writes.
	h.Active = h.Err() == nil
	h.Logger.Info("recovered", "incarnation", uint64(a.incarnation), "peers", r.listOwners(h.Group, peers))
}
