package peerset

import (
	"iter"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/antientropy"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	// fenceTimeout abandons a peer that has stopped or restarted since its reservation.
	fenceTimeout = 3 * time.Second
	// staleCopyTimeout bounds what the records of a known stale peer add to a cold start.
	staleCopyTimeout = 250 * time.Millisecond
)

// Choice has peers of which any RequiredCount together hold every acknowledged write. If
// it has more members than that, recovery need not wait for the slowest copy.
type Choice struct {
	Peers         quorum.Slots
	RequiredCount int
	// IsRestoring means that an acknowledged write may be on stale disks only.
	IsRestoring bool
}

// Set tracks the fences and copies of a Choice. It cannot grow: all its reservations must precede its fences.
type Set struct {
	host      *host.Host
	copier    *antientropy.Copier
	choice    Choice
	fenceTime time.Time
	// incarnations has those in the peers' reservations.
	incarnations quorum.Vector

	fenced quorum.Slots
	ends   [topology.MaxReplicas]wire.Cursor
	// optional has the peers of a cold start whose copies may be abandoned.
	optional quorum.Slots
}

// NewSet returns a Set whose fences begin now. Each peer of choice must be in reservations.
func NewSet(reservations *Reservations, choice Choice, copier *antientropy.Copier) *Set {
	s := &Set{host: reservations.host, copier: copier, choice: choice, fenceTime: reservations.host.Now()}
	for slot := range choice.Peers.All() {
		reply := reservations.replies[slot]
		s.incarnations[slot] = reply.Incarnation
		// Without a restore, each acknowledged write is also on a disk that is not stale.
		// GetKnownStale would not do: it also has an intact peer whose report has overtaken its reply.
		if !choice.IsRestoring && reply.KnownStale {
			s.optional |= bitset.Only(slot)
		}
	}
	return s
}

// GetChoice returns the argument of NewSet.
func (s *Set) GetChoice() Choice { return s.choice }

// HasReachedAge reports whether the fences began at least age ago.
func (s *Set) HasReachedAge(age time.Duration) bool { return s.host.IsDue(s.fenceTime.Add(age)) }

// GetUnfenced returns the peers that have not confirmed the fence.
func (s *Set) GetUnfenced() quorum.Slots { return s.choice.Peers &^ s.fenced }

// HasRestarted reports whether m is from another start of the peer at slot than its reservation.
func (s *Set) HasRestarted(slot int, m *wire.FenceReply) bool {
	return m.Incarnation != s.incarnations[slot]
}

// AddFence counts m, and starts the copy from the peer at slot. The node must have joined the state in m.
func (s *Set) AddFence(slot int, m *wire.FenceReply) {
	s.fenced |= bitset.Only(slot)
	if !m.KnownStale {
		// The peer may have become complete, and another disk stale, before the last reservation.
		s.optional &^= bitset.Only(slot)
	}
	s.ends[slot] = m.End
	s.copier.StartCopy(slot, m.End, s.host.Now())
}

// GetFenceEnds yields the slot of each fenced peer, and the end of its log at the fence.
func (s *Set) GetFenceEnds() iter.Seq2[int, wire.Cursor] {
	return func(yield func(int, wire.Cursor) bool) {
		for slot := range s.fenced.All() {
			if !yield(slot, s.ends[slot]) {
				return
			}
		}
	}
}

// GetCopied returns the fenced peers whose records have all been joined.
func (s *Set) GetCopied() (copied quorum.Slots) {
	for slot := range s.fenced.All() {
		if s.copier.HasCopied(slot, s.ends[slot]) {
			copied |= bitset.Only(slot)
		}
	}
	return copied
}

// HasCopiedEnough waits for the optional peers only briefly, as slack for faults beyond the bound.
func (s *Set) HasCopiedEnough() bool {
	counted := s.GetCopied()
	if s.HasReachedAge(staleCopyTimeout) {
		counted |= s.optional & s.fenced
	}
	return counted.Count() >= s.choice.RequiredCount
}

// CancelOptionalCopies abandons the unfinished copies from stale disks.
func (s *Set) CancelOptionalCopies() {
	for slot := range (s.optional &^ s.GetCopied()).All() {
		s.copier.CancelCopy(slot)
	}
}

// IsObsolete reports whether a peer can no longer serve the attempt, which must then be repeated.
func (s *Set) IsObsolete() bool {
	copied := s.GetCopied()
	for slot := range s.choice.Peers.All() {
		switch {
		case s.host.GetVector()[slot] > s.incarnations[slot]:
			// The peer is a superseded copy that still runs. It lacks what its
			// successor has acknowledged.
			return true
		case !s.fenced.Has(slot) && s.HasReachedAge(fenceTimeout):
			return true
		case s.fenced.Has(slot) && !copied.Has(slot) && !s.copier.IsCopying(slot):
			return true // the peer stopped or restarted during the copy
		}
	}
	return false
}
