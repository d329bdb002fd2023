package recovery

import (
	"fmt"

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
	case !h.IsActive() || m.Vector[h.GetSlot()] <= h.GetVector()[h.GetSlot()]:
	case m.IsUnchecked:
		h.GetLogger().Warn("recovering again, because a recovering peer has fenced this incarnation", "peer", from.Node)
		r.recoverAbove(m.Vector[h.GetSlot()])
	default:
		h.Fail(fmt.Errorf("%s has fenced incarnation %d with %d: %w", from.Node, h.GetVector()[h.GetSlot()], m.Vector[h.GetSlot()], host.ErrSuperseded))
	}
}

// recoverAbove makes an active node recover again, with an incarnation above fenced.
func (r *Recovery) recoverAbove(fenced quorum.Incarnation) {
	r.membership.RaiseReserved(r.host.GetSlot(), fenced)
	r.restartRecovery()
}

// requestNewIncarnations ends a deadlock: this node cannot count the reply of an
// active peer that it has fenced, and no active node may know of that fence. It
// happens when a node's address returns to its older copy.
//
// This node's disk is unchecked, so it only asks the peer to recover again. It
// asks only a minority, and only while every owner runs, so that recovery can end.
func (r *Recovery) requestNewIncarnations() {
	h, reservations := r.host, r.attempt.reservations
	fenced, hasEveryReply := reservations.FindSuperseded()
	if hasEveryReply && fenced.Count() < h.GetLayout().Majority() && reservations.GetComplete().Count() < h.GetLayout().RecoveryQuorum() {
		h.Broadcast(h.GetGroup(), ^fenced, &wire.Superseded{Vector: r.membership.GetVector(), IsUnchecked: true})
	}
}
