package registrylog

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

type gossipState struct {
	isAnnounced    bool
	pushedSize     uint64
	nextHeartbeat  time.Time
	heartbeatCount int
	groupList      groupList
	// pullDeadline limits the node to one pull at a time.
	pullDeadline time.Time
	// pullBackoff is added to the timeout of the next pull.
	pullBackoff time.Duration
	// nextSource showed nextSize entries while a pull was outstanding.
	nextSource *host.Peer
	nextSize   uint64
	// openPullCount is the number of peers' pulls that wait for the disk.
	openPullCount int
	// ownerSizes has, by slot, the longest log from which an owner of this group sent entries.
	ownerSizes [topology.MaxReplicas]uint64
}

// getNeighbors returns the group's other owners and one owner each of groups
// g+1, 2g and 2g+1. The last two form a de Bruijn graph, whose diameter is
// logarithmic in the group count; the first adds a ring around a failed group.
// These numbers count only the groups that are not retired.
func (l *Log) getNeighbors() []host.Peer {
	h := l.host
	neighbors := make([]host.Peer, 0, h.Layout.Replicas+2)
	for slot := range h.Layout.Replicas {
		neighbors = l.appendPeer(neighbors, h.GetOwner(h.Group, slot))
	}
	groups := l.listGroups()
	own, _ := slices.BinarySearch(groups, h.Group)
	for _, index := range []int{own + 1, 2 * own, 2*own + 1} {
		neighbors = l.appendPeer(neighbors, h.GetOwner(groups[index%len(groups)], h.Slot))
	}
	return neighbors
}

// appendPeer appends peer unless it is this node or already in peers.
func (l *Log) appendPeer(peers []host.Peer, peer host.Peer) []host.Peer {
	if peer.Node == l.host.ID || slices.Contains(peers, peer) {
		return peers
	}
	return append(peers, peer)
}

func (l *Log) sendToNeighbors(message wire.Message) {
	for _, neighbor := range l.getNeighbors() {
		l.host.Send(neighbor, message)
	}
}

// flood passes message on toward every node. The node at which it originates sends it to
// all neighbors. Any other node sends it to its neighbors in other groups, but to only one
// owner of its own group, because each of those also receives it from other groups.
func (l *Log) flood(message wire.Message, isOrigin bool) {
	h := l.host
	next := h.GetOwner(h.Group, (h.Slot+1)%h.Layout.Replicas)
	for _, neighbor := range l.getNeighbors() {
		if isOrigin || neighbor == next || h.Layout.Group(neighbor.Node) != h.Group {
			h.Send(neighbor, message)
		}
	}
}

func (l *Log) buildGossip() *wire.Gossip {
	return &wire.Gossip{
		Checkpoint: l.host.Registry.Checkpoint(), UnixMilli: uint64(l.host.Now.UnixMilli()),
		AddressBookVersion: l.addressBook.book.Version, AddressBookHash: l.hashAddressBooks(), VotedEnd: l.tail.votedEnd,
	}
}

// AnnounceToGroup makes the other owners send what this node lacks, ahead of
// their answers to its next messages.
func (l *Log) AnnounceToGroup() {
	h := l.host
	h.Broadcast(h.Group, bitset.Only(h.Slot), l.buildGossip())
}

// announceOnce compares logs with every neighbor after a start.
func (l *Log) announceOnce() {
	if !l.gossip.isAnnounced {
		l.gossip.isAnnounced = true
		l.sendToNeighbors(l.buildGossip())
	}
}

// tickGossip repairs lost pushes, with one peer per heartbeat.
func (l *Log) tickGossip() {
	l.resumePull()
	if !l.host.IsDue(l.gossip.nextHeartbeat) {
		return
	}
	l.gossip.nextHeartbeat = l.host.Now.Add(heartbeatInterval)
	l.gossip.heartbeatCount++
	l.openBarrierConnections()
	if peers := l.listHeartbeatPeers(); len(peers) > 0 {
		// The offset keeps nodes that started together from dialing one peer at once.
		peer := peers[(l.gossip.heartbeatCount+int(l.host.ID))%len(peers)]
		l.host.Send(peer, l.buildGossip())
		l.repeatProofs(peer)
	}
}

// listHeartbeatPeers includes the registry owners, so that a node's first proof
// does not wait for handshakes.
func (l *Log) listHeartbeatPeers() []host.Peer {
	peers := l.getNeighbors()
	for slot := range l.host.Layout.Replicas {
		peers = l.appendPeer(peers, l.host.GetOwner(topology.RegistryGroup, slot))
	}
	return peers
}

// openBarrierConnections keeps a registry owner connected to the nodes that a barrier asks,
// so that none waits for a handshake. Each heartbeat greets one group in round robin, and
// several of the owners at this node's slot, which it asks as a relay.
func (l *Log) openBarrierConnections() {
	h, count := l.host, l.gossip.heartbeatCount
	others := l.listGroups()[1:]
	if h.Group != topology.RegistryGroup || len(others) == 0 {
		return
	}
	selectGroup := func(index int) topology.GroupID { return others[index%len(others)] }
	h.Broadcast(selectGroup(count), bitset.Only(h.Slot), l.buildGossip())
	for offset := range min(relayVisitsPerHeartbeat, len(others)) {
		h.Send(h.GetOwner(selectGroup(count*relayVisitsPerHeartbeat+offset), h.Slot), l.buildGossip())
	}
}

func (l *Log) sendNewerAddressBook(to host.Peer, announced *wire.Gossip) {
	if announced.AddressBookVersion < l.addressBook.book.Version {
		l.SendAddressBook(to)
	}
}

func (l *Log) handleGossip(from host.Peer, m *wire.Gossip) {
	l.sendNewerAddressBook(from, m)
	l.sendDivergentBooks(from, m)
	l.compareTail(from.Node, m)
	if !l.Observe(from, &m.Checkpoint) {
		return // If the node with the shorter log answered, two nodes would answer each other forever.
	}
	l.clearSuspicion(from.Node)
	lacksAddressBook := m.AddressBookVersion > l.addressBook.book.Version
	if m.Checkpoint.Size < l.host.Registry.Size() || lacksAddressBook {
		l.host.Send(from, l.buildGossip())
	}
}
