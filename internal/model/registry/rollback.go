package registry

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// MaxNextEpochID bounds RollbackFacts.NextEpochID, and leaves 2^30 IDs for later epochs.
const MaxNextEpochID uint32 = 3 << 30

// RollbackFacts is the optional end of an Update. Earlier releases cannot decode it, so an
// entry with such an update has format version 2, at which they stop.
type RollbackFacts struct {
	// NextEpochID skips the unassigned epoch IDs below it. A salvaged store may have
	// records under the IDs of epochs that the rollback erased.
	NextEpochID uint32
	// LostUpdates may have been stored, and cannot be replayed.
	LostUpdates []UpdateHash
	// ResolvedUpdates are lost updates whose facts have been repeated, and end records (ending.go). That is permanent.
	ResolvedUpdates []UpdateHash
}

// IsEmpty reports whether the encoding of an Update omits f.
func (f *RollbackFacts) IsEmpty() bool {
	return f.NextEpochID == 0 && len(f.LostUpdates)+len(f.ResolvedUpdates) == 0
}

// Code implements codec.Value.
func (f *RollbackFacts) Code(c *codec.Coder) {
	codec.Uint(c, &f.NextEpochID)
	codeUpdateHashes(c, &f.LostUpdates)
	codeUpdateHashes(c, &f.ResolvedUpdates)
	// The terminator keeps the update from ending with RoutineUpdateSuffix.
	terminator := true
	if c.Bool(&terminator); !terminator {
		c.Fail("the rollback facts end with 0, expected 1")
	}
}

func codeUpdateHashes(c *codec.Coder, hashes *[]UpdateHash) {
	codec.Slice(c, hashes, func(hash *UpdateHash, c *codec.Coder) { c.Array(hash[:]) })
}

func (c *change) addRollbackFacts(facts *RollbackFacts) error {
	if facts.NextEpochID > MaxNextEpochID {
		return fmt.Errorf("nextEpochID is %d, expected at most %d", facts.NextEpochID, MaxNextEpochID)
	}
	logged, added := &c.state.LostUpdates, &c.facts.Rollback
	if facts.NextEpochID > c.state.EpochCount() {
		added.NextEpochID, c.status = facts.NextEpochID, UpdateNew
	}
	for _, hash := range facts.LostUpdates {
		if !slices.Contains(logged.lost, hash) {
			addFact(c, &added.LostUpdates, hash, UpdateNew)
		}
	}
	for _, hash := range facts.ResolvedUpdates {
		if !slices.Contains(logged.resolved, hash) {
			addFact(c, &added.ResolvedUpdates, hash, UpdateNew)
		}
	}
	return nil
}

// idRange is count consecutive epoch IDs.
type idRange struct{ first, count uint32 }

func (r *idRange) Code(c *codec.Coder) {
	codec.Uint(c, &r.first)
	codec.Uint(c, &r.count)
}

// skipIDsBelow leaves the unassigned IDs below nextID without rows, like those of compacted epochs.
func (t *EpochTable) skipIDsBelow(nextID uint32) {
	if nextID > t.count {
		t.skippedIDs, t.count = append(t.skippedIDs, idRange{t.count, nextID - t.count}), nextID
	}
}

// CountEpochsBelow returns the number of registered epochs with a lower ID than id, which is at most EpochCount.
func (t *EpochTable) CountEpochsBelow(id uint32) uint32 {
	count := id
	for _, skipped := range t.skippedIDs {
		if skipped.first < id {
			count -= min(skipped.count, id-skipped.first)
		}
	}
	return count
}

// CountRegisteredEpochs is EpochCount without the skipped IDs.
func (t *EpochTable) CountRegisteredEpochs() uint32 { return t.CountEpochsBelow(t.count) }

// FindEpochID returns the ID of the epoch that was registered after offset others, or EpochCount if there is none.
func (t *EpochTable) FindEpochID(offset uint32) uint32 {
	id := min(offset, t.CountRegisteredEpochs())
	for _, skipped := range t.skippedIDs {
		if skipped.first <= id {
			id += skipped.count
		}
	}
	return id
}

// appendCompactedRanges appends the IDs from first to end-1, which have no rows, except the skipped
// ones. Records under those are the only trace of an erased epoch's acceptances, so they are kept.
func (t *EpochTable) appendCompactedRanges(ranges []PrunedRange, first, end uint32) []PrunedRange {
	appendRange := func(end uint32) {
		if first < end {
			ranges = append(ranges, PrunedRange{FirstID: first, LastID: end - 1, ThroughRound: AllRounds})
		}
	}
	for _, skipped := range t.skippedIDs {
		if first <= skipped.first && skipped.first < end {
			appendRange(skipped.first)
			first = skipped.first + skipped.count
		}
	}
	appendRange(end)
	return ranges
}

// LostUpdates has the updates that rollbacks have erased.
type LostUpdates struct{ lost, resolved []UpdateHash }

func (u *LostUpdates) addFacts(facts *RollbackFacts) {
	u.lost, u.resolved = append(u.lost, facts.LostUpdates...), append(u.resolved, facts.ResolvedUpdates...)
}

// IsResolved reports whether the facts of a lost update have been repeated.
func (u *LostUpdates) IsResolved(hash UpdateHash) bool {
	return slices.Contains(u.resolved, hash)
}

// ListUnresolved returns, sorted, the lost updates that are not resolved.
func (u *LostUpdates) ListUnresolved() []UpdateHash {
	hashes := slices.DeleteFunc(slices.Clone(u.lost), u.IsResolved)
	slices.SortFunc(hashes, func(a, b UpdateHash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes)
}
