package barrier

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Relay is a registry owner's work as a relay. The registry owner that runs a barrier,
// the requester, must hear from a majority of every affected group. To share that work, each
// other registry owner asks the owners at its own slot, and forwards their replies unchanged.
// To the requester, a slow relay therefore looks like one slow owner in each group.
//
// Each wire.Relay gets at most one reply. Confirmations therefore collect for a round
// trip, and the requester receives a few packets instead of one per group.
type Relay struct {
	host        *host.Host
	log         Log
	requester   host.Peer
	isRequested bool
	// confirmations has at most one element per group.
	confirmations []wire.Confirmation
}

// NewRelay returns a relay that nobody has asked yet.
func NewRelay(h *host.Host, log Log) *Relay { return &Relay{host: h, log: log} }

// HandleRequest asks the owners at this node's slot for the requester.
func (r *Relay) HandleRequest(from host.Peer, m *wire.Relay) {
	if m.StartIndex <= r.host.GetRegistry().Size() {
		r.requester, r.isRequested = from, true
		askOwners(r.host, r.log, m.Groups, r.host.GetSlot(), m.StartIndex)
	}
}

// QueueConfirmation keeps the reply of an owner at this node's slot for the requester.
func (r *Relay) QueueConfirmation(confirmation wire.Confirmation) {
	if r.host.GetLayout().Slot(confirmation.Node) == r.host.GetSlot() {
		isReplaced := func(queued wire.Confirmation) bool { return queued.Node == confirmation.Node }
		r.confirmations = append(slices.DeleteFunc(r.confirmations, isReplaced), confirmation)
	}
}

// ForwardConfirmations answers the open request, once there is a confirmation.
func (r *Relay) ForwardConfirmations() {
	if r.isRequested && len(r.confirmations) > 0 {
		r.host.Send(r.requester, &wire.RelayReply{Confirmations: r.confirmations})
		r.isRequested, r.confirmations = false, nil
	}
}
