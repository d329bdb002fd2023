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
	intactSize, err := r.replayActiveSegment()
	if err != nil {
		return err
	}
	// A frame after a gap proves that the rest of the segment was durable, so the journal is
	// read before that rest is removed. The salvage then keeps its intact records.
	active := r.manifest.getActiveSegment()
	var batch extent
	if r.manifest.version == legacyJournalFormatVersion {
		commits, err := r.readLegacyJournals()
		if err != nil {
			return err
		}
		if batch, err = joinLegacyCommits(commits, active.salt, alignToSector(active.end)); err != nil {
			return err
		}
	}
	// Truncation keeps the sectors of a torn batch from joining a later batch at the same position.
	if err := active.file.Truncate(intactSize); err != nil {
		return err
	}
	if err := active.file.Sync(); err != nil {
		return err
	}
	if r.manifest.version == unjournaledFormatVersion {
		// The last sector of that format's segment is partly filled, so no batch may follow in it.
		return r.addSegment(alignToSector(max(r.end, active.base+1)))
	}
	return r.replayLegacyJournal(batch)
}

func (r *recovery) replayEntry(replayed entry) {
	r.recent.addEntry(replayed)
	r.end = replayed.getEnd()
}

// replayActiveSegment indexes the complete batches that the device has, and returns their size. An
// unreadable sector counts like a torn one: a power loss or a failed writeback can leave either.
func (r *recovery) replayActiveSegment() (intactSize int64, err error) {
	active := r.manifest.getActiveSegment()
	file, size, err := r.directory.openDurableContent(active.getName())
	if err != nil {
		return 0, err
	}
	defer file.Close()
	source := *active
	source.file, source.end = newSalvageFile(file), active.base+Position(size)
	reader := newSegmentReader(source, r.end)
	var batch []entry
	err = reader.visitRecords(func(next record) error {
		batch = append(batch, next.entry)
		// The last record of a batch from the journal may lack the flag.
		if next.tag&batchEndFlag != 0 || next.getEnd() == active.end {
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
		return 0, err
	}
	end := max(r.end, active.base)
	r.end = end
	if end < active.end {
		return 0, attributeDamage(active.getName(), newCorruptionError("log ends at position %d, but was durable up to %d", end, active.end))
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
			return 0, err
		}
		reader.skipHole()
		if reader.position < paddedEnd {
			active.holes = append(active.holes, hole{end, paddedEnd})
		}
	}
	return int64(paddedEnd - active.base), nil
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
			return attributeDamage(reader.segment.getName(), newCorruptionError("damage at position %d precedes the batch at %d", damageStart, next.position))
		}
	}
}
