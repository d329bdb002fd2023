package voter

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	// peerPingInterval is the time without a message from a peer after which a vote causes a ping to it.
	peerPingInterval = 150 * time.Millisecond
	// peerPingTimeout exceeds the round trip between two sites, with a fast retransmission.
	peerPingTimeout = 250 * time.Millisecond
)

// peerContact is the state of one peer since its last message.
type peerContact struct {
	nextPingAt time.Time
	// firstPingAt is zero until a ping has been sent.
	firstPingAt time.Time
}

// checkPeers returns clientwire.Vote.SilentPeers, and sends the pings that are due. Direct votes need no message between
// owners, so only an unanswered ping shows that a peer is lost. The peers in this node's own site get none.
func (v *Voter) checkPeers() (silent quorum.Slots) {
	h := v.host
	for slot := range h.Layout.Replicas {
		contact := &v.peers[slot]
		if !contact.firstPingAt.IsZero() && h.IsDue(contact.firstPingAt.Add(peerPingTimeout)) {
			silent |= bitset.Only(slot)
		}
		if !h.IsDue(contact.nextPingAt) {
			continue
		}
		contact.nextPingAt = h.Now.Add(peerPingInterval)
		book, peer := v.log.Members.GetAddressBook(), h.GetOwner(h.Group, slot)
		if own, other := book.Find(h.ID), book.Find(peer.Node); own != nil && other != nil && own.Site != other.Site {
			h.Send(peer, &wire.Ping{})
			if contact.firstPingAt.IsZero() {
				contact.firstPingAt = h.Now
			}
		}
	}
	return silent
}

// HandlePeerMessage notes any message from a node, which may belong to any group, and answers a ping.
func (v *Voter) HandlePeerMessage(from host.Peer, message wire.Message) {
	h := v.host
	if h.Layout.Group(from.Node) != h.Group {
		return
	}
	v.peers[h.Layout.Slot(from.Node)] = peerContact{nextPingAt: h.Now.Add(peerPingInterval)}
	if ping, isPing := message.(*wire.Ping); isPing && !ping.IsEcho {
		h.Send(from, &wire.Ping{IsEcho: true})
	}
}
