package storage

import (
	"slices"
	"time"
)

// checkpoint copies durable records from the log buffer to the active segment, as one batch.
type checkpoint struct {
	// extents are the batch and its padding. They are empty if only the other fields change.
	extents  []extent
	write    func(*checkpointer, *segment, []extent) error
	version  logVersion
	sequence uint64 // Sequence number of the first index entry after the batch.
	origin   Origin
	// isRotationRequested answers Store.rotationRequested.
	isRotationRequested bool
}

// checkpointer writes one checkpoint at a time, beside the commits.
type checkpointer struct {
	store   *Store
	journal *journalFile

	// The end of the segment's records at the last flush request.
	flushSequence uint64
	flushPosition Position
	flushTime     time.Time
}

// writeCheckpoint returns once the journal's frames up to next.version are no longer needed.
func (c *checkpointer) writeCheckpoint(next *checkpoint) error {
	s := c.store
	if err := c.writeBatch(next.extents, next.write); err != nil {
		return err
	}
	// The manifest lists a segment before its first write, so that Open notices if the file is lost.
	var created []segment
	current := s.manifest.Load()
	active, end := current.getActiveSegment(), next.version.end
	if end > active.base && (next.isRotationRequested || end >= active.base+current.segmentSize) {
		// The salt stays, because the frames since the batch have their checksums already.
		successor, err := s.directory.createSegment(alignToSector(end), active.salt)
		if err != nil {
			return err
		}
		successor.file = activeFile{successor.file, successor.base, s}
		created = append(created, successor)
	}
	err := s.updateManifest(func(m *manifest) {
		m.advanceLog(next.version)
		m.segments, m.origin = append(m.segments, created...), next.origin
	})
	if err != nil {
		(&manifest{segments: created}).closeFiles()
		return err
	}
	s.mutex.Lock()
	s.writtenSequence = next.sequence
	s.writtenEnd.Store(uint64(end))
	s.rotationRequested = s.rotationRequested && !next.isRotationRequested
	s.mutex.Unlock()
	s.progress.Broadcast()
	c.requestFlushIfDue(end, next.sequence)
	return c.journal.renameNow()
}

func (c *checkpointer) requestFlushIfDue(end Position, sequence uint64) {
	limits, count := c.store.options.limits, sequence-c.flushSequence
	if count >= limits.maxFlushEntryCount || end-c.flushPosition >= limits.maxReplaySize ||
		count >= limits.minFlushEntryCount && time.Since(c.flushTime) >= limits.flushInterval {
		c.flushSequence, c.flushPosition, c.flushTime = sequence, end, time.Now()
		c.store.flusher.requestFlush(sequence)
	}
}

// writeBatch appends batch to the active segment with write, and syncs it.
func (c *checkpointer) writeBatch(batch []extent, write func(*checkpointer, *segment, []extent) error) error {
	s := c.store
	if len(batch) == 0 {
		return nil
	}
	// A write would extend a truncated file, and so hide the truncation from the file monitor.
	if err := s.checkActiveSegment(); err != nil {
		return err
	}
	active := s.manifest.Load().getActiveSegment()
	if err := write(c, active, batch); err != nil {
		return err
	}
	if err := active.file.Sync(); err != nil {
		return err
	}
	return s.directory.checkFile(active.file, active.getName(), int64(batch[len(batch)-1].getEnd()-active.base))
}

// writeInSteps gives the device one page of the log buffer at a time, so that a commit does not queue behind the whole batch.
func (c *checkpointer) writeInSteps(active *segment, batch []extent) error {
	deadline := time.Now().Add(c.store.options.limits.maxWriteBackDuration)
	for index, records := range batch {
		offset := int64(records.start - active.base)
		err := c.store.directory.writeAt(active.file, records.data, offset)
		if err == nil && index+1 < len(batch) && time.Now().Before(deadline) {
			err = active.file.WriteBack(offset, int64(len(records.data)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkActiveSegment returns ErrFileChanged unless the directory has the segment that the journal continues.
func (s *Store) checkActiveSegment() error {
	for {
		current := s.manifest.Load()
		active := current.getActiveSegment()
		err := s.directory.checkFile(active.file, active.getName(), int64(active.end-active.base))
		if err == nil || s.manifest.Load() == current {
			return err
		}
	}
}

// saveJournaledRecords writes a last checkpoint, up to version, for a store that has lost its journal.
// Only the log buffer has these records. All workers must have ended.
func (c *checkpointer) saveJournaledRecords(version logVersion) error {
	s := c.store
	next := *s.manifest.Load()
	next.segments = slices.Clone(next.segments)
	batch := extent{start: alignToSector(next.getActiveSegment().end)}
	for _, records := range s.buffer.appendExtents(nil, batch.start, version.end) {
		batch.data = append(batch.data, records.data...)
	}
	if len(batch.data) == 0 {
		return nil
	}
	batch.data = appendPadding(batch.data, version.end)
	if err := s.directory.checkManifest(); err != nil {
		return err
	}
	if err := c.writeBatch([]extent{batch}, (*checkpointer).writeInSteps); err != nil {
		return err
	}
	next.advanceLog(version)
	return s.directory.writeManifest(&next)
}
