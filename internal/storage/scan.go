package storage

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
)

// Scan returns up to limit summaries of the selected records that start in [from, to), in log order.
// A call does bounded work, so a page may be empty before the scan ends. A scan from 0 that continues
// to the highest of to, every MinEnd and GetRelocationEnd returns, for each selected unpruned key,
// a version at least as new as its latest before to. It may return older versions and pruned keys too.
// A scan of all keys returns every Put that the log has.
//
// to must be durable, and for that guarantee at least the end of the log at Open. from and to must each be 0,
// a record's position, an end of the log or an earlier Next. The result reuses the memory of buffer if it can.
func (s *Store) Scan(buffer []Summary, selection Selection, from, to Position, limit int) (ScanPage, error) {
	c := scanner{store: s, job: new(pacing.Pacer), selection: selection, to: to, limit: limit, prefetchSize: scanPrefetchSize}
	return c.scanPage(buffer, from)
}

// ScanWithPacer is Scan with pauses, for a limit whose work would delay requests. It keeps the kernel's
// readahead, which is faster than that of Scan.
func (s *Store) ScanWithPacer(job *pacing.Pacer, buffer []Summary, selection Selection, from, to Position, limit int) (ScanPage, error) {
	c := scanner{store: s, job: job, selection: selection, to: to, limit: limit}
	return c.scanPage(buffer, from)
}

// scanner fills one page of a scan.
type scanner struct {
	ScanPage
	store     *Store
	job       *pacing.Pacer
	selection Selection
	to        Position
	limit     int
	budget    int // The remaining work, in records of the log.

	prefetchSize Position // For segmentReader.
}

func (c *scanner) scanPage(buffer []Summary, from Position) (ScanPage, error) {
	s, durable := c.store, c.store.getDurable()
	if from > c.to || c.to > durable || c.limit < 1 {
		return ScanPage{Next: from}, fmt.Errorf("storage: scan requires from (%d) <= to (%d) <= durable end (%d) and limit (%d) >= 1", from, c.to, durable, c.limit)
	}
	c.ScanPage, c.budget = ScanPage{Summaries: buffer[:0], Next: from}, max(c.limit, scanBudget)
	for c.Next < c.to && !c.isPageComplete() {
		// The window is loaded last, so that it has a chunk for every durable sequence number.
		sequence := s.durableSequence.Load()
		if recent := s.recent.window.Load(); c.Next >= recent.start {
			c.scanWindow(recent, max(sequence, recent.first))
		} else if err := c.scanFile(durable); err != nil {
			return ScanPage{Next: from}, err
		}
	}
	c.MinEnd = max(c.MinEnd, s.GetRelocationEnd())
	return c.ScanPage, nil
}

func (c *scanner) isPageComplete() bool { return len(c.Summaries) >= c.limit || c.budget <= 0 }

func (c *scanner) addIfSelected(next *entry) {
	c.budget--
	c.job.RecordStep()
	if !next.isTombstone() && c.selection.Contains(next.getKey()) {
		c.Summaries = append(c.Summaries, next.getSummary())
	}
}

func (c *scanner) scanWindow(recent *window, durableSequence uint64) {
	sequence, end := recent.findSequence(c.Next, durableSequence), recent.findSequence(c.to, durableSequence)
	for ; sequence < end && !c.isPageComplete(); sequence++ {
		c.addIfSelected(recent.getEntry(sequence))
	}
	c.Next = c.to
	if sequence < end {
		c.Next = recent.getEntry(sequence).position
	}
}

// scanFile advances the scan through a run or a segment. It may do nothing if the manifest changes.
func (c *scanner) scanFile(durable Position) error {
	s, end := c.store, c.to
	current := s.manifest.Load()
	switch group, source := current.index.findRun(c.Next); {
	case source == nil || source.isLegacy || c.selection.IsAllKeys():
	case c.Next < source.start:
		end = min(end, source.start)
	default:
		isScanned, err := c.scanRun(current, group, source)
		if err != nil && s.manifest.Load() == current {
			return s.recordCorruption(err)
		}
		if isScanned {
			return nil
		}
		end = min(end, source.end)
	}
	reader := acquireReader()
	defer releaseReader(reader)
	readSize := min(max(c.limit-len(c.Summaries), minScanReadCount), sequentialReadSize/recordSizeEstimate) * recordSizeEstimate
	reader.reset(current.findSegment(c.Next, durable), c.Next, readSize)
	reader.prefetchSize = c.prefetchSize
	if err := c.scanSegment(reader, end); err != nil && s.manifest.Load() == current {
		return s.diagnoseReadError(reader, err)
	}
	c.Next = min(reader.position, c.to)
	return nil
}

func (c *scanner) scanSegment(reader *segmentReader, end Position) error {
	for reader.position < end && !c.isPageComplete() {
		next, err := reader.readNext()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		if next.position < c.to {
			c.addIfSelected(&next.entry)
		}
	}
	return nil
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
				return s.diagnoseReadError(reader, err)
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
func (s *Store) diagnoseReadError(reader *segmentReader, err error) error {
	if _, isKnown := s.damagedNames.Load(reader.segment.getName()); isKnown || !errors.Is(err, ErrCorrupt) {
		return err
	}
	if err := newSegmentReader(reader.segment, 0).visitRecords(func(record) error { return nil }); err != nil {
		return s.recordCorruption(err)
	}
	return fmt.Errorf("storage: position %d is not the start of a record", reader.position)
}

var readerPool = sync.Pool{New: func() any { return &segmentReader{} }}

func acquireReader() *segmentReader { return readerPool.Get().(*segmentReader) }

func releaseReader(reader *segmentReader) {
	reader.reset(segment{}, 0, 0)
	readerPool.Put(reader)
}
