package gossip

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/fork"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/logstore"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Replicator pushes new entries to other nodes, and pulls the ones that this node lacks.
type Replicator struct {
	host      *host.Host
	entries   *logstore.Entries
	addresses AddressBooks
	overlay   *Overlay
	forks     *fork.Detector

	pushedSize uint64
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

// NewReplicator returns a replicator that pushes the entries after those that the log has now.
func NewReplicator(h *host.Host, entries *logstore.Entries, addresses AddressBooks, overlay *Overlay, forks *fork.Detector) *Replicator {
	return &Replicator{host: h, entries: entries, addresses: addresses, overlay: overlay, forks: forks, pushedSize: h.GetRegistry().Size()}
}

// Observe compares a peer's checkpoint with the local log, and reports whether
// the log contains it. If the peer is ahead, it starts to pull the suffix.
func (r *Replicator) Observe(from host.Peer, checkpoint *registry.Checkpoint) bool {
	h := r.host
	if checkpoint.Size <= h.GetRegistry().Size() {
		local := h.GetRegistry().CheckpointAt(checkpoint.Size)
		if local != *checkpoint {
			r.forks.SendFork(from, local.Size, false)
		}
		return local == *checkpoint
	}
	if h.IsDue(r.pullDeadline) {
		r.pullDeadline = h.Now().Add(pullTimeout)
		h.Send(from, &wire.LogPull{StartIndex: h.GetRegistry().Size()})
	} else {
		source := from
		r.nextSource, r.nextSize = &source, checkpoint.Size
	}
	return false
}

// HasQueuedPull reports whether ResumePull has work.
func (r *Replicator) HasQueuedPull() bool { return r.nextSource != nil }

// PostponePull starts no pull for a while, because received entries wait for the check of their
// proofs. Another pull would bring the same ones.
func (r *Replicator) PostponePull() { r.pullDeadline = r.host.Now().Add(heartbeatInterval) }

// ResumePull asks the peer that showed more entries during the last pull, once that has ended.
func (r *Replicator) ResumePull() {
	if source := r.nextSource; source != nil && r.host.IsDue(r.pullDeadline) {
		r.nextSource = nil
		if r.nextSize > r.host.GetRegistry().Size() {
			r.Observe(*source, &registry.Checkpoint{Size: r.nextSize})
		}
	}
}

// HandlePull sends the entries that a peer lacks.
func (r *Replicator) HandlePull(from host.Peer, m *wire.LogPull) {
	state := r.host.GetRegistry()
	start := min(m.StartIndex, state.Size())
	if _, isRecent := r.entries.FindRecent(start, 0); !isRecent && r.openPullCount >= maxOpenPulls {
		return
	}
	r.openPullCount++
	r.entries.Read(start, maxPullBytes, func(entries [][]byte, err error) {
		r.openPullCount--
		if err == nil {
			r.host.Send(from, &wire.LogEntries{Start: state.CheckpointAt(start), Entries: entries, Latest: state.Checkpoint()})
		}
	})
}

// BuildPush returns as many entries from start on as are in memory and fit in
// maxPushBytes. The receiver pulls the others.
func (r *Replicator) BuildPush(start uint64) *wire.LogEntries {
	entries, _ := r.entries.FindRecent(start, maxPushBytes)
	return &wire.LogEntries{Start: r.host.GetRegistry().CheckpointAt(start), Entries: entries, Latest: r.host.GetRegistry().Checkpoint()}
}

// PushEntries forwards new entries, also directly to submitters, without waiting for
// the local disk: a chosen entry is already durable at a majority of the acceptors.
func (r *Replicator) PushEntries(submitters []host.Peer) {
	if size := r.host.GetRegistry().Size(); r.pushedSize < size {
		message := r.BuildPush(r.pushedSize)
		for _, submitter := range submitters {
			r.host.Send(submitter, message)
		}
		r.overlay.Flood(message, r.host.GetGroup() == topology.RegistryGroup)
		r.pushedSize = size
	}
}

// GetOwnerSize returns the longest log from which this group's owner at slot has sent entries.
func (r *Replicator) GetOwnerSize(slot int) uint64 { return r.ownerSizes[slot] }

// HandleEntries appends the pushed or pulled entries that continue the log.
func (r *Replicator) HandleEntries(from host.Peer, m *wire.LogEntries) {
	state := r.host.GetRegistry()
	if r.host.GetLayout().Group(from.Node) == r.host.GetGroup() {
		slot := r.host.GetLayout().Slot(from.Node)
		r.ownerSizes[slot] = max(r.ownerSizes[slot], m.Latest.Size)
	}
	if r.forks.GetConfirmedSplitView() != nil || !r.Observe(from, &m.Start) {
		return
	}
	for offset, entry := range m.Entries {
		switch index := m.Start.Size + uint64(offset); {
		case index == state.Size():
			r.entries.Append(entry)
			r.pullDeadline = time.Time{}
		case index < state.Size() && state.CheckpointAt(index).Extend(entry) != state.CheckpointAt(index+1):
			r.forks.SendFork(from, index+1, false)
			return
		}
	}
	r.Observe(from, &m.Latest)
	r.ResumePull()
}

// HandleGossip compares a peer's log and address book with this node's.
func (r *Replicator) HandleGossip(from host.Peer, m *wire.Gossip) {
	if m.AddressBookVersion < r.addresses.GetBook().Version {
		r.addresses.SendBook(from)
	}
	// A replacement gets its recovery replies only after this node has its address.
	lacksAddressBook := m.AddressBookVersion > r.addresses.GetBook().Version
	// A node with the shorter log must not answer, or two nodes would answer each other forever.
	if r.Observe(from, &m.Checkpoint) && (m.Checkpoint.Size < r.host.GetRegistry().Size() || lacksAddressBook) {
		r.SendSummary(from)
	}
}

// SendSummary tells a peer the size of this node's log and the version of its address book.
func (r *Replicator) SendSummary(to host.Peer) { r.host.Send(to, buildSummary(r.host, r.addresses)) }
