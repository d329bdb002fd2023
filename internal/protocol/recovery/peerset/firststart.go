package peerset

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// FindFirstStartID returns the ID that a recovery from peers gives this disk, and false if they do not suffice. It counts an
// unvouched disk as unvouchedTrust. A disk inherits an ID only from owners that all have it, and that suffice by themselves.
// Otherwise it takes an ID that no earlier process can have had, and that no existing entry of a registry log can therefore name.
func (s *Set) FindFirstStartID(peers quorum.Slots, unvouchedTrust quorum.Trust) (id registry.FirstStartID, isFound bool) {
	if s.disk.HasRestoreOrder() {
		// The restore seals the epochs of every first start. One that only the disk remembers may have ended before the latest epoch.
		return registry.ReservedFirstStartID, s.CountOwners(peers, unvouchedTrust).IsSufficient(s.host.Layout)
	}
	if id, isFound = s.findInheritedID(peers, unvouchedTrust); isFound {
		return id, true
	}
	id, isFound = s.deriveNewID(peers, unvouchedTrust)
	return id, isFound && s.getActivePeers()&^s.selectHolders(id) == 0
}

func (s *Set) findInheritedID(peers quorum.Slots, unvouchedTrust quorum.Trust) (id registry.FirstStartID, isFound bool) {
	owners := peers | bitset.Only(s.host.Slot)
	// A stale disk that was never active has no ID. Its journal still shows that no other disk has replaced it.
	emptied := s.selectOwners(owners, func(slot int) bool { return s.isOwnerNew(slot) && s.JudgeOwner(slot) == quorum.Stale })
	for unchecked := s.selectOwners(owners, func(slot int) bool { return !s.isOwnerNew(slot) }); unchecked != 0; {
		id = s.getFirstStartID(unchecked.First())
		holders := owners & s.selectHolders(id)
		if !s.host.IsForeignFirstStart(id) && s.countOwners(holders|emptied, unvouchedTrust).IsSufficient(s.host.Layout) {
			return id, true
		}
		unchecked &^= holders
	}
	return 0, false
}

// deriveNewID returns the ID of a first start with peers, and false if that is not possible yet.
//
// It needs every owner, so that it fences at each, and any one disk can refute a second. The ID is a hash of the reserved incarnations,
// which include this process's random one. They only grow, and every reply must have the same. So of two owners that derive different
// IDs, one has seen the other with its ID.
func (s *Set) deriveNewID(peers quorum.Slots, unvouchedTrust quorum.Trust) (id registry.FirstStartID, isPossible bool) {
	h, reserved := s.host, s.disk.GetReservations()
	agreeing := s.selectAnswered(func(slot int) bool { return s.replies[slot].State.Reserved == reserved })
	if peers&agreeing != h.GetOtherOwners() || s.query.HasHistory() || !s.CountOwners(peers, unvouchedTrust).IsSufficient(h.Layout) {
		return 0, false
	}
	digest := sha256.Sum256(codec.Append(nil, &reserved))
	return max(registry.FirstStartID(binary.LittleEndian.Uint64(digest[:])), registry.ReservedFirstStartID+1), true
}

// HasTooManyIDs reports whether the owners that have answered would suffice if they had one first-start ID.
func (s *Set) HasTooManyIDs() bool {
	return s.CountOwners(s.GetReserved(), quorum.Unvouched).IsSufficient(s.host.Layout) && !s.CanRecoverFrom(s.GetReserved())
}

// RequestNewFirstStart asks the active owners of an interrupted first start to recover again, because they are too few to pass on its ID.
func (s *Set) RequestNewFirstStart() {
	h, peers := s.host, s.GetReserved()
	_, isFound := s.FindFirstStartID(peers, quorum.Unvouched)
	if _, isPossible := s.deriveNewID(peers, quorum.Unvouched); isFound || !isPossible {
		return
	}
	request, active := &wire.Superseded{IsUnchecked: true}, s.getActivePeers()
	for slot := range active.All() {
		request.Vector[slot] = s.replies[slot].Incarnation + 1
	}
	h.Broadcast(h.Group, ^active, request)
}

// getFirstStartID returns the ID of this node's disk, or that of a peer that has answered the attempt. A disk that was never active has none.
func (s *Set) getFirstStartID(slot int) registry.FirstStartID {
	if slot == s.host.Slot {
		return *s.host.FirstStartID
	}
	return s.replies[slot].FirstStartID
}

// selectHolders returns the owners whose disks have id, among this one and the peers that have answered.
func (s *Set) selectHolders(id registry.FirstStartID) quorum.Slots {
	owners := s.selectAnswered(func(int) bool { return true }) | bitset.Only(s.host.Slot)
	return s.selectOwners(owners, func(slot int) bool { return !s.isOwnerNew(slot) && s.getFirstStartID(slot) == id })
}

func (*Set) selectOwners(owners quorum.Slots, isSelected func(slot int) bool) (selected quorum.Slots) {
	for slot := range owners.All() {
		if isSelected(slot) {
			selected |= bitset.Only(slot)
		}
	}
	return selected
}
