package registrylog

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// sourceState decides which logs are known to continue the mesh's history.
//
// A stale disk may be a backup that was booted in isolation, and its log may then extend the real one with
// entries that the mesh never chose. No chosen entry depends on such a disk, unless the registry group
// has a stale majority. No node can tell the two cases apart, so none takes entries from it without the authority's approval.
type sourceState struct {
	// isDiskChecked means that this node's disk is trusted, and that a peer has not shown it to be stale.
	isDiskChecked bool
	// checkedSize is the log's size after its last entry from a checked log, or at its last approval.
	checkedSize uint64
	// refusedUntil has the senders of refused entries. Pulls from them would displace those from other nodes.
	refusedUntil map[topology.NodeID]time.Time
}

// ObserveRecovery records what the running recovery has found out about this node's disk.
func (l *Log) ObserveRecovery(isDiskChecked bool) { l.source.isDiskChecked = isDiskChecked }

// IsUnchecked reports whether the log may end with entries that the mesh never chose.
func (l *Log) IsUnchecked() bool {
	return !l.host.Active && !l.source.isDiskChecked && l.source.checkedSize < l.host.Registry.Size()
}

// Approve makes the prefix that a registry.LogApproval names count as checked, until the next start.
func (l *Log) Approve(signed authority.Signed) error {
	state := l.host.Registry
	var approval registry.LogApproval
	if _, err := l.host.Genesis.Anchor.OpenCurrent(l.Members.GetAuthorityChain(), signed, &approval); err != nil {
		return err
	}
	if approval.Size > state.Size() || state.CheckpointAt(approval.Size) != approval.Checkpoint {
		return fmt.Errorf("the approval is for head %x at size %d, which this node's registry log of %d entries lacks", approval.Head, approval.Size, state.Size())
	}
	l.source.checkedSize = max(l.source.checkedSize, approval.Size)
	return nil
}

// admitSource reports whether this node may append entries of the log that m is from.
func (l *Log) admitSource(from host.Peer, m *wire.LogEntries) bool {
	h, s := l.host, &l.source
	if !m.IsUnchecked {
		return true
	}
	if s.refusedUntil == nil {
		s.refusedUntil = make(map[topology.NodeID]time.Time)
	}
	s.refusedUntil[from.Node] = h.Now.Add(refusedSourceTimeout)
	l.gossip.pullDeadline, l.gossip.pullBackoff = time.Time{}, 0
	return false
}

func (l *Log) isSourceRefused(node topology.NodeID) bool {
	return !l.host.IsDue(l.source.refusedUntil[node])
}

// HasUncheckedEntries reports whether the log is unchecked and has more than intactSize entries.
func (l *Log) HasUncheckedEntries(intactSize uint64) bool {
	return l.IsUnchecked() && l.host.Registry.Size() > intactSize
}

// RejectUncheckedEntries sets the store aside, because the longest log of an intact peer has only intactSize entries.
func (l *Log) RejectUncheckedEntries(intactSize uint64) {
	l.Entries.failAsObsolete(fmt.Errorf("the disk is stale and has %d registry entries, but no intact peer has more than %d", l.host.Registry.Size(), intactSize), 0)
}
