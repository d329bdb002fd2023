package registrylog

import (
	"bytes"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// tailState covers the entries of format 1 that follow the registry group's last restore, in a store that may have been salvaged.
//
// The first releases kept the entries behind a salvage's gap, and a restore then overwrote only the first ones. The rest
// are abandoned, but no hash shows where they begin, and a prune erases their order on the disk. So a start withholds all
// of them. They stay in the store, and the disk is not trusted, until one of these has settled the doubt:
//
//   - A node without such a tail has the same entries, or every owner has the same tail.
//   - A checked log has another entry, or the node has recovered without them. The store then keeps its records.
//
// See journal/decisions/withheld-log-tail.md.
type tailState struct {
	// end is the checkpoint of the log with the withheld entries, or zero if there are none.
	end registry.Checkpoint
	// acceptor is the Paxos register for the entry after them, which the shorter log would reset.
	acceptor wire.AcceptorState
	// answered has the other owners that have gossiped, and holders those whose last gossip had the same tail. logSizes is by slot.
	answered, holders quorum.Slots
	logSizes          [topology.MaxReplicas]uint64
}

// withholdTail loads the registry again, up to the last restore, if the log that it has now may end with abandoned entries.
func (l *Log) withholdTail() {
	h, last := l.host, new(StoredEntry)
	end, restoreID := h.Registry.Checkpoint(), h.Registry.GetRestoreID(topology.RegistryGroup)
	if restoreID == 0 || l.successor.mustErase || !h.Store.MayHaveBeenSalvaged() || !h.Load(getEntryKey(end.Size-1), last) || last.isLinked() {
		return
	}
	acceptor := *l.advanceAcceptor()
	h.Registry, l.snapshots = registry.NewState(h.Genesis), snapshotState{mustEraseHeader: true}
	l.recentEntries, l.unsavedPlacements = nil, nil
	for entry := new(StoredEntry); h.Registry.GetRestoreID(topology.RegistryGroup) != restoreID && h.Load(getEntryKey(h.Registry.Size()), entry); {
		l.replayEntry(entry.Data)
	}
	if h.Registry.Size() < end.Size {
		l.tail = tailState{end: end, acceptor: acceptor}
	}
}

// HasWithheldTail reports whether the registry may lack entries that this disk has acknowledged.
func (l *Log) HasWithheldTail() bool { return l.tail.end.Size > 0 }

// IsTailUnconfirmable reports whether every owner has gossiped, and none can confirm or refute the withheld entries.
func (l *Log) IsTailUnconfirmable() bool {
	h, s := l.host, &l.tail
	for _, size := range s.logSizes {
		if size > h.Registry.Size() {
			return false
		}
	}
	return l.HasWithheldTail() && s.answered.Count() == h.Layout.Replicas-1
}

// compareTail appends the withheld entries if m, from sender, confirms them.
func (l *Log) compareTail(sender topology.NodeID, m *wire.Gossip) {
	h, s := l.host, &l.tail
	if !l.HasWithheldTail() || sender == h.ID {
		return
	}
	if slot := h.Layout.Slot(sender); h.Layout.Group(sender) == h.Group {
		s.answered, s.holders, s.logSizes[slot] = s.answered|bitset.Only(slot), s.holders&^bitset.Only(slot), m.Checkpoint.Size
		if m.WithheldEnd == s.end {
			s.holders |= bitset.Only(slot)
		}
	}
	if m.Checkpoint == s.end {
		l.appendTail()
	}
	l.appendUnanimousTail()
}

// appendUnanimousTail covers a group whose stores have all written so much that they look salvaged.
func (l *Log) appendUnanimousTail() {
	if l.tail.holders.Count() == l.host.Layout.Replicas-1 {
		l.appendTail()
	}
}

func (l *Log) appendTail() {
	h := l.host
	for entry := new(StoredEntry); l.HasWithheldTail() && h.Load(getEntryKey(h.Registry.Size()), entry) && h.Err() == nil; {
		l.appendEntry(entry.Data)
	}
}

// matchTail precedes the application of data, the next chosen entry. It reports whether the store has that entry, and more withheld ones
// after it. The entry must then keep format 1, because a start takes the first entry of format 2 as the end of the doubt.
func (l *Log) matchTail(data []byte) (isStored bool) {
	h, withheld := l.host, new(StoredEntry)
	switch {
	case !l.HasWithheldTail():
	case !h.Load(getEntryKey(h.Registry.Size()), withheld) || !bytes.Equal(withheld.Data, data):
		l.abandonTail()
	case h.Registry.Size()+1 < l.tail.end.Size:
		return true
	default:
		l.acceptor, l.tail = l.tail.acceptor, tailState{}
	}
	return false
}

// abandonTail treats the withheld entries as lost in a salvage: their proofs are passed on, and the records of their epochs are orphans.
func (l *Log) abandonTail() {
	h, last := l.host, new(StoredEntry)
	if !l.HasWithheldTail() {
		return
	}
	h.Logger.Warn("dropping registry entries that a restore has abandoned", "first", h.Registry.Size(), "end", l.tail.end.Size)
	l.tail, l.salvage.orphans = tailState{}, nil
	l.scanSalvagedStore()
	l.saveScanResults()
	if index := h.Registry.Size() - 1; h.Load(getEntryKey(index), last) {
		h.Put(getEntryKey(index), 0, &StoredEntry{PreviousHead: h.Registry.CheckpointAt(index).Head, Data: last.Data})
	}
}
