package registrylog

import (
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// forkState is what a node knows of registry logs that differ from its own.
//
// A restore of the registry group continues the longest surviving log, and so
// abandons every entry that existed only on other disks. Of two different logs,
// the one with the earlier restore is therefore obsolete. Any other difference is
// a split view, which no node can resolve. See journal/stray-copies.md.
type forkState struct {
	// orderedRestoreID is the registry group's latest restore order that named
	// this process. The order precedes that restore's entry in the log.
	orderedRestoreID uint64
	// suspected is a split view between this node and a peer that are both recovering.
	// The recovery continues. Its success clears suspected, and so does suspectedUntil.
	suspected      error
	suspectedUntil time.Time
	// reported has the nodes whose forks are already in the process log.
	reported map[topology.NodeID]bool
}

// GetSplitView returns an error if this node must hold because another node
// showed a different log.
func (l *Log) GetSplitView() error {
	if l.splitView == nil && !l.host.Active && !l.host.IsDue(l.fork.suspectedUntil) {
		return l.fork.suspected
	}
	return l.splitView
}

// ObserveRestoreOrder records a restore order that names this process.
func (l *Log) ObserveRestoreOrder(restoreID uint64) {
	if l.host.Group == topology.RegistryGroup {
		l.fork.orderedRestoreID = max(l.fork.orderedRestoreID, restoreID)
	}
}

func (l *Log) getRegistryRestoreID() uint64 {
	return max(l.fork.orderedRestoreID, l.host.Registry.GetRestoreID(topology.RegistryGroup))
}

// buildFork describes this node to a peer whose first size entries differ.
func (l *Log) buildFork(size uint64, isReply bool) *wire.Fork {
	h := l.host
	return &wire.Fork{Checkpoint: h.Registry.CheckpointAt(size), RestoreID: l.getRegistryRestoreID(), Active: h.Active, IsReply: isReply}
}

func (l *Log) handleFork(from host.Peer, m *wire.Fork) {
	h, size := l.host, m.Checkpoint.Size
	if size > h.Registry.Size() || h.Registry.CheckpointAt(size) == m.Checkpoint {
		return // the message was meant for another process of this node
	}
	if !m.IsReply {
		h.Send(from, l.buildFork(size, true))
	}
	difference := fmt.Errorf("at registry log size %d, %s has head %x and this node has %x",
		size, from.Node, m.Checkpoint.Head, h.Registry.CheckpointAt(size).Head)
	switch ownRestoreID := l.getRegistryRestoreID(); {
	case m.RestoreID > ownRestoreID && !h.Active:
		l.sendAllProofs(from)
		h.Fail(fmt.Errorf("%w: %s has restore %d, and %w", host.ErrObsoleteDisk, from.Node, m.RestoreID, difference))
	case m.RestoreID > ownRestoreID && m.Active:
		// An active node's disk may hold acknowledged records, so one peer's
		// message must not reset it.
		l.reportSplitView(fmt.Errorf("%w; this node missed restore %d, so restart it to refill its disk", difference, m.RestoreID))
	case m.RestoreID == ownRestoreID && m.Active:
		l.reportSplitView(difference)
	case m.RestoreID == ownRestoreID && !h.Active:
		l.fork.suspected, l.fork.suspectedUntil = fmt.Errorf("split view: %w", difference), h.Now.Add(suspicionTimeout)
	default:
		l.logIgnoredFork(from.Node, difference)
	}
}

// sendAllProofs passes on the evidence of an obsolete log. A proof is valid in
// any log, and this disk may have the only copy.
func (l *Log) sendAllProofs(to host.Peer) {
	proofs := l.ListUnloggedProofs()
	for _, logged := range l.host.Registry.ListEvidence() {
		proofs = append(proofs, logged.Evidence)
	}
	for chunk := range slices.Chunk(proofs, maxProofsPerMessage) {
		l.host.Send(to, &wire.Proofs{Evidence: chunk})
	}
}

func (l *Log) reportSplitView(err error) {
	if l.splitView == nil {
		l.splitView = fmt.Errorf("split view: %w", err)
		l.host.Logger.Error("holding all traffic", "error", l.splitView)
	}
}

func (l *Log) logIgnoredFork(node topology.NodeID, difference error) {
	if l.fork.reported == nil {
		l.fork.reported = make(map[topology.NodeID]bool)
	}
	if !l.fork.reported[node] {
		l.fork.reported[node] = true
		l.host.Logger.Warn("ignored the registry log of a peer that is recovering or missed a restore", "peer", node, "error", difference)
	}
}
