package storage

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// SpaceSummary describes the records of a key space. It may include superseded records, and those of a pruned prefix of the rounds.
type SpaceSummary struct {
	Space        uint32
	HighestRound uint64
	Times        Times
}

// spaceSummaries is a set of summaries, by space.
type spaceSummaries map[uint32]SpaceSummary

func (s spaceSummaries) add(added SpaceSummary) {
	known := s[added.Space]
	s[added.Space] = SpaceSummary{added.Space, max(known.HighestRound, added.HighestRound), known.Times.Join(added.Times)}
}

// tailSummary has the spaces of the log from a checkpoint, start, up to end, so that ListSpaces reads each record once.
type tailSummary struct {
	store      *Store
	mutex      sync.Mutex
	start, end Position
	spaces     spaceSummaries // nil if invalid.
	rounds     map[uint32][]uint64
}

// ListSpaces returns, in ascending order, the spaces from first through last that have unpruned keys, in a state that
// includes every durable Put. It reads only the log that no run covers. Times are unknown for a log that is not converted yet.
func (s *Store) ListSpaces(first, last uint32) ([]SpaceSummary, error) {
	s.tail.mutex.Lock()
	defer s.tail.mutex.Unlock()
	current, err := s.tail.extendTailSummary()
	if err != nil {
		return nil, err
	}
	joined, pruned := spaceSummaries{}, s.getPruned()
	for space, summary := range s.tail.spaces {
		if first <= space && space <= last {
			joined.add(summary)
		}
	}
	for _, source := range current.runs {
		for index := source.spaces.findRow(first); index < len(source.spaces) && source.spaces[index].space <= last; index++ {
			row := &source.spaces[index]
			joined.add(SpaceSummary{row.space, row.highest, row.times})
		}
	}
	maps.DeleteFunc(joined, func(space uint32, summary SpaceSummary) bool {
		return pruned.Contains(Key{Space: space, Round: summary.HighestRound})
	})
	return slices.SortedFunc(maps.Values(joined), func(a, b SpaceSummary) int { return cmp.Compare(a.Space, b.Space) }), nil
}

// extendTailSummary returns a manifest whose runs, together with t, cover the durable log. It requires t.mutex.
func (t *tailSummary) extendTailSummary() (*manifest, error) {
	s := t.store
	for step := s.workers.startJob(); ; {
		durable, current := s.getDurable(), s.manifest.Load()
		if s.GetRelocationEnd() > durable {
			continue // The runs may lack a record that is now after durable.
		}
		if t.spaces == nil || t.start != current.checkpoint {
			t.start, t.end, t.spaces, t.rounds = current.checkpoint, current.checkpoint, spaceSummaries{}, map[uint32][]uint64{}
		}
		err := current.visitLog(t.end, durable, func(next record) error {
			t.spaces.add(SpaceSummary{next.space, next.round, s.options.GetTimes(next.getKey(), next.value)})
			t.rounds[next.space] = append(t.rounds[next.space], next.round)
			return step()
		})
		if err == nil {
			t.end = max(t.end, durable)
			return current, nil
		}
		if t.spaces = nil; s.manifest.Load() == current {
			return nil, s.markers.recordCorruption(err)
		}
	}
}
