package barrier

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// relayState is a registry owner's work as a relay. The registry owner that runs a barrier,
// the requester, must hear from a majority of every affected group. To share that work, each
// other registry owner asks the owners at its own slot, and forwards their replies unchanged.
// To the requester, a slow relay therefore looks like one slow owner in each group.
//
// Each wire.Relay gets at most one reply. Confirmations therefore collect for a round
// trip, and the requester receives a few packets instead of one per group.
type relayState struct {
	requester   host.Peer
	isRequested bool
	// confirmations has at most one element per group.
	confirmations []wire.Confirmation
}

// canRelay reports whether the registry owner at slot is another node and appears to run.
// A running one pushes every new entry to this node, so its known log size stays current.
func (t *Tracker) canRelay(slot int) bool {
	return slot != t.host.Slot && t.ownerSizes[slot]+maxRelayLag >= t.host.Registry.Size()
}

// ObserveLogSize notes that sender has sent entries from a log of size.
func (t *Tracker) ObserveLogSize(sender topology.NodeID, size uint64) {
	if layout := t.host.Layout; layout.Group(sender) == t.host.Group {
		t.ownerSizes[layout.Slot(sender)] = max(t.ownerSizes[layout.Slot(sender)], size)
	}
}

// HandleRelay asks the owners at this node's slot for the sender.
func (t *Tracker) HandleRelay(from host.Peer, m *wire.Relay) {
	if m.StartIndex <= t.host.Registry.Size() {
		t.relay.requester, t.relay.isRequested = from, true
		t.askOwners(m.Groups, t.host.Slot, m.StartIndex)
	}
}

func (t *Tracker) queueConfirmation(confirmation wire.Confirmation) {
	if t.host.Layout.Slot(confirmation.Node) == t.host.Slot {
		isReplaced := func(queued wire.Confirmation) bool { return queued.Node == confirmation.Node }
		t.relay.confirmations = append(slices.DeleteFunc(t.relay.confirmations, isReplaced), confirmation)
	}
}

// ForwardConfirmations answers the last wire.Relay, once there is something to send.
func (t *Tracker) ForwardConfirmations() {
	if r := &t.relay; r.isRequested && len(r.confirmations) > 0 {
		t.host.Send(r.requester, &wire.RelayReply{Confirmations: r.confirmations})
		*r = relayState{}
	}
}

// HandleRelayReply counts the forwarded confirmations, and asks for more if any are missing.
func (t *Tracker) HandleRelayReply(from host.Peer, m *wire.RelayReply) {
	for _, confirmation := range m.Confirmations {
		t.addConfirmation(confirmation)
	}
	if slices.ContainsFunc(t.entries, func(entry *entryBarriers) bool { return len(entry.waiting) > 0 }) {
		t.host.Send(from, &wire.Relay{Dependency: t.host.DependOn(0)})
	}
}
