package peerset

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// JudgeOwner returns the trust in this node, or in a peer that has answered the attempt. A peer may not have seen a fence or a report yet.
func (s *Set) JudgeOwner(slot int) quorum.Trust {
	if slot == s.host.Slot {
		return s.disk.GetTrust()
	}
	owner := &s.replies[slot].OwnerState
	switch {
	case !owner.Active && IsForeignFence(s.host.Vector[slot], owner.Base, owner.Started):
		return quorum.Replaced
	case !s.isOwnerNew(slot) && s.host.IsForeignFirstStart(owner.FirstStartID) && !s.disk.HasRestoreOrder():
		return quorum.Replaced
	case !s.reports.HasLostReport(slot, owner.Incarnation, owner.DiskHistory):
		return owner.Trust
	case owner.Trust == quorum.New || owner.Trust == quorum.Replaced:
		return quorum.Replaced
	}
	return quorum.Stale
}

// IsForeignFence reports whether fence is of an incarnation that another disk has started since this one was active at progress.
func IsForeignFence(fence quorum.Incarnation, progress wire.Progress, started []quorum.Incarnation) bool {
	return fence > progress.Incarnation && !slices.Contains(started, fence)
}

// isOwnerNew reports whether this node, or a peer that has answered the attempt, has a disk that was never active.
func (s *Set) isOwnerNew(slot int) bool {
	if slot == s.host.Slot {
		return s.disk.IsNew()
	}
	return !s.replies[slot].Active && s.replies[slot].Base.Incarnation == 0
}

// hasAcceptedValue describes the Paxos register of this node, or of a peer that has answered the attempt.
func (s *Set) hasAcceptedValue(slot int) bool {
	if slot != s.host.Slot {
		return s.replies[slot].HasAcceptedValue
	}
	return s.disk.HasAcceptedValue()
}

// needsStatementAfterPause reports whether this recovery depends on what a revert of the owner at slot would have lost.
// A trusted disk has lost nothing itself, so it may count a paused peer.
func (s *Set) needsStatementAfterPause(slot int) bool {
	if slot == s.host.Slot {
		return s.disk.MayBeSilent()
	}
	return s.replies[slot].MayBeSilent && s.disk.GetTrust() != quorum.Trusted
}

// getActivePeers returns the peers that are active and trusted.
func (s *Set) getActivePeers() quorum.Slots {
	return s.selectAnswered(func(slot int) bool {
		return s.replies[slot].Active && s.JudgeOwner(slot) == quorum.Trusted
	})
}

// SelectByTrust returns the owners with trust, among this one and the peers whose reservations count.
func (s *Set) SelectByTrust(trust quorum.Trust) (selected quorum.Slots) {
	for slot := range (s.GetReserved() | bitset.Only(s.host.Slot)).All() {
		if s.JudgeOwner(slot) == trust {
			selected |= bitset.Only(slot)
		}
	}
	return selected
}

// getKnownStale returns the owners whose disks are known to be stale, which may include this one.
func (s *Set) getKnownStale() quorum.Slots {
	stale := s.GetReserved() & s.selectAnswered(func(slot int) bool { return s.JudgeOwner(slot).IsKnownStale() })
	if s.disk.IsStale() {
		stale |= bitset.Only(s.host.Slot)
	}
	return stale
}

// CountOwners counts this node and peers, whatever their first starts. It counts an unvouched disk as unvouchedTrust.
func (s *Set) CountOwners(peers quorum.Slots, unvouchedTrust quorum.Trust) quorum.ReadSet {
	return s.countOwners(peers|bitset.Only(s.host.Slot), unvouchedTrust)
}

func (s *Set) countOwners(owners quorum.Slots, unvouchedTrust quorum.Trust) (set quorum.ReadSet) {
	active := s.getActivePeers()
	for slot := range owners.All() {
		switch trust := s.JudgeOwner(slot); {
		case active.Has(slot):
			set.AddActive()
		case trust == quorum.Unvouched && unvouchedTrust != quorum.Trusted && s.hasAcceptedValue(slot):
			// The recovery omits that value, although it may be chosen, so the owner must not count.
			set.Add(quorum.Replaced)
		case trust == quorum.Unvouched, trust == quorum.Trusted && s.needsStatementAfterPause(slot):
			set.Add(unvouchedTrust)
		default:
			set.Add(trust)
		}
	}
	return set
}

// CanRecoverFrom reports whether this disk and those of peers have every acknowledged write, or all that a restore can save.
func (s *Set) CanRecoverFrom(peers quorum.Slots) bool {
	if s.disk.HasRestoreOrder() && s.CountOwners(peers, quorum.Unvouched).ActiveCount < s.host.Layout.RecoveryQuorum() {
		return peers == s.host.GetOtherOwners()
	}
	_, isFound := s.FindFirstStartID(peers, quorum.Unvouched)
	return isFound
}

// ChoosePeers sets the peers to fence and copy, and reports whether any suffice. IsColdStart is valid either way.
func (s *Set) ChoosePeers() bool {
	reserved := s.GetCopyable()
	active := reserved & s.getActivePeers()
	s.isColdStart = active.Count() < s.host.Layout.RecoveryQuorum() || !s.CanRecoverFrom(active)
	switch intact := reserved &^ s.getKnownStale(); {
	case !s.isColdStart:
		s.chosen = active
	case s.CanRecoverFrom(intact):
		// A stale disk would only add the comparison of its whole log, and perhaps a rehearsal's facts.
		s.chosen = intact
	case s.CanRecoverFrom(reserved):
		s.chosen = reserved
	default:
		return false
	}
	return true
}

// GetChosen returns the peers of the last successful ChoosePeers.
func (s *Set) GetChosen() quorum.Slots { return s.chosen }

// IsColdStart reports whether the last ChoosePeers found no active majority.
func (s *Set) IsColdStart() bool { return s.isColdStart }

// GetCopyable returns the peers whose reservations count, and whose registry logs this node may take.
func (s *Set) GetCopyable() quorum.Slots { return s.GetReserved() &^ s.getUncopyable() }

// HasUncheckedEntries reports whether this node's untrusted disk has registry entries that the trusted among peers lack, and no order covers them.
func (s *Set) HasUncheckedEntries(peers quorum.Slots) bool {
	return s.disk.JudgeAnchor() != quorum.Trusted && !s.disk.HasRestoreOrder() && s.disk.HasUncheckedEntries(s.GetTrustedLogSize(peers))
}

// GetTrustedLogSize returns the size of the longest registry log of a trusted disk among peers.
func (s *Set) GetTrustedLogSize(peers quorum.Slots) (size uint64) {
	for slot := range peers.All() {
		if s.JudgeOwner(slot) == quorum.Trusted {
			size = max(size, s.replies[slot].Log.Checkpoint.Size)
		}
	}
	return size
}
