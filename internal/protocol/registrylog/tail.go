package registrylog

import (
	"bytes"
	"slices"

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
//   - A node without such a tail has the same entries.
//   - The Paxos registers of a majority of the registry group have reached them. One of those owners has voted for the
//     restore's entry, so its register is later than every abandoned entry.
//   - A checked log has another entry, or the node has recovered without them. The store then keeps its records.
//
// See journal/decisions/withheld-log-tail.md.
type tailState struct {
	// log is the registry with the withheld entries, or nil if there are none.
	log *registry.State
	// acceptor is the stored Paxos register, which the shorter log would reset.
	acceptor wire.AcceptorState
	// votedEnd is the prefix of log that acceptor has reached, and at least the one that ends with the restore.
	votedEnd registry.Checkpoint
	// answered has the other owners that have gossiped.
	answered quorum.Slots
	// logSizes is from their last gossip, by slot. So is votedSizes, which is 0 for a votedEnd that log lacks.
	logSizes, votedSizes [topology.MaxReplicas]uint64
	// registryAnswered has the owners of the registry group whose last gossip had neither a tail nor a longer log.
	registryAnswered quorum.Slots
}

// withholdTail loads the registry again, up to the last restore, if the log that it has now may end with abandoned entries.
func (l *Log) withholdTail() {
	h, last := l.host, new(StoredEntry)
	log, restoreID := h.Registry, h.Registry.GetRestoreID(topology.RegistryGroup)
	if restoreID == 0 || l.successor.mustErase || !h.Store.MayHaveBeenSalvaged() || !h.Load(getEntryKey(log.Size()-1), last) || last.isLinked() {
		return
	}
	if l.acceptor.Index > log.Size() {
		l.advanceAcceptor() // The register is for an entry behind a lost one.
	}
	h.Registry, l.snapshots = registry.NewState(h.Genesis), snapshotState{mustEraseHeader: true}
	l.recentEntries, l.unsavedPlacements = nil, nil
	for entry := new(StoredEntry); h.Registry.GetRestoreID(topology.RegistryGroup) != restoreID && h.Load(getEntryKey(h.Registry.Size()), entry); {
		l.replayEntry(entry.Data)
	}
	if h.Registry.Size() < log.Size() {
		l.tail = tailState{log: log, acceptor: l.acceptor}
		l.tail.votedSizes[h.Slot] = max(h.Registry.Size(), l.tail.getVotedSize())
		l.tail.votedEnd = log.CheckpointAt(l.tail.votedSizes[h.Slot])
	}
}

// getVotedSize returns the number of entries that precede the register's index, and counts the one at that index if the register has it.
func (s *tailState) getVotedSize() uint64 {
	if index := s.acceptor.Index; s.hasPrefix(s.log.CheckpointAt(index).Extend(s.acceptor.Value)) {
		return index + 1
	}
	return s.acceptor.Index
}

func (s *tailState) hasPrefix(prefix registry.Checkpoint) bool {
	return prefix.Size <= s.log.Size() && s.log.CheckpointAt(prefix.Size) == prefix
}

// HasWithheldTail reports whether the registry may lack entries that this disk has acknowledged.
func (l *Log) HasWithheldTail() bool { return l.tail.log != nil }

// IsTailUnconfirmable reports whether every owner and the registry group have gossiped, and none can confirm or refute the withheld entries.
func (l *Log) IsTailUnconfirmable() bool {
	h, s := l.host, &l.tail
	return l.HasWithheldTail() && s.answered.Count() == h.Layout.Replicas-1 && slices.Max(s.logSizes[:]) <= h.Registry.Size() &&
		(h.Group == topology.RegistryGroup || s.registryAnswered.Count() >= h.Layout.Majority())
}

// compareTail appends the withheld entries that m, from sender, confirms.
func (l *Log) compareTail(sender topology.NodeID, m *wire.Gossip) {
	h, s := l.host, &l.tail
	if !l.HasWithheldTail() || sender == h.ID {
		return
	}
	switch slot := h.Layout.Slot(sender); h.Layout.Group(sender) {
	case h.Group:
		s.answered, s.logSizes[slot], s.votedSizes[slot] = s.answered|bitset.Only(slot), m.Checkpoint.Size, 0
		if s.hasPrefix(m.VotedEnd) {
			s.votedSizes[slot] = m.VotedEnd.Size
		}
	case topology.RegistryGroup:
		if s.registryAnswered &^= bitset.Only(slot); m.VotedEnd.Size == 0 && m.Checkpoint.Size <= h.Registry.Size() {
			s.registryAnswered |= bitset.Only(slot)
		}
	}
	if m.Checkpoint == s.log.Checkpoint() {
		l.appendTail(m.Checkpoint.Size)
	}
	l.appendVotedTail()
}

// appendVotedTail covers a registry group whose stores have all written so much that they look salvaged.
func (l *Log) appendVotedTail() {
	if h, sizes := l.host, l.tail.votedSizes; h.Group == topology.RegistryGroup {
		slices.Sort(sizes[:])
		l.appendTail(sizes[len(sizes)-h.Layout.Majority()])
	}
}

// appendTail appends withheld entries until the log has size entries.
func (l *Log) appendTail(size uint64) {
	h := l.host
	for entry := new(StoredEntry); h.Registry.Size() < size && h.Load(getEntryKey(h.Registry.Size()), entry) && h.Err() == nil; {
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
	case h.Registry.Size()+1 < l.tail.log.Size():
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
	h.Logger.Warn("dropping registry entries that a restore has abandoned", "first", h.Registry.Size(), "end", l.tail.log.Size())
	l.tail, l.salvage.orphans = tailState{}, nil
	l.scanSalvagedStore()
	l.saveScanResults()
	if index := h.Registry.Size() - 1; h.Load(getEntryKey(index), last) {
		h.Put(getEntryKey(index), 0, &StoredEntry{PreviousHead: h.Registry.CheckpointAt(index).Head, Data: last.Data})
	}
}
