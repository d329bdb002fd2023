package registrylog

import (
	"fmt"
	"maps"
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
// a split view, which no node can resolve. See journal/decisions/stray-copies.md.
type forkState struct {
	// splitView is permanent.
	splitView error
	// suspected is a split view between this node and a peer that are both recovering.
	// The recovery continues. Its success clears suspected, and so do suspectedUntil and a matching log at suspectedNode.
	suspected      error
	suspectedUntil time.Time
	suspectedNode  topology.NodeID
	// laterRestores has the recovering nodes whose logs differ and have a later restore, until their logs match or they stop.
	laterRestores map[topology.NodeID]laterRestore
	// requiredRestoreID has made this node's last store obsolete. It applies until requiredUntil.
	requiredRestoreID uint64
	requiredUntil     time.Time
	// reported has the nodes whose forks are already in the process log.
	reported map[topology.NodeID]bool
}

type laterRestore struct {
	err    error
	expiry time.Time
}

func (l *Log) expireLaterRestores() {
	maps.DeleteFunc(l.fork.laterRestores, func(_ topology.NodeID, shown laterRestore) bool { return l.host.IsDue(shown.expiry) })
}

// GetSplitView returns an error if this node must hold because another node
// showed a different log.
func (l *Log) GetSplitView() error {
	switch {
	case l.fork.splitView != nil:
		return l.fork.splitView
	case l.MayBeAbandoned():
		return l.fork.laterRestores[slices.Min(slices.Collect(maps.Keys(l.fork.laterRestores)))].err
	case !l.host.Active && !l.host.IsDue(l.fork.suspectedUntil):
		return l.fork.suspected
	}
	return nil
}

// MayBeAbandoned reports whether this node is recovering, and too few others have shown a later restore to
// tell whose log is obsolete. The node may then recover only from active peers.
func (l *Log) MayBeAbandoned() bool { return !l.host.Active && len(l.fork.laterRestores) > 0 }

// ConfirmLog is called at the end of a recovery.
func (l *Log) ConfirmLog() {
	l.fork.laterRestores = nil
	l.Entries.abandonTail()
}

func (l *Log) clearSuspicion(node topology.NodeID) {
	delete(l.fork.laterRestores, node)
	if l.fork.suspectedNode == node {
		l.fork.suspectedUntil = time.Time{}
	}
}

// buildFork describes this node to a peer whose first size entries differ.
func (l *Log) buildFork(size uint64, isReply bool) *wire.Fork {
	h := l.host
	return &wire.Fork{Checkpoint: h.Registry.CheckpointAt(size), RestoreID: l.getRegistryRestoreID(), Active: l.hasCheckedLog(), IsReply: isReply}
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
	case m.RestoreID > ownRestoreID && !l.hasCheckedLog():
		l.handleLaterRestore(from.Node, m, fmt.Errorf("%s has restore %d, and %w", from.Node, m.RestoreID, difference))
	case m.RestoreID > ownRestoreID && m.Active:
		// An active node's disk may hold acknowledged records, so one peer's
		// message must not reset it.
		l.reportSplitView(fmt.Errorf("%w; this node missed restore %d, so restart it to refill its disk", difference, m.RestoreID))
	case m.RestoreID == ownRestoreID && m.Active:
		l.reportSplitView(difference)
	case m.RestoreID == ownRestoreID && !h.Active:
		l.fork.suspected, l.fork.suspectedUntil = fmt.Errorf("split view: %w", difference), h.Now.Add(suspicionTimeout)
		l.fork.suspectedNode = from.Node
	default:
		l.logIgnoredFork(from.Node, difference)
	}
}

// handleLaterRestore sets the store aside if the sender is active, or is one of more owners of one group than may be stale.
// Fewer may have their disks from a rehearsed restore, or from an abandoned one whose clock was later.
func (l *Log) handleLaterRestore(sender topology.NodeID, m *wire.Fork, cause error) {
	layout, f, isActive := l.host.Layout, &l.fork, m.Active
	if f.laterRestores == nil {
		f.laterRestores = make(map[topology.NodeID]laterRestore)
	}
	err := fmt.Errorf("split view: %w; if that restore was rehearsed or abandoned, empty the data directory of %s, and otherwise this node's", cause, sender)
	f.laterRestores[sender] = laterRestore{err, l.host.Now.Add(laterRestoreTimeout)}
	senderCount := 0
	for node := range f.laterRestores {
		if layout.Group(node) == layout.Group(sender) {
			senderCount++
		}
	}
	if isActive || senderCount > layout.Replicas-layout.Majority() {
		l.Entries.failAsObsolete(cause, m.RestoreID)
	}
}

// RequireRestore makes a node that has just set its store aside ignore the logs from before restoreID for
// a while. It would otherwise pull the abandoned log again, from a peer that has not been told yet.
func (l *Log) RequireRestore(restoreID uint64) {
	l.fork.requiredRestoreID, l.fork.requiredUntil = restoreID, l.host.Now.Add(requiredRestoreTimeout)
}

func (l *Log) lacksRequiredRestore(m *wire.LogEntries) bool {
	return m.RestoreID < l.fork.requiredRestoreID && !l.host.IsDue(l.fork.requiredUntil)
}

func (l *Log) reportSplitView(err error) {
	if l.fork.splitView == nil {
		l.fork.splitView = fmt.Errorf("split view: %w", err)
		l.host.Logger.Error("holding all traffic", "error", l.fork.splitView)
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
