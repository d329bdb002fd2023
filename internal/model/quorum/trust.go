package quorum

import "github.com/wilhaven/qcmesh/internal/model/topology"

// Trust says how an owner counts in a recovery. The values are part of the peer protocol.
type Trust uint8

const (
	// Unvouched is a disk that matches its anchor, for which neither a declaration nor a statement vouches.
	Unvouched Trust = iota
	// Trusted is an active owner, or a disk that matches a vouched anchor.
	Trusted
	// Stale is a disk that is known to lack writes which its node has acknowledged.
	Stale
	// Replaced is a stale disk that has no journal, or whose node has since run on another disk.
	Replaced
	// New is a disk that was never active. It counts as Replaced, because it equals the oldest backup.
	New
)

// IsKnownStale reports whether t is Stale or Replaced.
func (t Trust) IsKnownStale() bool { return t == Stale || t == Replaced }

func (t Trust) String() string {
	return [...]string{Unvouched: "unvouched", Trusted: "trusted", Stale: "stale", Replaced: "replaced", New: "new"}[t]
}

// ReadSet counts the owners that a recovery reads, including the recovering one.
type ReadSet struct {
	// OriginalCount counts the owners that are neither Replaced nor New, TrustedCount the Trusted ones, and ActiveCount the active ones.
	OriginalCount, TrustedCount, ActiveCount int
}

// Add counts an owner that is not active.
func (s *ReadSet) Add(trust Trust) {
	if trust != Replaced && trust != New {
		s.OriginalCount++
	}
	if trust == Trusted {
		s.TrustedCount++
	}
}

// AddActive counts an active owner.
func (s *ReadSet) AddActive() {
	s.Add(Trusted)
	s.ActiveCount++
}

// IsSufficient reports whether the owners have every acknowledged write, and a fence of each superseded one among them.
//
// A trusted majority always suffices. In a group of even size, a trusted half also intersects every majority. But one of that
// half may be superseded or silent, so the recovery then reads one owner more than a majority, none of them replaced.
// A group of two has no further owner, and could never replace a disk. Its active owner suffices.
// While a group grows, a write may be on three owners, which a trusted half can miss.
func (s ReadSet) IsSufficient(layout topology.Layout) bool {
	majority := layout.Majority()
	return s.TrustedCount >= majority ||
		!layout.IsGrowing && s.TrustedCount >= layout.BlockingCount() && s.OriginalCount > majority ||
		layout.Replicas == 2 && s.ActiveCount == 1
}

// ToleratesSilentOwner reports whether any two majorities share a second owner.
func ToleratesSilentOwner(layout topology.Layout) bool {
	return layout.Replicas%2 == 0 && !layout.IsGrowing
}
