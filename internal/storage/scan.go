package storage

import (
	"errors"
	"fmt"
	"io"
	"sync"
)

// ScanSummaries returns up to limit summaries of the records that start in [from, to), in log
// order, and the position to continue from, which is to once the scan is finished. to must be
// durable. from and to must each be 0, a record's position, an end of the log or an earlier next.
// The result reuses the memory of buffer if it can.
func (s *Store) ScanSummaries(buffer []Summary, from, to Position, limit int) (summaries []Summary, next Position, err error) {
	durable := s.getDurable()
	if from > to || to > durable || limit < 1 {
		return nil, from, fmt.Errorf("storage: scan requires from (%d) <= to (%d) <= durable end (%d) and limit (%d) >= 1", from, to, durable, limit)
	}
	// The window is loaded last, so that it has a chunk for every durable sequence number.
	sequence := s.durableSequence.Load()
	if current := s.recent.window.Load(); from >= current.start {
		summaries, next = scanWindow(buffer, current, max(sequence, current.first), from, to, limit)
		return summaries, next, nil
	}
	reader := acquireReader()
	defer releaseReader(reader)
	summaries = buffer[:0]
	for next = from; next < to && len(summaries) < limit; {
		current := s.manifest.Load()
		readSize := min(limit-len(summaries), sequentialReadSize/recordSizeEstimate) * recordSizeEstimate
		reader.reset(current.findSegment(next, durable), next, readSize)
		summaries, err = scanSegment(reader, summaries, to, limit)
		if err != nil && s.manifest.Load() == current {
			return nil, from, s.markers.diagnoseReadError(reader, err)
		}
		next = min(reader.position, to)
	}
	return summaries, next, nil
}

func scanWindow(buffer []Summary, current *window, durableSequence uint64, from, to Position, limit int) (summaries []Summary, next Position) {
	first := current.findSequence(from, durableSequence)
	count, next := int(current.findSequence(to, durableSequence)-first), to
	if count > limit {
		count, next = limit, current.getEntry(first+uint64(limit)).position
	}
	summaries = resizeBuffer(buffer, count)
	for i := range summaries {
		summaries[i] = current.getEntry(first + uint64(i)).getSummary()
	}
	return summaries, next
}

func scanSegment(reader *segmentReader, summaries []Summary, to Position, limit int) ([]Summary, error) {
	for len(summaries) < limit && reader.position < to {
		next, err := reader.readNext()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return summaries, err
		}
		if next.position < to {
			summaries = append(summaries, next.getSummary())
		}
	}
	return summaries, nil
}

// ReadRecords calls visit for the record at each position, except those that pruning has removed.
// positions come from summaries, in ascending order. value is valid only during the call.
func (s *Store) ReadRecords(positions []Position, visit func(key Key, value []byte)) error {
	durable := s.getDurable()
	reader := acquireReader()
	defer releaseReader(reader)
	var current *manifest
	unprefetched := positions
	for len(positions) > 0 {
		position := positions[0]
		if position >= durable {
			return fmt.Errorf("storage: position %d is not below the durable end %d", position, durable)
		}
		reader.position = position
		if !reader.isBuffered(headerSize) {
			current = s.manifest.Load()
			count, size := planRead(positions)
			if len(unprefetched) >= len(positions) && count < len(positions) {
				unprefetched = current.prefetchReads(positions, durable)
			}
			reader.reset(current.findSegment(position, durable), position, size)
		}
		if position >= reader.segment.base {
			stored, err := reader.readRecord()
			if err != nil && s.manifest.Load() == current {
				return s.markers.diagnoseReadError(reader, err)
			}
			if err != nil {
				reader.reset(segment{}, 0, 0)
				continue
			}
			visit(stored.getKey(), stored.value)
		}
		positions = positions[1:]
	}
	return nil
}

// planRead returns the size of one read that covers positions[0] and its close successors, and their count.
func planRead(positions []Position) (count, size int) {
	for count = 1; count < len(positions); count++ {
		if position := positions[count]; position-positions[count-1] > maxCoalescedGap || position-positions[0] > sequentialReadSize-recordSizeEstimate {
			break
		}
	}
	return count, int(positions[count-1]-positions[0]) + recordSizeEstimate
}

// prefetchReads starts the short reads among the first prefetchedReadCount for positions, so that the
// device serves them concurrently. It returns the positions of the later reads.
func (m *manifest) prefetchReads(positions []Position, durable Position) []Position {
	for range prefetchedReadCount {
		if len(positions) == 0 {
			break
		}
		count, size := planRead(positions)
		start, source := positions[0], m.findSegment(positions[0], durable)
		if size <= maxPrefetchedReadSize && source.base <= start && start < source.end {
			source.file.Prefetch(int64(start-source.base), int64(min(Position(size), source.end-start)))
		}
		positions = positions[count:]
	}
	return positions
}

// diagnoseReadError tells corruption from a wrong position argument, which must not cause a
// salvage, by reading the segment from its start.
func (m *corruptionMarkers) diagnoseReadError(reader *segmentReader, err error) error {
	if _, isKnown := m.damagedNames.Load(reader.segment.getName()); isKnown || !errors.Is(err, ErrCorrupt) {
		return err
	}
	if err := newSegmentReader(reader.segment, 0).visitRecords(func(record) error { return nil }); err != nil {
		return m.recordCorruption(err)
	}
	return fmt.Errorf("storage: position %d is not the start of a record", reader.position)
}

var readerPool = sync.Pool{New: func() any { return &segmentReader{} }}

func acquireReader() *segmentReader { return readerPool.Get().(*segmentReader) }

func releaseReader(reader *segmentReader) {
	reader.reset(segment{}, 0, 0)
	readerPool.Put(reader)
}
