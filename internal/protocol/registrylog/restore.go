package registrylog

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var restoreOrderKey = storage.Key{Space: host.SpaceAcceptor, Round: 1}

// restoreState decides whose entries a node appends between its group's restore order and
// that restore's seals. The registry group has then begun to continue the log, so the longer
// log of a disk that missed the order may be an abandoned one.
//
// Such a node appends only entries that the registry group confirms. An active owner of that
// group proposes any others. A recovering one appends them, because its group may need them to start.
type restoreState struct {
	// orderID is the latest restore order that named a process on this disk. It is
	// zero once the log has taken an unconfirmed entry, or a salvage may have changed the log.
	orderID uint64
	// unconfirmedSize is the log's size at the start or after its last unconfirmed entry.
	// holders has the other owners that have shown that much of it.
	unconfirmedSize uint64
	holders         quorum.Slots
	// candidates are unconfirmed entries that follow candidateStart.
	candidates     [][]byte
	candidateStart registry.Checkpoint
}

func (s *restoreState) Code(c *codec.Coder) { codec.Uint(c, &s.orderID) }

func (l *Log) loadRestoreState() {
	if l.host.Store.GetOrigin() != storage.OriginSalvaged { // FinishLoading erases it otherwise.
		l.host.Load(restoreOrderKey, &l.restore)
	}
	l.restore.unconfirmedSize = l.host.Registry.Size()
}

// ObserveRestoreOrder records a restore order that names this process, and thereby approves its log.
func (l *Log) ObserveRestoreOrder(restoreID uint64) {
	l.source.checkedSize = l.host.Registry.Size()
	l.saveOrderID(max(l.restore.orderID, restoreID))
}

func (l *Log) saveOrderID(orderID uint64) {
	if l.restore.orderID != orderID {
		l.restore.orderID = orderID
		l.host.Put(restoreOrderKey, 0, &l.restore)
	}
}

// getRegistryRestoreID returns the registry group's latest restore that this node's log takes part in.
func (l *Log) getRegistryRestoreID() uint64 {
	logged := l.host.Registry.Groups.GetRestoreID(topology.RegistryGroup)
	if l.host.Group != topology.RegistryGroup {
		return logged
	}
	return max(l.restore.orderID, logged)
}

// hasCheckedLog reports whether this node has recovered, and has not joined a restore after
// its order. Otherwise it has acknowledged no record since its recovery began.
func (l *Log) hasCheckedLog() bool {
	return l.host.Active && (!l.host.IsRestorePending() || l.restore.orderID >= *l.host.RestoreID)
}

// recordHolder notes that a peer has the first size entries of this node's log.
func (l *Log) recordHolder(node topology.NodeID, size uint64) {
	if h := l.host; l.host.IsRestorePending() && size >= l.restore.unconfirmedSize && h.Layout.Group(node) == h.Group {
		l.restore.holders |= bitset.Only(h.Layout.Slot(node))
	}
}

// isLogConfirmed reports whether this node is an acceptor whose log the registry group continues.
func (l *Log) isLogConfirmed() bool {
	h := l.host
	return l.isAcceptor() && (l.hasCheckedLog() || (l.restore.holders|bitset.Only(h.Slot)).Count() >= h.Layout.Majority())
}

// admitEntries reports whether this node may append entries, the part of m that it lacks.
func (l *Log) admitEntries(from host.Peer, m *wire.LogEntries, entries [][]byte) bool {
	h, s := l.host, &l.restore
	switch {
	case !l.host.IsRestorePending() || m.IsConfirmed || m.RestoreID >= *h.RestoreID:
		// A start from a stale disk forgets the pending restore, but not orderID.
		if !m.IsConfirmed && max(m.RestoreID, h.Registry.Groups.GetRestoreID(h.Group)) < s.orderID {
			l.saveOrderID(0)
		}
		return true
	case l.isAcceptor():
		s.candidates, s.candidateStart = entries, h.Registry.Checkpoint()
	case h.Group == topology.RegistryGroup:
		l.saveOrderID(0)
		s.unconfirmedSize, s.holders = h.Registry.Size()+uint64(len(entries)), 0
		return true
	case h.Layout.Group(from.Node) != topology.RegistryGroup:
		h.Send(h.GetOwner(topology.RegistryGroup, h.Random.IntN(h.Layout.Replicas)), &wire.LogPull{StartIndex: h.Registry.Size()})
	}
	return false
}

// findCandidate returns an unconfirmed entry that continues the log, or nil.
func (l *Log) findCandidate() []byte {
	s := &l.restore
	for ; len(s.candidates) > 0; s.candidates = s.candidates[1:] {
		if s.candidateStart == l.host.Registry.Checkpoint() {
			return s.candidates[0]
		}
		s.candidateStart = s.candidateStart.Extend(s.candidates[0])
	}
	return nil
}
