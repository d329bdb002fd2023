package recovery

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// handleSuperseded stops this process when an active peer reports that it is fenced. If the
// peer is recovering, its disk is unchecked, so this node only recovers again.
//
// A stopped process leaves its disk usable. Its restart can fence the other copy only if a
// majority of the peers reaches it at the node's address. Those peers then cannot reach the
// other copy, so two copies cannot keep superseding each other.
func (r *Recovery) handleSuperseded(from host.Peer, m *wire.Superseded) {
	switch h := r.host; {
	case !h.Active || m.Vector[h.Slot] <= h.Vector[h.Slot]:
	case m.IsUnchecked:
		h.Logger.Warn("recovering again, because a recovering peer has fenced this incarnation", "peer", from.Node)
		r.raiseIncarnation(&r.state.Reserved[h.Slot], m.Vector[h.Slot])
		r.restartRecovery()
	default:
		h.Fail(fmt.Errorf("%s has fenced incarnation %d with %d: %w", from.Node, h.Vector[h.Slot], m.Vector[h.Slot], host.ErrSuperseded))
	}
}

// requestNewIncarnations ends a deadlock: this node cannot count the reply of an
// active peer that it has fenced, and no active node may know of that fence. It
// happens when a node's address returns to its older copy.
//
// This node's disk is unchecked, so it only asks the peer to recover again. It asks only a
// minority, and only while every owner runs and the others do not suffice, so that recovery can end.
func (r *Recovery) requestNewIncarnations() {
	h := r.host
	var fenced quorum.Slots
	for slot := range r.getOtherOwners().All() {
		reply := r.run.reservations[slot]
		if reply == nil {
			return
		}
		if reply.Active && reply.Incarnation < r.state.Fenced[slot] {
			fenced |= bitset.Only(slot)
		}
	}
	if fenced.Count() < h.Layout.Majority() && !r.canRecoverFrom(r.getReserved()) {
		h.Broadcast(h.Group, ^fenced, &wire.Superseded{Vector: r.state.Fenced, IsUnchecked: true})
	}
}
