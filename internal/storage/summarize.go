package storage

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"weak"
)

// indexSnapshot is an index of the whole log before end: the runs of a manifest, followed by runs
// in memory for the records after its checkpoint.
type indexSnapshot struct {
	runs        []*run
	listedCount int // The number of runs from the manifest.
	end         Position
	reader      *indexReader
}

// snapshotCache serializes the queries on snapshots, and keeps the last one until a garbage collection.
type snapshotCache struct {
	mutex sync.Mutex
	last  weak.Pointer[indexSnapshot]
}

// bufferFile is the file of a run in memory. It has only the methods that writing and blocking reads need.
type bufferFile struct {
	File
	data []byte
}

func (f *bufferFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *bufferFile) WriteAt(data []byte, offset int64) (int, error) {
	f.data = append(f.data[:offset], data...)
	return len(data), nil
}

func (*bufferFile) Sync() error { return nil }

// querySnapshot calls query, possibly more than once, on a state that includes every Put before end.
func (s *Store) querySnapshot(end Position, query func(reader *indexReader, isConverting bool)) error {
	if durable := s.getDurable(); end > durable {
		return fmt.Errorf("storage: end (%d) is beyond the durable end (%d)", end, durable)
	}
	s.snapshots.mutex.Lock()
	defer s.snapshots.mutex.Unlock()
	for {
		durable, current := s.getDurable(), s.manifest.Load()
		snapshot := s.snapshots.last.Value()
		if snapshot == nil || !slices.Equal(snapshot.runs[:snapshot.listedCount], current.runs) ||
			snapshot.end < end && len(snapshot.runs)-snapshot.listedCount >= maxSnapshotRunCount {
			snapshot = &indexSnapshot{current.runs, len(current.runs), current.checkpoint, newIndexReader(current.index, nil)}
			s.snapshots.last = weak.Make(snapshot)
		}
		if snapshot.end < end {
			s.extendSnapshot(snapshot, current, durable)
		}
		reader := snapshot.reader
		reader.pruned = s.getPruned()
		query(reader, current.isConverting())
		if snapshot.reader.err == nil {
			return nil
		}
		s.snapshots.last = weak.Pointer[indexSnapshot]{}
		if s.manifest.Load() == current {
			return s.recordCorruption(reader.err)
		}
	}
}

// extendSnapshot adds the records of current before end. It leaves an error in the snapshot's reader.
func (s *Store) extendSnapshot(snapshot *indexSnapshot, current *manifest, end Position) {
	builder := runBuilder{getTimes: s.options.GetTimes, older: snapshot.reader.index, start: snapshot.end}
	created := &run{start: snapshot.end, end: end, file: new(bufferFile)}
	err := current.visitLog(snapshot.end, end, builder.addRecord)
	if err == nil {
		err = fillRun(created, builder.writeEntries)
	}
	if err != nil {
		snapshot.reader.err = err
		return
	}
	snapshot.end = end
	if created.entryCount > 0 {
		snapshot.runs = append(slices.Clip(snapshot.runs), created)
		snapshot.reader = newIndexReader(snapshot.reader.index.withRuns(snapshot.runs), nil)
	}
}

// ListSpaces returns, in ascending order, up to limit of the spaces from firstSpace through lastSpace
// that have unpruned keys, in a state that includes every Put before end. end must be durable.
// hasTimes is false while the index is being converted.
func (s *Store) ListSpaces(end Position, firstSpace, lastSpace uint32, limit int) (spaces []SpaceSummary, hasTimes bool, err error) {
	err = s.querySnapshot(end, func(reader *indexReader, isConverting bool) {
		spaces, hasTimes = reader.listSpaces(firstSpace, lastSpace, limit), !isConverting
	})
	if err != nil {
		return nil, false, err
	}
	return spaces, hasTimes, nil
}

func (r *indexReader) listSpaces(firstSpace, lastSpace uint32, limit int) (spaces []SpaceSummary) {
	remaining := slices.Clone(r.selectGroups(firstSpace, lastSpace))
	// Each step joins the rows of a range of spaces in an array, so it visits each group once.
	var joined [256]spaceRow
	for len(remaining) > 0 && len(spaces) < limit {
		base := uint32(math.MaxUint32)
		for _, source := range remaining {
			base = min(base, source.rows[0].space)
		}
		clear(joined[:])
		for i := range remaining {
			source := &remaining[i]
			for ; len(source.rows) > 0 && source.rows[0].space-base < uint32(len(joined)); source.rows = source.rows[1:] {
				joined[source.rows[0].space-base].joinRow(&source.rows[0])
			}
		}
		remaining = slices.DeleteFunc(remaining, func(source groupRows) bool { return len(source.rows) == 0 })
		for i := range joined {
			row, space := &joined[i], base+uint32(i)
			if row.runMask != 0 && len(spaces) < limit && !r.pruned.Contains(Key{Space: space, Round: row.highest}) {
				spaces = append(spaces, SpaceSummary{Space: space, HighestRound: row.highest, Times: row.times})
			}
		}
	}
	return spaces
}

// SummarizeSpans returns one summary per span, from a state like that of ListSpaces.
// Ascending spans are the fastest. It returns ErrConverting while the index is being converted.
func (s *Store) SummarizeSpans(end Position, spans []Span) ([]SpanSummary, error) {
	return s.querySummaries(end, func(reader *indexReader) []SpanSummary {
		summaries := make([]SpanSummary, len(spans))
		for i, span := range spans {
			summaries[i] = reader.summarizeSpan(span)
			summaries[i].Span = span
		}
		return summaries
	})
}

// SplitSpan divides the unpruned keys of span into up to maxPartCount ascending parts of about equal
// Count, each of which starts and ends at a key. If the keys are in several spaces, it divides only
// between spaces. Two or more keys give two or more parts, if maxPartCount allows. Otherwise it is like SummarizeSpans.
func (s *Store) SplitSpan(end Position, span Span, maxPartCount int) ([]SpanSummary, error) {
	if maxPartCount < 1 {
		return nil, fmt.Errorf("storage: maxPartCount is %d, expected at least 1", maxPartCount)
	}
	return s.querySummaries(end, func(reader *indexReader) []SpanSummary { return reader.splitSpan(span, maxPartCount) })
}

func (s *Store) querySummaries(end Position, query func(*indexReader) []SpanSummary) (summaries []SpanSummary, err error) {
	if s.manifest.Load().isConverting() {
		return nil, ErrConverting
	}
	if err := s.querySnapshot(end, func(reader *indexReader, _ bool) { summaries = query(reader) }); err != nil {
		return nil, err
	}
	return summaries, nil
}
