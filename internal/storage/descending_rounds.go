package storage

import (
	"cmp"
	"slices"
)

// roundBatchLength is the number of a run's entries that VisitRoundsDescending reads at once.
const roundBatchLength = 16

// roundSource has the rounds of one space that a run, or the log after the runs, has not passed on yet.
type roundSource struct {
	// rounds are ascending, and above those of the entries of run in unread.
	rounds []uint64
	run    *run
	unread rankRange
	// bound is at least as high as each round in unread.
	bound uint64
}

func (s *roundSource) getBound() uint64 {
	if len(s.rounds) > 0 {
		return s.rounds[len(s.rounds)-1]
	}
	return s.bound
}

// readBatch moves the last entries of unread to rounds, which must be empty.
func (s *roundSource) readBatch(log segmentList) error {
	batch := rankRange{max(s.unread.first, s.unread.end-roundBatchLength), s.unread.end}
	s.unread.end = batch.first
	for cursor := newRunCursor(s.run, log, batch); ; {
		if hasEntry, err := cursor.advance(); err != nil || !hasEntry {
			return err
		}
		s.rounds, s.bound = append(s.rounds, cursor.current.round), min(s.bound, cursor.current.round)
	}
}

// VisitRoundsDescending calls visit once with each round of space, from the highest, until that returns false. It covers every
// durable Put, and may include pruned rounds. It reads the index only as far as needed, and holds no lock during visit.
//
// A run of an earlier release has no order. Its highest round is visited last, with coversLower set.
func (s *Store) VisitRoundsDescending(space uint32, visit func(round uint64, coversLower bool) bool) error {
	var last uint64
	hasVisited := false
	visitOnce := func(round uint64, coversLower bool) bool {
		if hasVisited && round >= last && !coversLower {
			return true
		}
		last, hasVisited = round, true
		return visit(round, coversLower)
	}
	for {
		current, tailRounds, err := s.tail.copyTailRounds(space)
		if err != nil {
			return err
		}
		if err = current.mergeRounds(space, tailRounds, visitOnce); err == nil {
			return nil
		}
		if s.manifest.Load() == current {
			return s.markers.recordCorruption(err)
		}
	}
}

// copyTailRounds returns, in ascending order, the rounds of space in the durable log that the runs of current do not cover.
func (t *tailSummary) copyTailRounds(space uint32) (current *manifest, rounds []uint64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, err = t.extendTailSummary()
	return current, slices.Sorted(slices.Values(t.rounds[space])), err
}

// mergeRounds is VisitRoundsDescending for tailRounds and the runs, but may repeat a round.
func (m *manifest) mergeRounds(space uint32, tailRounds []uint64, visit func(round uint64, coversLower bool) bool) error {
	sources := []*roundSource{{rounds: tailRounds}}
	for _, source := range m.runs {
		if index := source.spaces.findRow(space); index < len(source.spaces) && source.spaces[index].space == space {
			first, end := source.spaces.getRanks(index)
			sources = append(sources, &roundSource{run: source, unread: rankRange{first, end}, bound: source.spaces[index].highest})
		}
	}
	for {
		sources = slices.DeleteFunc(sources, func(s *roundSource) bool {
			return len(s.rounds) == 0 && (s.run == nil || !s.run.isLegacy && s.unread.first == s.unread.end)
		})
		if len(sources) == 0 {
			return nil
		}
		switch next := slices.MaxFunc(sources, func(a, b *roundSource) int { return cmp.Compare(a.getBound(), b.getBound()) }); {
		case len(next.rounds) > 0:
			if !visit(next.getBound(), false) {
				return nil
			}
			next.rounds = next.rounds[:len(next.rounds)-1]
		case next.run.isLegacy:
			visit(next.bound, true)
			return nil
		default:
			if err := next.readBatch(m.segments); err != nil {
				return err
			}
		}
	}
}
