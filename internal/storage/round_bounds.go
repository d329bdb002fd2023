package storage

import (
	"maps"
	"slices"
)

const (
	// maxOutlierCount bounds RoundBounds.Outliers. A space with more has random rounds, which no short list describes.
	maxOutlierCount = 8
	// A round is an outlier if it exceeds the next lower one by more than minOutlierGap.
	minOutlierGap = 1 << 12
)

// RoundBounds has all rounds of a space: each is at most Highest, or among Outliers. So a few enormous rounds hide no gap below them.
type RoundBounds struct {
	Space   uint32
	Highest uint64
	// Outliers are ascending, and above Highest.
	Outliers []uint64
}

// AddRound adds one round.
func (b *RoundBounds) AddRound(round uint64) {
	if round-min(round, b.Highest) <= minOutlierGap {
		b.addRoundsThrough(round)
	} else if index, isKnown := slices.BinarySearch(b.Outliers, round); !isKnown {
		b.Outliers = slices.Insert(b.Outliers, index, round)
		b.addRoundsThrough(0)
	}
}

func (b *RoundBounds) addRoundsThrough(highest uint64) {
	b.Highest = max(b.Highest, highest)
	count, isRandom := 0, len(b.Outliers) > maxOutlierCount && b.Outliers[0]-min(b.Outliers[0], b.Highest) > minOutlierGap
	for ; count < len(b.Outliers) && (isRandom || b.Outliers[count]-min(b.Outliers[count], b.Highest) <= minOutlierGap); count++ {
		b.Highest = max(b.Highest, b.Outliers[count])
	}
	b.Outliers = slices.Delete(b.Outliers, 0, count)
}

// roundBoundsSet has RoundBounds by space.
type roundBoundsSet map[uint32]*RoundBounds

func (s roundBoundsSet) getBounds(space uint32) *RoundBounds {
	if s[space] == nil {
		s[space] = &RoundBounds{Space: space}
	}
	return s[space]
}

// ListRoundBounds is ListSpaces for the rounds. It also reads a block of each run in which a space may end with an outlier.
func (s *Store) ListRoundBounds(first, last uint32) (list []RoundBounds, err error) {
	for {
		current, joined, err := s.copyTailBounds(first, last)
		if err != nil {
			return nil, err
		}
		for _, source := range slices.Backward(current.runs) {
			for index := source.spaces.findRow(first); err == nil && index < len(source.spaces) && source.spaces[index].space <= last; index++ {
				err = source.addRowBounds(index, current.segments, joined.getBounds(source.spaces[index].space))
			}
		}
		if err == nil {
			return joined.listUnpruned(s.getPruned()), nil
		}
		if s.manifest.Load() == current {
			return nil, s.recordCorruption(err)
		}
	}
}

// copyTailBounds returns the bounds of the durable log that the runs of current do not cover.
func (s *Store) copyTailBounds(first, last uint32) (current *manifest, copied roundBoundsSet, err error) {
	s.tail.mutex.Lock()
	defer s.tail.mutex.Unlock()
	current, err = s.extendTailSummary()
	copied = roundBoundsSet{}
	for space, bounds := range s.tail.rounds {
		if first <= space && space <= last {
			copied[space] = &RoundBounds{space, bounds.Highest, slices.Clone(bounds.Outliers)}
		}
	}
	return current, copied, err
}

func (s roundBoundsSet) listUnpruned(pruned KeySet) (list []RoundBounds) {
	for _, space := range slices.Sorted(maps.Keys(s)) {
		if bounds := s[space]; !pruned.Contains(Key{Space: space, Round: slices.Max(append(bounds.Outliers, bounds.Highest))}) {
			list = append(list, *bounds)
		}
	}
	return list
}

// addRowBounds adds the rounds of the row with index to bounds.
func (r *run) addRowBounds(index int, log segmentList, bounds *RoundBounds) error {
	row := &r.spaces[index]
	first, end := r.spaces.getRanks(index)
	isDense := !r.isLegacy && row.present != 1 && (row.highest-row.lowest)/uint64(end-first) <= minOutlierGap
	if r.isLegacy || isDense || row.highest <= bounds.Highest {
		bounds.addRoundsThrough(row.highest)
		return nil
	}
	if row.lowest == row.highest {
		bounds.AddRound(row.highest)
		return nil
	}
	// The first entry that the cursor returns bounds all earlier ones.
	ranks := rankRange{max(first, end-maxOutlierCount-1), end}
	cursor := newRunCursor(r, log, ranks)
	for isFirst := true; ; isFirst = false {
		if hasEntry, err := cursor.advance(); err != nil || !hasEntry {
			if isFirst {
				bounds.addRoundsThrough(row.highest)
			}
			return err
		}
		if isFirst && ranks.first > first {
			bounds.addRoundsThrough(cursor.current.round)
		} else {
			bounds.AddRound(cursor.current.round)
		}
	}
}
