package storage

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// Selection selects the records of a scan.
type Selection struct {
	HasSpace func(space uint32) bool
	// Unless Period is zero, the scan may omit the records whose own does not overlap it.
	Period Period
}

func (s *Selection) selectsRow(row *spaceRow) bool {
	return (s.Period == Period{} || s.Period.Overlaps(row.times.Period)) && s.HasSpace(row.space)
}

// ScanCursor is the progress of ScanSelected. The scan has covered the log before Position.
type ScanCursor struct {
	Position Position
	// It has also covered the first Rank entries of the run with RunSalt, if that still covers Position.
	RunSalt, Rank uint64
}

// rankRange is the entries of a run from first up to end.
type rankRange struct{ first, end int }

// ScanSelected returns up to limit summaries of selected records, in log order, and the cursor to continue from. A call
// does bounded work, so the result may be empty before the scan ends. It reads nothing of a run, or of its part of the
// log, that has no selected space or time.
//
// A scan from 0 that continues until Position reaches both to and GetRelocationEnd returns, for each selected unpruned key,
// a version at least as new as its latest before to. It may return other versions, repetitions and pruned keys too.
// to must be durable, and for that guarantee at least the end of the log at Open. Position is as for ScanSummaries.
func (s *Store) ScanSelected(selection Selection, from ScanCursor, to Position, limit int) (summaries []Summary, next ScanCursor, err error) {
	if durable := s.getDurable(); to > durable || limit < 1 {
		return nil, from, fmt.Errorf("storage: scan requires to (%d) <= durable end (%d) and limit (%d) >= 1", to, durable, limit)
	}
	for from.Position < to {
		current := s.manifest.Load()
		index := sort.Search(len(current.runs), func(i int) bool { return current.runs[i].end > from.Position })
		if index == len(current.runs) {
			return s.scanSelectedLog(selection, from.Position, to, limit)
		}
		source := current.runs[index]
		if from.Position < source.start { // No run is left for a range whose records are all superseded.
			return nil, ScanCursor{Position: source.start}, nil
		}
		if start := source.timeline.skipEarlySpans(from.Position, selection.Period.First); start > from.Position {
			return nil, ScanCursor{Position: start}, nil
		}
		ranges, isSparse := source.selectRanks(selection, s.getPruned())
		if !isSparse {
			return s.scanSelectedLog(selection, from.Position, min(to, source.end), limit)
		}
		if summaries, next, err = source.scanRanks(ranges, current.segments, from, limit); err == nil {
			return summaries, next, nil
		}
		if s.manifest.Load() == current {
			return nil, from, s.markers.recordCorruption(err)
		}
	}
	return nil, from, nil
}

func (s *Store) scanSelectedLog(selection Selection, from, to Position, limit int) ([]Summary, ScanCursor, error) {
	summaries, next, err := s.ScanSummaries(nil, from, to, limit)
	return slices.DeleteFunc(summaries, func(summary Summary) bool { return !selection.HasSpace(summary.Key.Space) }), ScanCursor{Position: next}, err
}

// selectRanks returns the entries of the selected spaces, unless the log is cheaper to read than their records.
func (r *run) selectRanks(selection Selection, pruned KeySet) (ranges []rankRange, isSparse bool) {
	if r.isLegacy {
		return nil, false
	}
	count := 0
	for index := range r.spaces {
		if row := &r.spaces[index]; !selection.selectsRow(row) || row.isPruned(pruned) {
			continue
		}
		first, end := r.spaces.getRanks(index)
		if count += end - first; count*minScanSelectivity > r.entryCount {
			return nil, false
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].end == first {
			ranges[last].end = end
		} else {
			ranges = append(ranges, rankRange{first, end})
		}
	}
	return ranges, true
}

// scanRanks reads the next limit entries of ranges. It does not stop at the end of the scan, because an
// entry after that may have replaced a version before it.
func (r *run) scanRanks(ranges []rankRange, log segmentList, from ScanCursor, limit int) (summaries []Summary, next ScanCursor, err error) {
	rank := 0
	if from.RunSalt == r.salt {
		rank = int(min(from.Rank, uint64(r.entryCount)))
	}
	next = ScanCursor{Position: r.end}
	for _, selected := range ranges {
		if rank = max(rank, selected.first); rank >= selected.end {
			continue
		}
		count := min(selected.end-rank, limit)
		for cursor := newRunCursor(r, log, rankRange{rank, rank + count}); ; {
			if hasEntry, err := cursor.advance(); err != nil {
				return nil, from, err
			} else if !hasEntry {
				break
			}
			if cursor.current.position >= from.Position {
				summaries = append(summaries, cursor.current.getSummary())
			}
		}
		if rank, limit = rank+count, limit-count; limit == 0 {
			next = ScanCursor{Position: from.Position, RunSalt: r.salt, Rank: uint64(rank)}
			break
		}
	}
	slices.SortFunc(summaries, func(a, b Summary) int { return cmp.Compare(a.Position, b.Position) })
	return summaries, next, nil
}
