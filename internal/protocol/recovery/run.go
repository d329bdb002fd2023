package recovery

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/peerset"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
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
	host *host.Host
	log  *registrylog.Log
	disk *ownDisk

	startTime time.Time
	// followsDisruption means that the process may have been resumed from a memory snapshot.
	followsDisruption bool
	// servesGrowth means that the address book already required a recovery of this owner when the run began.
	servesGrowth bool
	// hasPeerState means that a peer's fences have been compared with the disk.
	hasPeerState bool
	// earlierLoss is what an earlier attempt has found, if it was fatal.
	earlierLoss peerset.Loss

	// absent has the owners for which an attempt has waited in vain. No later one does, until they answer.
	absent              quorum.Slots
	query               *witness.Query
	hasAwaitedWitnesses bool
	// unlistedWitness is a node beyond the address book that has a report above this disk's progress, or nil.
	unlistedWitness *topology.NodeID
	// wasTrusted means that the disk was trusted until unlistedWitness answered.
	wasTrusted bool
	attempt
}

// attempt is one pass through steps 2 and 3.
type attempt struct {
	id       wire.RequestID
	nextSend time.Time

	peers *peerset.Set
	// answerDeadline is set when the reservations first suffice. It stays, because each report that overtakes a reply interrupts that.
	answerDeadline time.Time
	// uncheckedLogDeadline ends the wait of rejectUncheckedLog.
	uncheckedLogDeadline time.Time
	// followsUncheckedLogWait means that the previous attempt has reached that deadline.
	followsUncheckedLogWait bool

	fencing   fencing
	acceptors acceptorCopy
}

// resetAttempt discards all replies to the previous attempt.
func (a *run) resetAttempt(id wire.RequestID, reports *witness.Reports) {
	peers := peerset.New(a.host, a.disk, reports, a.query)
	a.attempt = attempt{
		id: id, peers: peers, acceptors: acceptorCopy{own: a.log.Acceptor, disk: a.disk},
		fencing: fencing{host: a.host, records: a.disk.records, proofs: a.log.Proofs, peers: peers},
	}
}

// choosePeerSet reports whether the attempt has the peers to fence and copy.
func (a *run) choosePeerSet() bool {
	return a.peers.ChoosePeers() && !a.disk.isReinstalled() && !a.distrustsPeers() && !a.mayUseAbandonedLog() && a.endAnswerWait(a.peers.GetCopyable())
}

// mayUseAbandonedLog reports whether no active majority confirms a registry log that a restore may have abandoned.
func (a *run) mayUseAbandonedLog() bool { return a.peers.IsColdStart() && a.log.MayBeAbandoned() }

// endAnswerWait reports whether a recovery whose reservations suffice has waited long enough for further answers. Those
// protect against a false declaration. A stale node waits for its witnesses too, because its active peers may have been rolled back with it.
func (a *run) endAnswerWait(reserved quorum.Slots) bool {
	h := a.host
	if a.answerDeadline.IsZero() {
		a.answerDeadline = h.Now.Add(coldStartTimeout)
	}
	deadline, needsWitnesses := a.answerDeadline, a.peers.IsColdStart() || a.disk.state.KnownStale
	if !needsWitnesses {
		deadline = deadline.Add(sparePeerTimeout - coldStartTimeout)
	}
	missing := a.host.GetOtherOwners() &^ reserved
	if h.IsDue(deadline) {
		a.absent, a.hasAwaitedWitnesses = missing, a.hasAwaitedWitnesses || needsWitnesses
	}
	return missing&^a.absent == 0 && (!needsWitnesses || a.hasAwaitedWitnesses || a.query.HasAllAnswers(a.disk.GetTrust()))
}

// checkFirstStart vouches for a new disk if its group had nothing to lose. Every owner must
// answer, because any one may have the only log that says otherwise, or the only fence of an earlier disk.
func (a *run) checkFirstStart() {
	if a.disk.IsNew() && a.query.HasHistory() {
		a.disk.isVouched = false
	}
	if a.disk.GetTrust() != quorum.New || a.query.HasHistory() || a.peers.GetReserved() != a.host.GetOtherOwners() {
		return
	}
	if _, isMissing := a.query.FindMissingFirstStartGroup(); !isMissing {
		a.disk.markVouched()
	}
}

// needsRestore reports whether two attempts have found the same fatal loss. The replies
// of one attempt may be from different times, at each of which fewer disks were stale.
func (a *run) needsRestore() bool {
	return a.peers.IsLossFatal(a.peers.FindLoss().Intersect(a.earlierLoss))
}

// recordNewLoss reports whether the attempt is the first to find a fatal loss, which the next one must confirm.
func (a *run) recordNewLoss() (isNew bool) {
	loss := a.peers.FindLoss()
	if isNew = a.peers.IsLossFatal(loss) && !a.needsRestore(); isNew {
		a.earlierLoss = loss
	}
	return isNew
}
