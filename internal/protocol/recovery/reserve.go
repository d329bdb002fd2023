package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// raiseIncarnation stores incarnation in a vector's element if it is higher.
func (r *Recovery) raiseIncarnation(element *quorum.Incarnation, incarnation quorum.Incarnation) {
	if *element < incarnation {
		*element = incarnation
		r.saveState()
	}
}

// handleReserve serves step 2 of the recovery of the peer at slot.
func (r *Recovery) handleReserve(from host.Peer, slot int, m *wire.Reserve) {
	r.raiseIncarnation(&r.state.Reserved[slot], m.Incarnation)
	r.host.SendWhenDurable(getAddressedPeer(from), &wire.ReserveReply{
		ID: m.ID, OwnerState: r.buildOwnerState(), State: r.state.GroupState,
		Log: r.buildLogHead(r.host.Group), HasHistory: r.hasLoggedHistory(r.host.Group),
	})
}

func (r *Recovery) buildOwnerState() wire.OwnerState {
	owner := wire.OwnerState{Incarnation: r.run.incarnation, Active: r.host.Active, Trust: r.getTrust(), DiskHistory: r.getHistory()}
	owner.HasAcceptedValue = r.hasAcceptedValue(r.host.Slot)
	if r.host.Active || r.hasBegunEarlyVotes() {
		owner.ReportedEnd = r.reporter.reportedEnd
	}
	return owner
}

func (r *Recovery) handleReserveReply(slot int, m *wire.ReserveReply) {
	h, a := r.host, &r.run
	if !r.state.Recovering || m.ID != a.id {
		return
	}
	r.addressCheck.postponeProbe(h.Now)
	a.hasHistory, a.absent = a.hasHistory || m.HasHistory, a.absent&^bitset.Only(slot)
	if r.isAbandoned(m.Log, m.Trust.IsKnownStale()) {
		a.abandoned |= bitset.Only(slot)
		if m.Trust.IsKnownStale() {
			a.abandonedStale |= bitset.Only(slot)
		}
		if m.Log.RestoreID > h.Registry.Groups.GetRestoreID(h.Group) {
			a.laterRestored |= bitset.Only(slot)
		}
		return
	}
	if a.isFencing {
		return // A peer set cannot grow: all its reservations must precede its fences.
	}
	// If the peer knows a higher incarnation, this makes the attempt obsolete.
	if r.joinGroupState(&m.State); m.ID != a.id {
		return
	}
	a.hasPeerState = true
	switch earlier := a.reservations[slot]; {
	case m.State.Reserved[h.Slot] != a.incarnation:
	case earlier == nil || m.Incarnation >= earlier.Incarnation:
		a.reservations[slot] = m
		r.checkLastIncarnation()
	default:
		// The peer's address may have returned to an older copy. The newer one would then never renew its reply.
		r.startAttempt()
	}
}

// renewReservations asks each peer at once whose report may just have overtaken its reply.
func (r *Recovery) renewReservations() {
	h, a, overtaken := r.host, &r.run, r.getResumedPeers()
	if unasked := overtaken &^ a.overtaken; unasked != 0 {
		h.Broadcast(h.Group, ^unasked, &wire.Reserve{ID: a.id, Incarnation: a.incarnation})
	}
	a.overtaken = overtaken
}

// handleFence serves step 3 of the recovery of the peer at slot. Its reply has the state
// that the peer must join, and the end of the log that it must copy.
func (r *Recovery) handleFence(from host.Peer, slot int, m *wire.Fence) {
	h := r.host
	r.raiseIncarnation(&r.state.Fenced[slot], m.Incarnation)
	reply := r.buildProofPage(slot, m)
	if reply == nil {
		return
	}
	if reply.HasMoreProofs {
		h.Send(from, reply)
		return
	}
	reply.Dependency, reply.OwnerState, reply.State = h.DependOn(h.Registry.Size()), r.buildOwnerState(), r.state.GroupState
	reply.IsCursorVoid = r.records.IsCursorVoid(m.Copied)
	reply.Acceptor, reply.AddressBook = r.log.Acceptor.GetState(), r.log.Members.GetSignedAddressBook()
	reply.End = wire.Cursor{Boot: r.records.GetBoot(), Position: h.Store.GetEnd()}
	reply.UnixMilli = uint64(h.Now.UnixMilli())
	h.SendWhenDurable(from, reply)
}

func (r *Recovery) handleFenceReply(slot int, m *wire.FenceReply) {
	a := &r.run
	if !r.state.Recovering || m.ID != a.id || !a.isFencing || !(a.peers &^ a.fenced).Has(slot) || !r.joinProofPage(slot, m) {
		return
	}
	r.joinGroupState(&m.State)
	if m.ID != a.id {
		return
	}
	if m.Incarnation != a.reservations[slot].Incarnation {
		// The peer restarted since step 2, perhaps from an old disk.
		r.startAttempt()
		return
	}
	a.reservations[slot].OwnerState = m.OwnerState
	r.recordAcceptor(slot, m)
	r.log.Handle(host.Peer{Node: r.host.Layout.Owner(r.host.Group, slot)}, &m.AddressBook)
	a.fenced |= bitset.Only(slot)
	if m.IsCursorVoid {
		a.fullyCompared |= bitset.Only(slot)
	}
	r.records.StartCopy(slot, m)
}

func (r *Recovery) joinGroupState(other *wire.GroupState) {
	s := &r.state
	if isForeignFence(other.Fenced[r.host.Slot], s.Progress, s.Started) {
		r.markReplaced("a peer has fenced it for an incarnation that it did not start", "fence", other.Fenced[r.host.Slot])
	}
	before := s.GroupState
	s.Fenced.Join(&other.Fenced)
	s.Reserved.Join(&other.Reserved)
	s.RestoreID = max(s.RestoreID, other.RestoreID)
	if s.GroupState != before {
		r.saveState() // A later reply may acknowledge these values without raising them.
	}
}
