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
func (e *EntryStore) withholdTail() {
	h, last := e.host, new(StoredEntry)
	log, restoreID := h.Registry, h.Registry.Groups.GetRestoreID(topology.RegistryGroup)
	if restoreID == 0 || e.successor.mustErase || !h.Store.MayHaveBeenSalvaged() || !h.Load(getEntryKey(log.Size()-1), last) || last.isLinked() {
		return
	}
	register := e.acceptor.Suspend()
	h.Registry, e.snapshots = registry.NewState(h.Genesis), snapshotState{mustEraseHeader: true}
	e.recentEntries, e.unsavedPlacements = nil, nil
	for entry := new(StoredEntry); h.Registry.Groups.GetRestoreID(topology.RegistryGroup) != restoreID && h.Load(getEntryKey(h.Registry.Size()), entry); {
		e.replayEntry(entry.Data)
	}
	if h.Registry.Size() < log.Size() {
		e.tail = tailState{log: log, acceptor: register}
		e.tail.votedSizes[h.Slot] = max(h.Registry.Size(), e.tail.getVotedSize())
		e.tail.votedEnd = log.CheckpointAt(e.tail.votedSizes[h.Slot])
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

// getVotedEnd returns what this node gossips about its withheld entries.
func (e *EntryStore) getVotedEnd() registry.Checkpoint { return e.tail.votedEnd }

// HasWithheldTail reports whether the registry may lack entries that this disk has acknowledged.
func (e *EntryStore) HasWithheldTail() bool { return e.tail.log != nil }

// IsTailUnconfirmable reports whether every owner and the registry group have gossiped, and none can confirm or refute the withheld entries.
func (e *EntryStore) IsTailUnconfirmable() bool {
	h, s := e.host, &e.tail
	return e.HasWithheldTail() && s.answered.Count() == h.Layout.Replicas-1 && slices.Max(s.logSizes[:]) <= h.Registry.Size() &&
		(h.Group == topology.RegistryGroup || s.registryAnswered.Count() >= h.Layout.Majority())
}

// compareTail appends the withheld entries that m, from sender, confirms.
func (e *EntryStore) compareTail(sender topology.NodeID, m *wire.Gossip) {
	h, s := e.host, &e.tail
	if !e.HasWithheldTail() || sender == h.ID {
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
		e.appendTail(m.Checkpoint.Size)
	}
	e.appendVotedTail()
}

// appendVotedTail covers a registry group whose stores have all written so much that they look salvaged.
func (e *EntryStore) appendVotedTail() {
	if h, sizes := e.host, e.tail.votedSizes; h.Group == topology.RegistryGroup {
		slices.Sort(sizes[:])
		e.appendTail(sizes[len(sizes)-h.Layout.Majority()])
	}
}

// appendTail appends withheld entries until the log has size entries.
func (e *EntryStore) appendTail(size uint64) {
	h := e.host
	for entry := new(StoredEntry); h.Registry.Size() < size && h.Load(getEntryKey(h.Registry.Size()), entry) && h.Err() == nil; {
		e.appendEntry(entry.Data)
	}
}

// matchTail precedes the application of data, the next chosen entry. It reports whether the store has that entry, and more withheld ones
// after it. The entry must then keep format 1, because a start takes the first entry of format 2 as the end of the doubt.
func (e *EntryStore) matchTail(data []byte) (isStored bool) {
	h, withheld := e.host, new(StoredEntry)
	switch {
	case !e.HasWithheldTail():
	case !h.Load(getEntryKey(h.Registry.Size()), withheld) || !bytes.Equal(withheld.Data, data):
		e.abandonTail()
	case h.Registry.Size()+1 < e.tail.log.Size():
		return true
	default:
		e.acceptor.Reinstate(e.tail.acceptor)
		e.tail = tailState{}
	}
	return false
}

// abandonTail treats the withheld entries as lost in a salvage: their proofs are passed on, and the records of their epochs are orphans.
func (e *EntryStore) abandonTail() {
	h, last := e.host, new(StoredEntry)
	if !e.HasWithheldTail() {
		return
	}
	h.Logger.Warn("dropping registry entries that a restore has abandoned", "first", h.Registry.Size(), "end", e.tail.log.Size())
	e.tail, e.salvage.orphans = tailState{}, nil
	e.scanSalvagedStore()
	e.saveScanResults()
	if index := h.Registry.Size() - 1; h.Load(getEntryKey(index), last) {
		h.Put(getEntryKey(index), 0, &StoredEntry{PreviousHead: h.Registry.CheckpointAt(index).Head, Data: last.Data})
	}
}
