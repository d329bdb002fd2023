package recovery

import (
	"fmt"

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
		r.disk.raiseReservation(h.Slot, m.Vector[h.Slot])
		r.restartRecovery()
	default:
		h.Fail(fmt.Errorf("%s has fenced incarnation %d with %d: %w", from.Node, h.Vector[h.Slot], m.Vector[h.Slot], host.ErrSuperseded))
	}
}
