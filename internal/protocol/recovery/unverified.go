package recovery

import (
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// AnswerUnverified tells a process that may not be at its node's address that it is a
// surplus copy, if this node knows that. It changes no state.
func (r *Recovery) AnswerUnverified(from host.Peer, message wire.Message) {
	h := r.host
	switch m := message.(type) {
	case *wire.AddressProbe:
		r.handleAddressProbe(from, m)
	case *wire.Report:
		if h.Active && h.Layout.Group(from.Node) == h.Group && h.Vector[h.Layout.Slot(from.Node)] > m.Incarnation {
			h.Send(from, &wire.Superseded{Vector: *h.Vector})
		}
	}
}
