package registrylog

import (
	"slices"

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
func (l *Log) canRelay(slot int) bool {
	return slot != l.host.Slot && l.gossip.ownerSizes[slot]+maxRelayLag >= l.host.Registry.Size()
}

func (l *Log) handleRelay(from host.Peer, m *wire.Relay) {
	if l.splitView == nil && m.StartIndex <= l.host.Registry.Size() {
		l.relay.requester, l.relay.isRequested = from, true
		l.askOwners(m.Groups, l.host.Slot, m.StartIndex)
	}
}

func (l *Log) queueConfirmation(confirmation wire.Confirmation) {
	if l.host.Layout.Slot(confirmation.Node) == l.host.Slot {
		isReplaced := func(queued wire.Confirmation) bool { return queued.Node == confirmation.Node }
		l.relay.confirmations = append(slices.DeleteFunc(l.relay.confirmations, isReplaced), confirmation)
	}
}

func (l *Log) forwardConfirmations() {
	if r := &l.relay; r.isRequested && len(r.confirmations) > 0 {
		l.host.Send(r.requester, &wire.RelayReply{Confirmations: r.confirmations})
		*r = relayState{}
	}
}

func (l *Log) handleRelayReply(from host.Peer, m *wire.RelayReply) {
	for _, confirmation := range m.Confirmations {
		l.addConfirmation(confirmation)
	}
	if slices.ContainsFunc(l.barriers, func(entry *entryBarriers) bool { return len(entry.waiting) > 0 }) {
		l.host.Send(from, &wire.Relay{Dependency: l.host.DependOn(0)})
	}
}
