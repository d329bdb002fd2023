// Package catchup finds the keys on which a node may vote before its copy ends: those of which its
// peer set had no record at the fences. For those, the copy is empty. A Listing asks, and the
// peer's Server answers. journal/large-store-design.md has the safety argument.
package catchup

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// maxRoundPageCount makes a page of highest rounds about 200 kB, and 180,000 epochs six pages.
const maxRoundPageCount = 32 << 10

// ResendInterval lets such a page cross a slow link before it is requested again.
const ResendInterval = 500 * time.Millisecond

// MissingSet has the keys whose records a node may lack until its copy ends: in each space,
// those up to the highest round that a fenced peer holds. The zero value is empty.
type MissingSet struct{ highestRounds map[uint32]uint64 }

// Contains reports whether the node may lack the record at key.
func (s *MissingSet) Contains(key storage.Key) bool {
	highest, found := s.highestRounds[key.Space]
	return found && key.Round <= highest
}

// addThrough adds key and the lower rounds of its space.
func (s *MissingSet) addThrough(key storage.Key) {
	if s.highestRounds == nil {
		s.highestRounds = make(map[uint32]uint64)
	}
	s.highestRounds[key.Space] = max(s.highestRounds[key.Space], key.Round)
}

// Listing builds a MissingSet from the pages that the peers of one attempt send.
type Listing struct {
	missing  MissingSet
	finished quorum.Slots
	// By slot, the first space of the next page, and when to ask for it.
	nextSpaces [topology.MaxReplicas]uint32
	nextSends  [topology.MaxReplicas]time.Time
}

// TakeDueQuery returns the first space of the page to request from slot, if a request is due.
func (l *Listing) TakeDueQuery(slot int, now time.Time) (firstSpace uint32, isDue bool) {
	if l.finished.Has(slot) || now.Before(l.nextSends[slot]) {
		return 0, false
	}
	l.nextSends[slot] = now.Add(ResendInterval)
	return l.nextSpaces[slot], true
}

// AddPage ignores any page but the next one of slot.
func (l *Listing) AddPage(slot int, firstSpace uint32, highestKeys []storage.Key) {
	if firstSpace != l.nextSpaces[slot] || l.finished.Has(slot) {
		return
	}
	if len(highestKeys) == 0 {
		l.finished |= bitset.Only(slot)
	}
	for _, key := range highestKeys {
		l.missing.addThrough(key)
		l.nextSpaces[slot] = key.Space + 1
	}
	l.nextSends[slot] = time.Time{}
}

// TakeMissingSet returns the set, and resets l, once requiredCount peers have sent all their pages.
func (l *Listing) TakeMissingSet(requiredCount int) (missing MissingSet, ok bool) {
	if l.finished.Count() < requiredCount {
		return MissingSet{}, false
	}
	missing = l.missing
	*l = Listing{}
	return missing, true
}
