package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

// GetLogSize returns the number of bytes in the log. It does no I/O.
func (s *Store) GetLogSize() uint64 {
	current := s.manifest.Load()
	writtenEnd := current.getActiveSegment().end
	return uint64(current.getLogSize() + max(s.GetEnd(), writtenEnd) - writtenEnd)
}

// IsIndexBehind reports whether so much of the log waits for a run that a PutBatch should wait too. It does no I/O.
func (s *Store) IsIndexBehind() bool {
	current := s.manifest.Load()
	return current.segments.measureRange(current.checkpoint, s.getWrittenEnd()) > maxUnindexedReplayCount*s.options.limits.maxReplaySize
}

// ReadRange calls visit for each record that starts from from up to to, in log order, except those of pruned
// keys. to must be durable; otherwise both may be any positions. A value is valid only during the call.
// next is at least to, and no record starts between the two.
func (s *Store) ReadRange(from, to Position, visit func(Record)) (next Position, err error) {
	durable, pruned := s.getDurable(), s.getPruned()
	if to > durable {
		return from, fmt.Errorf("storage: range ends at %d, expected at most the durable end %d", to, durable)
	}
	reader := acquireReader()
	defer releaseReader(reader)
	for next = from; next < to; {
		current := s.manifest.Load()
		source := current.findSegment(next, durable)
		if source.base >= to {
			return source.base, nil
		}
		err = reader.seekRecord(source, next)
		for err == nil && reader.position < to {
			var found record
			reader.readSize = int(min(to-reader.position+2*recordSizeEstimate, sequentialReadSize))
			if found, err = reader.readNext(); err == nil && next <= found.position && found.position < to && !pruned.Contains(found.getKey()) {
				visit(Record{Key: found.getKey(), Fingerprint: found.fingerprint, Value: found.value})
				next = found.position + 1
			}
		}
		switch {
		case err == nil:
			return to, nil
		case errors.Is(err, io.EOF):
			next = max(next+1, source.end)
		case s.manifest.Load() == current:
			return from, s.markers.diagnoseReadError(reader, err)
		}
	}
	return next, nil
}

// seekRecord points the reader at the start of a record of source at or before position, or else at the start of source.
// It searches backward, so that the reader meets any damage after position instead of skipping it.
func (r *segmentReader) seekRecord(source segment, position Position) error {
	for distance, searchEnd := Position(2*recordSizeEstimate), position+1; source.base+distance < position; distance *= 2 {
		r.reset(source, position-distance, int(min(2*distance, sequentialReadSize)))
		for r.skipHole(); r.position < searchEnd; r.skipHole() {
			if found, isValid, err := r.probeRecord(); isValid || err != nil {
				r.position = found.position
				return err
			}
			r.skipToNextTag()
		}
		searchEnd = position - distance
	}
	r.reset(source, source.base, sequentialReadSize)
	return nil
}

// PutBatch is a Put of each of records, after one of header without a value. The header's fingerprint is the
// end of the last record, so that a scan can skip them. A crash keeps all of these or none.
func (s *Store) PutBatch(header Key, records []Record) Position {
	size := Position(headerSize)
	for index := range records {
		checkValueSize(records[index].Key, records[index].Value)
		size += Position(headerSize + len(records[index].Value))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.putLocked(header, uint64(s.buffer.skipPadding(s.buffer.end)+size), nil)
	for index := range records {
		s.Prefetch(records[min(index+batchPrefetchDistance, len(records)-1)].Key)
		s.putLocked(records[index].Key, records[index].Fingerprint, records[index].Value)
	}
	s.bulkEnd = s.buffer.end
	return s.buffer.end
}

// commitWithoutJournal writes the buffered records once, as a checkpoint, where a commit writes them three times.
//
// A frame without records announces the new end, so that a crash during the checkpoint leaves a matching log.
// A second one has the checkpoint as its base, so that no earlier data directory matches once the records are durable.
func (w *logWriter) commitWithoutJournal() error {
	s := w.store
	if err := w.waitForCheckpoint(); err != nil {
		return err
	}
	s.mutex.Lock()
	next := w.cutCommit()
	batch := w.cutBatch(next)
	s.mutex.Unlock()
	batch.write = (*checkpointer).writeOverlapped
	w.sealRecords(next, true)
	clear(w.extents)
	for _, step := range [...]func() error{
		func() error { return w.writeFrame(next.end, nil) },
		func() error { return w.startCheckpoint(batch) },
		w.waitForCheckpoint,
		func() error { return w.writeFrame(next.end, nil) },
		func() error { return w.confirmCommit(next) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	w.reportDurable(next.end)
	return nil
}

// writeOverlapped lets the device write each part of batch while the next is copied to the page cache. No commit runs meanwhile.
func (c *checkpointer) writeOverlapped(active *segment, batch []extent) error {
	var writeBacks errgroup.Group
	for part := range slices.Chunk(batch, overlappedPageCount) {
		for _, records := range part {
			if err := c.store.directory.writeAt(active.file, records.data, int64(records.start-active.base)); err != nil {
				return errors.Join(err, writeBacks.Wait())
			}
		}
		// A write to a sector that is being written back would wait for it.
		start, end := part[0].start&^(sectorSize-1), part[len(part)-1].getEnd()&^(sectorSize-1)
		if start < end {
			writeBacks.Go(func() error { return active.file.WriteBack(int64(start-active.base), int64(end-start)) })
		}
	}
	return writeBacks.Wait()
}

const (
	overlappedPageCount = 8
	// batchPrefetchDistance is how many records ahead PutBatch prefetches the index.
	batchPrefetchDistance = 8
	// maxUnindexedReplayCount times limits.maxReplaySize bounds the index in memory, and the replay after a crash.
	maxUnindexedReplayCount = 4
)
