package registrylog

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	heartbeatInterval = time.Second
	pullTimeout       = 100 * time.Millisecond
	// A node receives a push from each neighbor, so only small suffixes are pushed.
	maxPushBytes = 8 << 10
	maxPullBytes = 1<<20 + registry.MaxUpdateBytes
	// maxOpenPulls bounds the memory for peers that pull old entries. The others ask again.
	maxOpenPulls = 4
	// relayVisitsPerHeartbeat connects a relay to 120 groups within 15 s.
	relayVisitsPerHeartbeat = 8
)

type gossipState struct {
	isAnnounced    bool
	pushedSize     uint64
	nextHeartbeat  time.Time
	heartbeatCount int
	groupList      groupList
	// pullDeadline limits the node to one pull at a time.
	pullDeadline time.Time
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
		neighbors = l.addPeer(neighbors, h.GetOwner(h.Group, slot))
	}
	groups := l.listGroups()
	own, _ := slices.BinarySearch(groups, h.Group)
	for _, index := range []int{own + 1, 2 * own, 2*own + 1} {
		neighbors = l.addPeer(neighbors, h.GetOwner(groups[index%len(groups)], h.Slot))
	}
	return neighbors
}

// addPeer appends peer unless it is this node or already in peers.
func (l *Log) addPeer(peers []host.Peer, peer host.Peer) []host.Peer {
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

// flood spreads a fact to every node. Its origin sends to all neighbors. Any other
// node sends to one owner of its own group, since each also receives it from other groups.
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
	return &wire.Gossip{Checkpoint: l.host.Registry.Checkpoint(), AddressBookVersion: l.addressBook.book.Version}
}

// AnnounceToGroup makes the other owners send what this node lacks, ahead of
// their answers to its next messages.
func (l *Log) AnnounceToGroup() {
	l.host.Broadcast(l.host.Group, bitset.Only(l.host.Slot), l.buildGossip())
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
		peers = l.addPeer(peers, l.host.GetOwner(topology.RegistryGroup, slot))
	}
	return peers
}

// openBarrierConnections makes a registry owner visit every node in turn, and
// more often the nodes that it asks as a relay.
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

// Observe compares a peer's checkpoint with the local log, and reports whether
// the log contains it. If the peer is ahead, it starts to pull the suffix.
func (l *Log) Observe(from host.Peer, checkpoint *registry.Checkpoint) bool {
	h := l.host
	if checkpoint.Size <= h.Registry.Size() {
		local := h.Registry.CheckpointAt(checkpoint.Size)
		if local != *checkpoint {
			h.Send(from, l.buildFork(local.Size, false))
		}
		return local == *checkpoint
	}
	if h.IsDue(l.gossip.pullDeadline) {
		l.gossip.pullDeadline = h.Now.Add(pullTimeout)
		h.Send(from, &wire.LogPull{StartIndex: h.Registry.Size()})
	} else {
		source := from
		l.gossip.nextSource, l.gossip.nextSize = &source, checkpoint.Size
	}
	return false
}

func (l *Log) resumePull() {
	if source := l.gossip.nextSource; source != nil && l.host.IsDue(l.gossip.pullDeadline) {
		l.gossip.nextSource = nil
		if l.gossip.nextSize > l.host.Registry.Size() {
			l.Observe(*source, &registry.Checkpoint{Size: l.gossip.nextSize})
		}
	}
}

func (l *Log) handleGossip(from host.Peer, m *wire.Gossip) {
	if m.AddressBookVersion < l.addressBook.book.Version {
		l.host.Send(from, &l.addressBook.message)
	}
	// A replacement gets its recovery replies only after this node has its address.
	lacksAddressBook := m.AddressBookVersion > l.addressBook.book.Version
	// A node with the shorter log must not answer, or two nodes would answer each other forever.
	if l.Observe(from, &m.Checkpoint) && (m.Checkpoint.Size < l.host.Registry.Size() || lacksAddressBook) {
		l.host.Send(from, l.buildGossip())
	}
}

func (l *Log) handlePull(from host.Peer, m *wire.LogPull) {
	state := l.host.Registry
	start := min(m.StartIndex, state.Size())
	if _, isRecent := l.findRecentEntries(start, 0); !isRecent && l.gossip.openPullCount >= maxOpenPulls {
		return
	}
	l.gossip.openPullCount++
	l.ReadEntries(start, maxPullBytes, func(entries [][]byte, err error) {
		l.gossip.openPullCount--
		if err == nil {
			l.host.Send(from, &wire.LogEntries{Start: state.CheckpointAt(start), Entries: entries, Latest: state.Checkpoint()})
		}
	})
}

// buildEntries returns as many entries from start on as are in memory and fit in
// maxBytes. The receiver pulls the others.
func (l *Log) buildEntries(start uint64, maxBytes int) *wire.LogEntries {
	entries, _ := l.findRecentEntries(start, maxBytes)
	return &wire.LogEntries{Start: l.host.Registry.CheckpointAt(start), Entries: entries, Latest: l.host.Registry.Checkpoint()}
}

// pushEntries forwards new entries without waiting for the local disk: a chosen
// entry is already durable at a majority of the acceptors.
func (l *Log) pushEntries() {
	if size := l.host.Registry.Size(); l.gossip.pushedSize < size {
		message := l.buildEntries(l.gossip.pushedSize, maxPushBytes)
		for _, submitter := range l.listSubmitters() {
			l.host.Send(submitter, message)
		}
		l.flood(message, l.host.Group == topology.RegistryGroup)
		l.gossip.pushedSize = size
	}
}

func (l *Log) handleEntries(from host.Peer, m *wire.LogEntries) {
	state := l.host.Registry
	if l.host.Layout.Group(from.Node) == l.host.Group {
		slot := l.host.Layout.Slot(from.Node)
		l.gossip.ownerSizes[slot] = max(l.gossip.ownerSizes[slot], m.Latest.Size)
	}
	if l.splitView != nil || !l.Observe(from, &m.Start) {
		return
	}
	for offset, entry := range m.Entries {
		switch index := m.Start.Size + uint64(offset); {
		case index == state.Size():
			l.appendEntry(entry)
			l.gossip.pullDeadline = time.Time{}
		case index < state.Size() && state.CheckpointAt(index).Extend(entry) != state.CheckpointAt(index+1):
			l.host.Send(from, l.buildFork(index+1, false))
			return
		}
	}
	l.Observe(from, &m.Latest)
	l.resumePull()
}
