package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Observe compares a peer's checkpoint with the local log, and reports whether
// the log contains it. If the peer is ahead, it starts to pull the suffix.
func (l *Log) Observe(from host.Peer, checkpoint *registry.Checkpoint) bool {
	h := l.host
	if checkpoint.Size <= h.Registry.Size() {
		local := h.Registry.CheckpointAt(checkpoint.Size)
		if local != *checkpoint {
			h.Send(from, l.buildFork(local.Size, false))
			return false
		}
		l.recordHolder(from.Node, local.Size)
		return true
	}
	if l.isSourceRefused(from.Node) {
		return false
	}
	if h.IsDue(l.gossip.pullDeadline) {
		l.gossip.pullDeadline = h.Now.Add(pullTimeout + l.gossip.pullBackoff)
		l.gossip.pullBackoff = min(pullTimeout+2*l.gossip.pullBackoff, maxPullBackoff)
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

func (l *Log) handlePull(from host.Peer, m *wire.LogPull) {
	state := l.host.Registry
	start := min(m.StartIndex, state.Size())
	if _, isRecent := l.Entries.findRecentEntries(start, 0); !isRecent && l.gossip.openPullCount >= maxOpenPulls {
		return
	}
	l.gossip.openPullCount++
	l.Entries.ReadEntries(start, maxPullBytes, func(entries [][]byte, err error) {
		l.gossip.openPullCount--
		if err == nil {
			l.host.Send(from, l.describeEntries(start, entries))
		}
	})
}

// buildPush returns as many entries from start on as are in memory and fit in
// maxPushBytes. The receiver pulls the others.
func (l *Log) buildPush(start uint64) *wire.LogEntries {
	entries, _ := l.Entries.findRecentEntries(start, maxPushBytes)
	return l.describeEntries(start, entries)
}

func (l *Log) describeEntries(start uint64, entries [][]byte) *wire.LogEntries {
	state := l.host.Registry
	return &wire.LogEntries{
		Start: state.CheckpointAt(start), Entries: entries, Latest: state.Checkpoint(),
		RestoreID: max(l.getRegistryRestoreID(), state.Groups.GetRestoreID(l.host.Group)), IsConfirmed: l.isLogConfirmed(),
		IsUnchecked: l.IsUnchecked(),
	}
}

// pushEntries forwards new entries without waiting for the local disk: a chosen
// entry is already durable at a majority of the acceptors.
func (l *Log) pushEntries() {
	if size := l.host.Registry.Size(); l.gossip.pushedSize < size {
		message := l.buildPush(l.gossip.pushedSize)
		for _, submitter := range l.Proofs.ListSubmitters() {
			l.host.Send(submitter, message)
		}
		l.Members.Flood(message, l.host.Group == topology.RegistryGroup)
		l.gossip.pushedSize = size
	}
}

func (l *Log) handleEntries(from host.Peer, m *wire.LogEntries) {
	state := l.host.Registry
	l.Barriers.ObserveLogSize(from.Node, m.Latest.Size)
	if l.fork.splitView != nil || l.lacksRequiredRestore(m) || !l.Observe(from, &m.Start) {
		return
	}
	size := state.Size()
	for offset, entry := range m.Entries {
		switch index := m.Start.Size + uint64(offset); {
		case index == state.Size():
			if index == size && (!l.admitSource(from, m) || !l.admitEntries(from, m, m.Entries[offset:])) {
				return
			}
			l.Entries.appendEntry(entry)
		case index < state.Size() && state.CheckpointAt(index).Extend(entry) != state.CheckpointAt(index+1):
			l.host.Send(from, l.buildFork(index+1, false))
			return
		}
	}
	if state.Size() > size {
		l.source.checkedSize = state.Size() // The successors are from this node's own disk.
	}
	if state.Size() > size && state.Checkpoint() == m.Latest {
		l.Entries.appendSuccessors()
	}
	if state.Size() > size {
		// Repeated pulls may still occupy the link, so the next one keeps a part of the backoff.
		l.gossip.pullDeadline, l.gossip.pullBackoff = time.Time{}, l.gossip.pullBackoff/4
	}
	l.Observe(from, &m.Latest)
	l.resumePull()
}
