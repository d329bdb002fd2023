// Package fork decides what a node does about a registry log that differs from its own.
package fork

import (
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofcheck"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// suspicionTimeout lets a suspected split view end once the other node has stopped.
// It is five heartbeats, each of which can show the difference again.
const suspicionTimeout = 5 * time.Second

// Detector is what a node knows of registry logs that differ from its own.
//
// A restore of the registry group continues the longest surviving log, and so
// abandons every entry that existed only on other disks. Of two different logs,
// the one with the earlier restore is therefore obsolete. Any other difference is
// a split view, which no node can resolve. See journal/stray-copies.md.
type Detector struct {
	host *host.Host
	// listUnloggedProofs returns the node's proofs that its log lacks.
	listUnloggedProofs func() []certificate.Evidence
	// splitView is permanent once it is set.
	splitView error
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

// NewDetector returns a detector that knows of no fork.
func NewDetector(h *host.Host, listUnloggedProofs func() []certificate.Evidence) *Detector {
	return &Detector{host: h, listUnloggedProofs: listUnloggedProofs, reported: make(map[topology.NodeID]bool)}
}

// GetConfirmedSplitView is GetSplitView without a split view that is only suspected.
func (d *Detector) GetConfirmedSplitView() error { return d.splitView }

// GetSplitView returns an error if this node must hold because another node
// showed a different log.
func (d *Detector) GetSplitView() error {
	if d.splitView == nil && !d.host.IsActive() && !d.host.IsDue(d.suspectedUntil) {
		return d.suspected
	}
	return d.splitView
}

// ObserveRestoreOrder records a restore order that names this process.
func (d *Detector) ObserveRestoreOrder(restoreID uint64) {
	if d.host.GetGroup() == topology.RegistryGroup {
		d.orderedRestoreID = max(d.orderedRestoreID, restoreID)
	}
}

func (d *Detector) getRegistryRestoreID() uint64 {
	return max(d.orderedRestoreID, d.host.GetRegistry().GetRestoreID(topology.RegistryGroup))
}

// SendFork describes this node to a peer whose first size entries differ. After a restore it also
// tells the other owners of that peer's group, so that they set an abandoned log aside at the same
// time. One at a time, each would pull that log again from the others.
func (d *Detector) SendFork(to host.Peer, size uint64, isReply bool) {
	h := d.host
	fork := wire.Fork{Checkpoint: h.GetRegistry().CheckpointAt(size), RestoreID: d.getRegistryRestoreID(), Active: h.IsActive(), IsReply: isReply}
	h.Send(to, &fork)
	if fork.RestoreID > 0 {
		fork.IsReply = true
		h.Broadcast(h.GetLayout().Group(to.Node), bitset.Only(h.GetLayout().Slot(to.Node)), &fork)
	}
}

// HandleFork acts on a peer's description of its log.
func (d *Detector) HandleFork(from host.Peer, m *wire.Fork) {
	h, size := d.host, m.Checkpoint.Size
	if size > h.GetRegistry().Size() || h.GetRegistry().CheckpointAt(size) == m.Checkpoint {
		return // the message was meant for another process of this node
	}
	if !m.IsReply {
		d.SendFork(from, size, true)
	}
	difference := fmt.Errorf("at registry log size %d, %s has head %x and this node has %x",
		size, from.Node, m.Checkpoint.Head, h.GetRegistry().CheckpointAt(size).Head)
	switch ownRestoreID := d.getRegistryRestoreID(); {
	case m.RestoreID > ownRestoreID && !h.IsActive():
		d.sendAllProofs(from)
		h.Fail(fmt.Errorf("%w: %s has restore %d, and %w", host.ErrObsoleteDisk, from.Node, m.RestoreID, difference))
	case m.RestoreID > ownRestoreID && m.Active:
		// An active node's disk may hold acknowledged records, so one peer's
		// message must not reset it.
		d.reportSplitView(fmt.Errorf("%w; this node missed restore %d, so restart it to refill its disk", difference, m.RestoreID))
	case m.RestoreID == ownRestoreID && m.Active:
		d.reportSplitView(difference)
	case m.RestoreID == ownRestoreID && !h.IsActive():
		d.suspected, d.suspectedUntil = fmt.Errorf("split view: %w", difference), h.Now().Add(suspicionTimeout)
	default:
		d.logIgnoredFork(from.Node, difference)
	}
}

// sendAllProofs passes on the evidence of an obsolete log. A proof is valid in
// any log, and this disk may have the only copy.
func (d *Detector) sendAllProofs(to host.Peer) {
	proofs := d.listUnloggedProofs()
	for _, logged := range d.host.GetRegistry().ListEvidence() {
		proofs = append(proofs, logged.Evidence)
	}
	for chunk := range slices.Chunk(proofs, proofcheck.MaxProofsPerMessage) {
		d.host.Send(to, &wire.Proofs{Evidence: chunk})
	}
}

func (d *Detector) reportSplitView(err error) {
	if d.splitView == nil {
		d.splitView = fmt.Errorf("split view: %w", err)
		d.host.GetLogger().Error("holding all traffic", "error", d.splitView)
	}
}

func (d *Detector) logIgnoredFork(node topology.NodeID, difference error) {
	if !d.reported[node] {
		d.reported[node] = true
		d.host.GetLogger().Warn("ignored the registry log of a peer that is recovering or missed a restore", "peer", node, "error", difference)
	}
}
