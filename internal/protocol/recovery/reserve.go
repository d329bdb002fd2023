package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/peerset"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// handleReserve serves step 2 of the recovery of the peer at slot.
func (r *Recovery) handleReserve(from host.Peer, slot int, m *wire.Reserve) {
	r.disk.raiseReservation(slot, m.Incarnation)
	r.reports.ShareObservations(getAddressedPeer(from))
	r.host.SendWhenDurable(getAddressedPeer(from), &wire.ReserveReply{
		ID: m.ID, OwnerState: r.incarnation.buildOwnerState(), State: r.disk.state.GroupState,
		Log: r.disk.buildLogHead(r.host.Group), HasHistory: witness.HasLoggedHistory(r.host, r.host.Group),
	})
}

func (r *Recovery) handleReserveReply(slot int, m *wire.ReserveReply) {
	h, a := r.host, &r.run
	if !r.disk.state.Recovering || m.ID != a.id {
		return
	}
	r.addressCheck.postponeProbe()
	a.query.AddHistory(m.HasHistory)
	a.absent &^= bitset.Only(slot)
	if r.disk.isAbandoned(m.Log, m.Trust.IsKnownStale()) {
		a.peers.AddAbandoned(slot, m)
		return
	}
	if a.fencing.isStarted {
		return // A peer set cannot grow: all its reservations must precede its fences.
	}
	// If the peer knows a higher incarnation, this makes the attempt obsolete.
	if r.joinGroupState(&m.State); m.ID != a.id {
		return
	}
	a.hasPeerState = true
	switch {
	case m.State.Reserved[h.Slot] != r.incarnation.number:
	case a.peers.AddReply(slot, m):
		r.checkLastIncarnation()
	default:
		// The peer's address may have returned to an older copy. The newer one would then never renew its reply.
		r.startAttempt()
	}
}

// handleFence serves step 3 of the recovery of the peer at slot. Its reply has the state
// that the peer must join, and the end of the log that it must copy.
func (r *Recovery) handleFence(from host.Peer, slot int, m *wire.Fence) {
	h := r.host
	r.disk.raiseFence(slot, m.Incarnation)
	reply := r.proofPages.buildPage(slot, m)
	if reply == nil {
		return
	}
	if reply.HasMoreProofs {
		h.Send(from, reply)
		return
	}
	reply.Dependency, reply.OwnerState, reply.State = h.DependOn(h.Registry.Size()), r.incarnation.buildOwnerState(), r.disk.state.GroupState
	reply.IsCursorVoid = r.records.IsCursorVoid(m.Copied)
	reply.Acceptor, reply.AddressBook = r.log.Acceptor.GetState(), r.log.Members.GetSignedAddressBook()
	reply.End = wire.Cursor{Boot: r.records.GetBoot(), Position: h.Store.GetEnd()}
	reply.UnixMilli = uint64(h.Now.UnixMilli())
	h.SendWhenDurable(from, reply)
}

func (r *Recovery) handleFenceReply(slot int, m *wire.FenceReply) {
	a := &r.run
	if !r.disk.state.Recovering || m.ID != a.id || !a.fencing.getUnfenced().Has(slot) || !a.fencing.joinProofPage(slot, m) {
		return
	}
	r.joinGroupState(&m.State)
	if m.ID != a.id {
		return
	}
	if !a.peers.UpdateOwner(slot, m.OwnerState) {
		// The peer restarted since step 2, perhaps from an old disk.
		r.startAttempt()
		return
	}
	a.acceptors.addRegister(a.peers.JudgeOwner(slot), m)
	r.log.Handle(host.Peer{Node: r.host.Layout.Owner(r.host.Group, slot)}, &m.AddressBook)
	a.fencing.startCopy(slot, m)
}

func (r *Recovery) joinGroupState(other *wire.GroupState) {
	if fence := other.Fenced[r.host.Slot]; peerset.IsForeignFence(fence, r.GetProgress(), r.ListStarted()) {
		r.markReplaced("a peer has fenced it for an incarnation that it did not start", "fence", fence)
	}
	r.disk.joinGroupState(other)
}
