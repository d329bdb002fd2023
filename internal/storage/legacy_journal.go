package storage

import (
	"cmp"
	"slices"
)

const (
	legacyFrameHeaderSize = 20
	maxLegacyJournalSize  = 64 << 20
)

// legacyJournal is the journal of format version 3, which is in the data directory. The zero
// value means that the store has none.
type legacyJournal struct {
	salt uint64
	size int64
}

// journaledCommit is the records of one commit in a journal of any version.
type journaledCommit struct {
	extent
	segmentSalt uint64
}

func (j legacyJournal) getName() string { return formatJournalName(j.salt) }

// decodeCommits returns every commit that verifies in content, including those that a segment has superseded.
func (j legacyJournal) decodeCommits(content []byte) (commits []journaledCommit) {
	for offset := 0; offset+sectorSize <= len(content); offset += sectorSize {
		data := content[offset:]
		size := legacyFrameHeaderSize + int(littleEndian.Uint32(data[16:])) + checksumSize
		if size > len(data) {
			continue
		}
		payload, valid := verifyBlock(data[:size], j.salt, uint64(offset))
		if valid && len(payload) > legacyFrameHeaderSize {
			records := extent{Position(littleEndian.Uint64(payload)), payload[legacyFrameHeaderSize:]}
			commits = append(commits, journaledCommit{records, littleEndian.Uint64(payload[8:])})
		}
	}
	return commits
}

// selectCommits returns the commits that start at or after position, in log order.
func selectCommits(commits []journaledCommit, position Position) []journaledCommit {
	commits = slices.DeleteFunc(slices.Clone(commits), func(c journaledCommit) bool { return c.start < position })
	slices.SortFunc(commits, func(a, b journaledCommit) int { return cmp.Compare(a.start, b.start) })
	return commits
}

// joinLegacyCommits returns the log from start, which is the end of the batches in the segment with
// segmentSalt. A commit is written only after the log before it is durable, so a gap is corruption.
func joinLegacyCommits(commits []journaledCommit, segmentSalt uint64, start Position) (extent, error) {
	joined := extent{start: start}
	for _, next := range selectCommits(commits, start) {
		if next.start != joined.getEnd() || next.segmentSalt != segmentSalt {
			return extent{}, newCorruptionError("journal has a commit at position %d of segment %016x, expected position %d of segment %016x",
				next.start, next.segmentSalt, joined.getEnd(), segmentSalt)
		}
		joined.data = append(joined.data, next.data...)
	}
	return joined, nil
}

// checkLegacyJournal returns ErrCorrupt if loaded lists a journal that is missing or truncated.
func (r *recovery) checkLegacyJournal(loaded *manifest) error {
	if loaded.legacyJournal.size == 0 {
		return nil
	}
	file, _, err := r.directory.openFile(loaded.legacyJournal.getName(), loaded.legacyJournal.size)
	if err == nil {
		file.Close()
	}
	return err
}

// readLegacyJournals returns the commits of all journals in the data directory. There are two after a
// crash in Open, and the manifest may be older than the one that has the last commits.
func (r *recovery) readLegacyJournals() (commits []journaledCommit, err error) {
	for _, found := range r.files.legacyJournals {
		content, err := r.directory.readDurableContent(found.getName(), maxLegacyJournalSize)
		if err != nil {
			return nil, err
		}
		commits = append(commits, found.decodeCommits(content)...)
	}
	return commits, nil
}

// replayLegacyJournal appends the commits that only the journal has to the active segment, as one batch.
func (r *recovery) replayLegacyJournal(batch extent) error {
	if len(batch.data) == 0 {
		return nil
	}
	active := r.manifest.getActiveSegment()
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
