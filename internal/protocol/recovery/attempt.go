package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// restartRecovery makes the node recover from step 1 of a run, as after a restart.
func (r *Recovery) restartRecovery() {
	r.disk.beginRecovery()
	r.host.Active = false
	r.incarnation.beginRecovery()
	r.addressCheck.resetProbe()
	r.resetRun(r.host.NewRequestID())
	r.run.startTime, r.run.servesGrowth = r.host.Now, r.needsGrowthRecovery()
	r.startAttempt()
}

func (r *Recovery) resetRun(queryID wire.RequestID) {
	r.run = run{host: r.host, log: r.log, disk: r.disk, query: witness.NewQuery(r.witnessGroups, queryID)}
	r.run.resetAttempt(0, r.reports)
}

// startAttempt begins again at step 2, or at step 1 if a higher incarnation of
// this node is known. What earlier attempts copied is kept.
func (r *Recovery) startAttempt() {
	r.incarnation.renewNumber()
	r.run.resetAttempt(r.host.NewRequestID(), r.reports)
}

// RepeatAttempt makes the running recovery ask its peers again, because this disk's trust has changed.
func (r *Recovery) RepeatAttempt() { r.startAttempt() }

func (r *Recovery) buildReservation() wire.Reserve {
	return wire.Reserve{ID: r.run.id, Incarnation: r.incarnation.number}
}

func (r *Recovery) driveRecovery() {
	h, a := r.host, &r.run
	r.checkReports()
	r.log.ObserveRecovery(a.hasPeerState && r.disk.JudgeAnchor() == quorum.Trusted)
	if r.isAttemptObsolete() || !a.fencing.isStarted && a.recordNewLoss() {
		r.startAttempt()
	}
	if !r.disk.maySendRequests() || h.AreCommitsSuspended() {
		return
	}
	if !a.fencing.isStarted {
		a.peers.RenewReservations(r.buildReservation())
		a.checkFirstStart()
		if a.choosePeerSet() && r.records.EndRepairWait() && !r.rejectUncheckedLog() {
			a.nextSend = h.Now
			a.fencing.startFences(r.buildReservation())
		}
	}
	switch {
	case !r.disk.maySendRequests():
	case a.fencing.hasCopiedEnough():
		if !a.acceptors.isVoteUnknown() && r.disk.releaseAnchor() {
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
	a := &r.run
	return r.incarnation.isSuperseded() || a.fencing.isStarted && (a.fencing.hasFailed() || a.mayUseAbandonedLog())
}

func (r *Recovery) sendRecoveryRequests() {
	h, a := r.host, &r.run
	if a.fencing.isStarted {
		a.fencing.sendFences()
		return
	}
	// A replaced node must see the new address book before it reaches step 3.
	r.log.AnnounceToGroup()
	r.records.RequestRepair()
	a.query.SendRequests(r.disk.GetTrust())
	r.reports.ForwardKnown(a.peers.GetPeersBehindReports())
	// Ask every owner each time: one that was recovering may be active or vouched for by now.
	h.Broadcast(h.Group, bitset.Only(h.Slot), new(r.buildReservation()))
	a.peers.RequestNewIncarnations()
	a.peers.RequestNewFirstStart()
}

// rejectUncheckedLog reports whether only this node's untrusted disk has some registry entries, and sets the store aside if that lasts.
// The peers take none of those, and need none: outside a restore, a trusted disk of the peer set has each acknowledged write.
// During a restore the node keeps its store, and waits for an approval of its log or for a fork.
func (r *Recovery) rejectUncheckedLog() bool {
	switch a := &r.run; {
	case !a.peers.HasUncheckedEntries(a.peers.GetChosen()):
		return false
	case r.host.IsRestorePending():
	case a.peers.IsColdStart() && r.disk.JudgeAnchor() == quorum.Unvouched:
		// Without an active majority the peers cannot choose the entries again, so they may be real.
	case a.followsUncheckedLogWait:
		r.log.RejectUncheckedEntries(a.peers.GetTrustedLogSize(a.peers.GetChosen()))
	case a.uncheckedLogDeadline.IsZero():
		a.uncheckedLogDeadline = r.host.Now.Add(uncheckedLogTimeout)
	case !r.host.IsDue(a.uncheckedLogDeadline):
	case r.disk.JudgeAnchor() == quorum.Unvouched:
		// The disk is probably intact, and no timeout bounds the time in which its peers learn a chosen entry.
		id := a.id
		a.uncheckedLogDeadline = r.host.Now.Add(uncheckedLogTimeout)
		r.log.Syncer.RefuteLastEntry(func() {
			if r.disk.state.Recovering && a.id == id && !a.fencing.isStarted {
				r.endUncheckedLogWait()
			}
		})
	default:
		r.endUncheckedLogWait()
	}
	return true
}

// endUncheckedLogWait begins the attempt that decides, because the replies to this one may be as old as the wait.
func (r *Recovery) endUncheckedLogWait() {
	r.startAttempt()
	r.run.followsUncheckedLogWait = true
}

func (r *Recovery) activate() {
	h, incarnation, peers := r.host, r.incarnation.number, r.run.fencing.getCopied()
	firstStartID, _ := r.run.peers.FindFirstStartID(peers, quorum.Unvouched)
	r.incarnation.recordBase()
	r.run.acceptors.joinRegisters()
	r.log.ConfirmLog()
	r.records.FinishRecovery()
	r.disk.finishRecovery(incarnation, firstStartID)
	// The node becomes active before that write is durable. That is safe because each of
	// its replies waits for all earlier writes.
	h.Active = h.Err() == nil
	h.Logger.Info("recovered", "incarnation", uint64(incarnation), "peers", h.ListOwners(h.Group, peers))
}
