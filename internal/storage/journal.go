package storage

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	journalNameFormat = "%016x.journal"
	frameHeaderSize   = 20
	// A journal grows while it stays below 1/logBytesPerJournalByte of the log.
	logBytesPerJournalByte = 16
)

// journal is the file that makes small commits durable until their records are in a segment.
// The zero value means that the store has none.
type journal struct {
	salt uint64
	size int64
	file File
}

// frame is one commit in a journal.
type frame struct {
	extent
	segmentSalt uint64
}

func (j *journal) getName() string { return fmt.Sprintf(journalNameFormat, j.salt) }

func computeFrameSize(recordBytes Position) int64 {
	return int64(alignToSector(frameHeaderSize + recordBytes + checksumSize))
}

// encodeFrame returns the frame with the records of batch for the given journal offset.
// The result reuses the memory of buffer.
func (j *journal) encodeFrame(buffer []byte, offset int64, segmentSalt uint64, batch []extent) []byte {
	start, end := batch[0].start, batch[len(batch)-1].getEnd()
	buffer = littleEndian.AppendUint64(buffer[:0], uint64(start))
	buffer = littleEndian.AppendUint64(buffer, segmentSalt)
	buffer = littleEndian.AppendUint32(buffer, uint32(end-start))
	for _, next := range batch {
		buffer = append(buffer, next.data...)
	}
	buffer = sealBlock(buffer, 0, j.salt, uint64(offset))
	return append(buffer, make([]byte, int(computeFrameSize(end-start))-len(buffer))...)
}

// decodeFrames returns every frame that verifies in content, including those that a segment has superseded.
func (j *journal) decodeFrames(content []byte) (frames []frame) {
	for offset := 0; offset+sectorSize <= len(content); offset += sectorSize {
		data := content[offset:]
		size := frameHeaderSize + int(littleEndian.Uint32(data[16:])) + checksumSize
		if size > len(data) {
			continue
		}
		payload, valid := verifyBlock(data[:size], j.salt, uint64(offset))
		if valid && len(payload) > frameHeaderSize {
			records := extent{Position(littleEndian.Uint64(payload)), payload[frameHeaderSize:]}
			frames = append(frames, frame{records, littleEndian.Uint64(payload[8:])})
		}
	}
	return frames
}

// selectFrames returns the frames that start at or after position, in log order.
func selectFrames(frames []frame, position Position) []frame {
	frames = slices.DeleteFunc(slices.Clone(frames), func(f frame) bool { return f.start < position })
	slices.SortFunc(frames, func(a, b frame) int { return cmp.Compare(a.start, b.start) })
	return frames
}

// joinFrames returns the log from start, which is the end of the batches in the segment with
// segmentSalt. A frame is written only after the log before it is durable, so a gap is corruption.
func joinFrames(frames []frame, segmentSalt uint64, start Position) (extent, error) {
	joined := extent{start: start}
	for _, next := range selectFrames(frames, start) {
		if next.start != joined.getEnd() || next.segmentSalt != segmentSalt {
			return extent{}, newCorruptionError("journal has a commit at position %d of segment %016x, expected position %d of segment %016x",
				next.start, next.segmentSalt, joined.getEnd(), segmentSalt)
		}
		joined.data = append(joined.data, next.data...)
	}
	return joined, nil
}

// createJournal writes the whole file, so that a commit changes no file metadata.
func (d *storeDirectory) createJournal(size int64) (created journal, err error) {
	created = journal{size: size}
	created.salt, created.file, err = d.createSaltedFile(journalNameFormat)
	if err != nil {
		return journal{}, err
	}
	err = d.writeAt(created.file, make([]byte, size), 0)
	if err == nil {
		err = d.syncNewFile(created.file)
	}
	if err != nil {
		_ = d.discardFile(created.file, created.getName()) // The next Open removes it otherwise.
		return journal{}, err
	}
	return created, nil
}

// growJournalIfDue adds a step to the journal. A larger one makes fewer commits write a batch.
func (w *logWriter) growJournalIfDue() error {
	s, limits := w.store, w.store.options.limits
	size := w.journal.size + limits.journalStepSize
	if size > limits.maxJournalSize || Position(size*logBytesPerJournalByte) > s.manifest.Load().getLogSize(s.getWrittenEnd()) {
		return nil
	}
	if err := s.directory.writeAt(w.journal.file, make([]byte, limits.journalStepSize), w.journal.size); err != nil {
		return err
	}
	if err := w.journal.file.Sync(); err != nil {
		return err
	}
	w.journal.size = size
	return s.updateManifest(func(next *manifest) { next.journal.size = size })
}

// readFrames returns the frames in file, which is a handle on the journal.
func (j *journal) readFrames(file File) ([]frame, error) {
	content, err := readAvailable(file, make([]byte, j.size), 0)
	return j.decodeFrames(content), err
}
