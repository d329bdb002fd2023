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
	if err := r.replayActiveSegment(); err != nil {
		return err
	}
	if r.manifest.version == unjournaledFormatVersion {
		// The last sector of that format's segment is partly filled, so no batch may follow in it.
		return r.addSegment(alignToSector(max(r.end, r.manifest.getActiveSegment().base+1)))
	}
	return r.replayJournal()
}

func (r *recovery) replayEntry(replayed entry) {
	r.recent.addEntry(replayed)
	r.end = replayed.getEnd()
}

// replayActiveSegment keeps the complete batches that the device has, and removes the sectors after them.
func (r *recovery) replayActiveSegment() error {
	active := r.manifest.getActiveSegment()
	file, size, err := r.directory.openDurableContent(active.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	source := *active
	source.file, source.end = file, active.base+Position(size)
	reader := newSegmentReader(source, r.end)
	var batch []entry
	err = reader.visitRecords(func(next record) error {
		batch = append(batch, next.entry)
		if next.tag&batchEndFlag != 0 {
			for _, complete := range batch {
				r.replayEntry(complete)
			}
			batch = batch[:0]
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
	r.end = end
	if end < active.end {
		return newCorruptionError("log ends at position %d, but was durable up to %d", end, active.end)
	}
	active.end = end
	paddedEnd := active.base + alignToSector(end-active.base)
	if r.manifest.version == unjournaledFormatVersion {
		paddedEnd = min(paddedEnd, source.end)
	} else {
		// A torn write can leave the last record intact and damage its padding. Rewriting the
		// padding would put the record's sector at risk, so the damage becomes a hole.
		reader.reset(source, end, sectorSize)
		if err := reader.skipPadding(); err != nil {
			return err
		}
		reader.skipHole()
		if reader.position < paddedEnd {
			active.holes = append(active.holes, hole{end, paddedEnd})
		}
	}
	// Truncation keeps the sectors of a torn batch from joining a later batch at the same position.
	if err := active.file.Truncate(int64(paddedEnd - active.base)); err != nil {
		return err
	}
	return active.file.Sync()
}

// checkTornBatch returns nil if the damage at the reader's position can come from a crash during the
// last write, in which any subset of the sectors may have reached the disk. A batch is written only
// after the one before it is durable, so a later batch proves corruption instead.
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

// readJournals returns the frames of all of the store's journals. There are two after a crash in
// Open, and the manifest may be older than the one that has the last commits.
func (r *recovery) readJournals(wrap func(retryingFile) File) (frames []frame, err error) {
	for _, found := range r.files.journals {
		file, size, err := r.directory.openDurableContent(found.getName())
		if err != nil {
			return nil, err
		}
		found.size = min(size, maxDecodedJournalSize)
		decoded, err := found.readFrames(wrap(file))
		file.Close()
		if err != nil {
			return nil, err
		}
		frames = append(frames, decoded...)
	}
	return frames, nil
}

// replayJournal appends the commits that only the journal has to the active segment, as one batch.
func (r *recovery) replayJournal() error {
	frames, err := r.readJournals(func(file retryingFile) File { return file })
	if err != nil {
		return err
	}
	active := r.manifest.getActiveSegment()
	batch, err := joinFrames(frames, active.salt, alignToSector(active.end))
	if err != nil || len(batch.data) == 0 {
		return err
	}
	for position := batch.start; position < batch.getEnd(); position = r.end {
		data := batch.data[position-batch.start:]
		if len(data) < headerSize {
			return newCorruptionError("journal ends within the record at position %d", position)
		}
		next, valid := decodeHeader(data, active.salt, position)
		if !valid || next.getEnd() > batch.getEnd() {
			return newCorruptionError("journal has no valid record at position %d", position)
		}
		r.replayEntry(next)
		if r.end == batch.getEnd() {
			sealRecord(data, batchEndFlag, active.salt, position)
		}
	}
	if err := r.directory.writeAt(active.file, appendPadding(batch.data, r.end), int64(batch.start-active.base)); err != nil {
		return err
	}
	if err := active.file.Sync(); err != nil {
		return err
	}
	active.end = r.end
	return nil
}
