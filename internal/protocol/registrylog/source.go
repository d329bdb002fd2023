package registrylog

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// sourceState decides which logs are known to continue the mesh's history.
//
// A stale disk may be a backup that was booted in isolation, and its log may then extend the real one with
// entries that the mesh never chose. No chosen entry depends on such a disk, unless the registry group
// has a stale majority. So only a restore takes entries from it.
type sourceState struct {
	// isDiskChecked means that a peer's reports and the anchor have not shown this node's disk to be stale.
	isDiskChecked bool
	// needsRestore means that this node's group has a stale majority.
	needsRestore bool
	// checkedSize is the log's size after its last entry from a checked log.
	checkedSize uint64
	// refusedUntil has the senders of refused entries. Pulls from them would displace those from other nodes.
	refusedUntil map[topology.NodeID]time.Time
}

// ObserveRecovery records what the running recovery has found out about this node's disk and its group's.
func (l *Log) ObserveRecovery(isDiskChecked, needsRestore bool) {
	l.source.isDiskChecked, l.source.needsRestore = isDiskChecked, needsRestore
}

// awaitsRegistryRestore reports whether the registry group must continue the longest log. `restore` waits until every node has that log.
func (l *Log) awaitsRegistryRestore() bool {
	return l.host.Group == topology.RegistryGroup && !l.host.Active && l.source.needsRestore
}

func (l *Log) isLogUnchecked() bool {
	return !l.host.Active && !l.source.isDiskChecked && !l.awaitsRegistryRestore() && l.source.checkedSize < l.host.Registry.Size()
}

// admitSource reports whether this node may append entries of the log that m is from.
func (l *Log) admitSource(from host.Peer, m *wire.LogEntries) bool {
	h, s := l.host, &l.source
	hasRegistryOrder := h.Group == topology.RegistryGroup && !h.Active && l.restore.orderID > h.Registry.GetRestoreID(h.Group)
	if !m.IsUnchecked || l.isRestorePending() || l.awaitsRegistryRestore() || hasRegistryOrder {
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
	return l.isLogUnchecked() && l.host.Registry.Size() > intactSize
}

// RejectUncheckedEntries sets the store aside, because the longest log of an intact peer has only intactSize entries.
func (l *Log) RejectUncheckedEntries(intactSize uint64) {
	l.failAsObsolete(fmt.Errorf("the disk is stale and has %d registry entries, but no intact peer has more than %d", l.host.Registry.Size(), intactSize), 0)
}
