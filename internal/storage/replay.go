package storage

import (
	"errors"
	"io"
)

// replayLog indexes the records after the checkpoint.
func (r *recovery) replayLog() error {
	r.end = r.manifest.checkpoint
	r.recent = newRecentIndex(r.end, r.limits.entryRetention)
	for _, sealed := range r.manifest.getSealedSegments() {
		err := newSegmentReader(sealed, r.end).visitRecords(func(next record) error {
			r.replayEntry(next.entry)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return r.replayActiveSegment()
}

func (r *recovery) replayEntry(replayed entry) {
	r.recent.addEntry(replayed)
	r.end = replayed.getEnd()
}

// replayActiveSegment keeps the complete batches, makes them durable and removes what follows.
func (r *recovery) replayActiveSegment() error {
	active := r.manifest.getActiveSegment()
	size, err := active.file.GetSize()
	if err != nil {
		return err
	}
	reader := newSegmentReader(*active, r.end)
	reader.segment.end = active.base + Position(size)
	var batch []entry
	lastBatchStart := active.base
	err = reader.visitRecords(func(next record) error {
		if batch = append(batch, next.entry); next.tag&batchEndFlag != 0 {
			for _, complete := range batch {
				r.replayEntry(complete)
			}
			lastBatchStart, batch = batch[0].position, batch[:0]
		}
		return nil
	})
	if errors.Is(err, ErrCorrupt) {
		err = checkTornBatch(reader)
	}
	if err != nil {
		return err
	}
	end := max(r.end, active.base)
	if end < active.end {
		return newCorruptionError("log ends at position %d, but was durable up to %d", end, active.end)
	}
	unconfirmedStart := max(lastBatchStart, active.end)
	active.end = end
	// Truncation keeps the sectors of a torn batch from joining a later batch at the same position.
	if err := active.file.Truncate(int64(alignToSector(end) - active.base)); err != nil {
		return err
	}
	if err := r.directory.writeAt(active.file, appendPadding(nil, end), int64(end-active.base)); err != nil {
		return err
	}
	return r.rewriteSuffix(active, unconfirmedStart)
}

// checkTornBatch accepts the damage at the reader's position as prewritten zeros or as a crash
// during the last write, in which any subset of the sectors may have reached the disk. A batch is
// written only after the one before it is durable, so a later batch proves corruption instead.
func checkTornBatch(reader *segmentReader) error {
	damageStart := reader.position
	for {
		next, _, err := reader.readNextValid()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if next.tag&batchStartFlag != 0 {
			return newCorruptionError("damage at position %d precedes the batch at %d", damageStart, next.position)
		}
	}
}

// rewriteSuffix writes the bytes of target from start again, unchanged, and syncs the file.
// After a failed fsync Linux marks the pages clean, so they can be read although they are not on
// disk, and another fsync alone would skip them.
func (r *recovery) rewriteSuffix(target *segment, start Position) error {
	for reader := newSegmentReader(*target, start); reader.position < target.end; reader.position += sequentialReadSize {
		data, err := reader.peekBytes(sequentialReadSize)
		if err != nil {
			return err
		}
		if err := r.directory.writeAt(target.file, data, int64(reader.position-target.base)); err != nil {
			return err
		}
	}
	return target.file.Sync()
}
