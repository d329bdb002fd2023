package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/peerset"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func (r *Recovery) handleReserveReply(slot int, m *wire.ReserveReply) {
	h, a := r.host, &r.attempt
	if r.isFinished || m.ID != a.id {
		return
	}
	r.addressCheck.postponeProbe()
	a.answered |= bitset.Only(slot)
	if a.peers != nil {
		r.observations.Join(m.State.Observations...)
		if m.IsComplete && !a.peers.GetChoice().Peers.Has(slot) && r.spareDeadline.IsZero() {
			// A peer set cannot grow, so the attempt is repeated.
			r.spareDeadline = h.Now().Add(sparePeerTimeout)
			r.startAttempt()
		}
		return
	}
	// If the peer knows a higher incarnation, this makes the attempt obsolete.
	r.joinGroupState(&m.State)
	if m.ID == a.id && m.State.Reserved[h.GetSlot()] == r.incarnation {
		a.reservations.Add(slot, m)
	}
}

// choosePeers returns the peer set. ok is false while the reservations do not suffice.
func (r *Recovery) choosePeers() (choice peerset.Choice, ok bool) {
	layout, a := r.host.GetLayout(), &r.attempt
	choice.IsRestoring = r.restoreID > 0
	resumed := a.reservations.GetResumed()
	if complete := a.reservations.GetComplete() &^ resumed; complete.Count() >= layout.RecoveryQuorum() {
		choice.Peers, choice.RequiredCount = complete, layout.RecoveryQuorum()
		hasEveryAnswer := a.reservations.IsHeldByAll() || r.host.IsDue(r.spareDeadline)
		return choice, hasEveryAnswer && !r.isAwaitingPeerReports()
	}
	// Too few owners are complete, so this is a cold start, which copies from all of them.
	// An acknowledged write is on a majority of the disks, so it survives unless a majority
	// of them is stale.
	choice.Peers, choice.RequiredCount = r.host.GetOtherOwners(), layout.Replicas-1
	return choice, a.reservations.IsHeldByAll() && !a.witnesses.IsIncomplete() && resumed == 0 &&
		(choice.IsRestoring || r.getKnownStale().Count() < layout.Majority())
}

// isAwaitingPeerReports reports whether a stale node must still wait for its witnesses
// before it recovers. Its active peers may have been resumed together with it, which only
// the witnesses can show. Witnesses that are down delay it until peerReportsDeadline.
func (r *Recovery) isAwaitingPeerReports() bool {
	return r.membership.IsKnownStale() && r.attempt.witnesses.IsIncomplete() && !r.host.IsDue(r.peerReportsDeadline)
}

// getKnownStale returns the owners whose disks are known to be stale, this node included.
func (r *Recovery) getKnownStale() quorum.Slots {
	stale := r.attempt.reservations.GetKnownStale()
	if r.membership.IsKnownStale() {
		stale |= bitset.Only(r.host.GetSlot())
	}
	return stale
}

func (r *Recovery) handleFenceReply(slot int, m *wire.FenceReply) {
	a := &r.attempt
	if r.isFinished || m.ID != a.id || a.peers == nil || !a.peers.GetUnfenced().Has(slot) {
		return
	}
	r.joinGroupState(&m.State)
	if m.ID != a.id {
		return // the join has restarted the recovery
	}
	if a.peers.HasRestarted(slot, m) {
		// The peer restarted since step 2, perhaps from an old disk.
		r.startAttempt()
		return
	}
	peer := r.host.GetOwner(r.host.GetGroup(), slot)
	r.log.JoinAcceptorState(&m.Acceptor)
	r.log.JoinProofs(peer.Node, m.Proofs)
	r.log.Handle(peer, &m.AddressBook)
	a.peers.AddFence(slot, m)
}

func (r *Recovery) joinGroupState(other *wire.GroupState) {
	if fenced := other.Fenced[r.host.GetSlot()]; r.host.IsActive() && fenced > r.incarnation {
		// After the join, this node's replies would pass for those of the copy that has superseded it.
		r.recoverAbove(fenced)
	}
	r.membership.JoinGroupState(other)
}
