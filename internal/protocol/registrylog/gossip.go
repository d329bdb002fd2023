package registrylog

import (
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
	// pullDeadline limits the node to one pull at a time.
	pullDeadline time.Time
	// pullBackoff is added to the timeout of the next pull.
	pullBackoff time.Duration
	// nextSource showed nextSize entries while a pull was outstanding.
	nextSource *host.Peer
	nextSize   uint64
	// openPullCount is the number of peers' pulls that wait for the disk.
	openPullCount int
}

func (l *Log) buildGossip() *wire.Gossip {
	return &wire.Gossip{
		Checkpoint: l.host.Registry.Checkpoint(), UnixMilli: uint64(l.host.Now.UnixMilli()),
		AddressBookVersion: l.Members.GetAddressBook().Version, AddressBookHash: l.Members.HashAddressBooks(), VotedEnd: l.Entries.getVotedEnd(),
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
		l.Members.SendToNeighbors(l.buildGossip())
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
	if peers := l.Members.ListHeartbeatPeers(); len(peers) > 0 {
		// The offset keeps nodes that started together from dialing one peer at once.
		peer := peers[(l.gossip.heartbeatCount+int(l.host.ID))%len(peers)]
		l.host.Send(peer, l.buildGossip())
		l.Proofs.RepeatProofs(peer)
	}
}

// openBarrierConnections keeps a registry owner connected to the nodes that a barrier asks,
// so that none waits for a handshake. Each heartbeat greets one group in round robin, and
// several of the owners at this node's slot, which it asks as a relay.
func (l *Log) openBarrierConnections() {
	h, count := l.host, l.gossip.heartbeatCount
	others := l.Members.ListGroups()[1:]
	if h.Group != topology.RegistryGroup || len(others) == 0 {
		return
	}
	selectGroup := func(index int) topology.GroupID { return others[index%len(others)] }
	h.Broadcast(selectGroup(count), bitset.Only(h.Slot), l.buildGossip())
	for offset := range min(relayVisitsPerHeartbeat, len(others)) {
		h.Send(h.GetOwner(selectGroup(count*relayVisitsPerHeartbeat+offset), h.Slot), l.buildGossip())
	}
}

func (l *Log) handleGossip(from host.Peer, m *wire.Gossip) {
	l.Members.SendNewerAddressBook(from, m)
	l.Members.SendDivergentBooks(from, m)
	l.Entries.compareTail(from.Node, m)
	if !l.Observe(from, &m.Checkpoint) {
		return // If the node with the shorter log answered, two nodes would answer each other forever.
	}
	l.clearSuspicion(from.Node)
	lacksAddressBook := m.AddressBookVersion > l.Members.GetAddressBook().Version
	if m.Checkpoint.Size < l.host.Registry.Size() || lacksAddressBook {
		l.host.Send(from, l.buildGossip())
	}
}
