package storage

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
)

const (
	// JournalExtension ends the name of every journal.
	JournalExtension     = ".journal"
	journalNameFormat    = "%016x" + JournalExtension
	journalMagic         = "qcmeshjl"
	journalFormatVersion = 1
	// The header and each frame are stored copyCount times, so that damage is not mistaken for a torn write.
	copyCount = 2
	// firstFrameOffset follows the copies of the header.
	firstFrameOffset = copyCount * sectorSize
	frameHeaderSize  = 12 * 8
	// maxJournalFileSize bounds the memory for reading a journal. A larger one counts as truncated.
	maxJournalFileSize = 1 << 30
	// MaxOwnerSize is the length limit of Options.Owner.
	MaxOwnerSize = 256
)

// logVersion identifies the content of a log.
type logVersion struct {
	end Position
	// hash is chained over all frames. It is 0 only for a store that has never had such a journal.
	hash uint64
}

// journalHeader is the part of a journal that never changes.
type journalHeader struct {
	salt  uint64
	owner []byte
}

// frame is one write to a journal: a commit, or a change of the other fields without records.
type frame struct {
	// sequence is 1 in a journal's first frame, and rises.
	sequence uint64
	// The frame takes the log from previous to version. base is the version of the last checkpoint.
	previous, version, base logVersion
	segmentSalt             uint64
	findings                Findings
	birthTime               int64 // Of the journal's file, in nanoseconds; 0 if unknown.
	fileSize                int64 // The part of the file that was durable before this write.
	// records end at version.end.
	records []byte
	// location is that of all copies. It is not stored.
	location fileRange
}

// fileRange is the offsets from start up to end.
type fileRange struct{ start, end int64 }

func (r fileRange) overlaps(other fileRange) bool { return r.start < other.end && other.start < r.end }

func formatJournalName(salt uint64) string { return fmt.Sprintf(journalNameFormat, salt) }

func (f *frame) getCommit() journaledCommit {
	return journaledCommit{extent{f.version.end - Position(len(f.records)), f.records}, f.segmentSalt}
}

// extendHash returns the hash of a log after the records in batch. seed differs between the starts of a store.
func extendHash(previous, seed uint64, batch []extent) uint64 {
	var checksum uint32
	var size uint64
	for _, records := range batch {
		checksum, size = crc32.Update(checksum, crcTable, records.data), size+uint64(len(records.data))
	}
	return max(mixBits(mixBits(previous^seed)+(size<<32|uint64(checksum))), 1)
}

// encode returns all copies of the header.
func (h journalHeader) encode() []byte {
	block := appendFields([]byte(journalMagic), journalFormatVersion, h.salt, uint64(len(h.owner)))
	block = append(block, h.owner...)
	block = append(block, make([]byte, sectorSize-checksumSize-len(block))...)
	return bytes.Repeat(sealBlock(block, 0, 0, 0), copyCount)
}

// decodeJournalHeader returns ErrCorrupt if no copy verifies.
func decodeJournalHeader(content []byte) (journalHeader, error) {
	for offset := 0; offset+sectorSize <= min(len(content), firstFrameOffset); offset += sectorSize {
		payload, valid := verifyBlock(content[offset:][:sectorSize], 0, 0)
		payload, hasMagic := bytes.CutPrefix(payload, []byte(journalMagic))
		if !valid || !hasMagic {
			continue
		}
		decoder := fieldDecoder{data: payload}
		if version := decoder.readField("version", 0, math.MaxUint64); version != journalFormatVersion {
			return journalHeader{}, fmt.Errorf("format version is %d, but this program reads only version %d", version, journalFormatVersion)
		}
		salt, ownerSize := decoder.readField("salt", 0, math.MaxUint64), decoder.readField("owner size", 0, MaxOwnerSize)
		return journalHeader{salt, bytes.Clone(decoder.data[:ownerSize])}, decoder.err
	}
	return journalHeader{}, newCorruptionError("the journal has no valid header")
}

// computeFrameSize returns the size of all copies of a frame.
func computeFrameSize(recordSize Position) int64 {
	return copyCount * int64(alignToSector(frameHeaderSize+recordSize+checksumSize))
}

// encodeFrame returns all copies of source, with the records of batch, for source.location.
// The result reuses the memory of buffer.
func (h journalHeader) encodeFrame(buffer []byte, source *frame, batch []extent) []byte {
	var recordSize Position
	for _, records := range batch {
		recordSize += Position(len(records.data))
	}
	buffer = resizeBuffer(buffer, int(computeFrameSize(recordSize)))
	block := appendFields(buffer[:0], uint64(recordSize), source.sequence,
		uint64(source.previous.end), source.previous.hash, uint64(source.version.end), source.version.hash, uint64(source.base.end), source.base.hash,
		source.segmentSalt, uint64(source.findings), uint64(source.birthTime), uint64(source.fileSize))
	for _, records := range batch {
		block = append(block, records.data...)
	}
	block = sealBlock(block, 0, h.salt, uint64(source.location.start))
	copySize := len(buffer) / copyCount
	clear(buffer[len(block):copySize])
	copy(buffer[copySize:], buffer[:copySize])
	return buffer
}

// decodeFrame returns the frame of which a valid copy starts at offset.
func (h journalHeader) decodeFrame(content []byte, offset int64) (decoded *frame, valid bool) {
	decoder := fieldDecoder{data: content[offset:]}
	recordSize := littleEndian.Uint64(decoder.data)
	if recordSize > uint64(len(decoder.data)-frameHeaderSize-checksumSize) {
		return nil, false
	}
	size, block := computeFrameSize(Position(recordSize)), decoder.data[:frameHeaderSize+recordSize+checksumSize]
	start := offset
	if _, valid = verifyBlock(block, h.salt, uint64(start)); !valid {
		start -= size / copyCount
		_, valid = verifyBlock(block, h.salt, uint64(start))
	}
	if !valid || start < firstFrameOffset {
		return nil, false
	}
	decoder.readField("record size", 0, math.MaxUint64)
	decoded = &frame{
		sequence:    decoder.readField("sequence", 1, maxPosition),
		previous:    decoder.readLogVersion(0),
		version:     decoder.readLogVersion(Position(recordSize)),
		base:        decoder.readLogVersion(0),
		segmentSalt: decoder.readField("segment salt", 0, math.MaxUint64),
		findings:    Findings(decoder.readField("findings", 0, math.MaxUint8)),
		birthTime:   int64(decoder.readField("birth time", 0, math.MaxUint64)),
		fileSize:    int64(decoder.readField("file size", 0, maxPosition)),
		records:     block[frameHeaderSize:][:recordSize],
		location:    fileRange{start, start + size},
	}
	return decoded, decoder.err == nil
}

// journalContent is the decoding of a journal.
type journalContent struct {
	journalHeader
	size                 int64
	damagedHeaderOffsets []int64
	// frames has every frame with a valid copy, by its version. newest is nil if there is none.
	frames map[logVersion]*frame
	newest *frame
}

// decodeJournal returns ErrCorrupt if content has no valid header.
func decodeJournal(content []byte) (*journalContent, error) {
	header, err := decodeJournalHeader(content)
	if err != nil {
		return nil, err
	}
	journal := &journalContent{journalHeader: header, size: int64(len(content)), frames: map[logVersion]*frame{}}
	expected := header.encode()[:sectorSize]
	for offset := int64(0); offset < min(firstFrameOffset, journal.size); offset += sectorSize {
		if !bytes.HasPrefix(content[offset:], expected) {
			journal.damagedHeaderOffsets = append(journal.damagedHeaderOffsets, offset)
		}
	}
	for offset := int64(firstFrameOffset); offset+sectorSize <= journal.size; offset += sectorSize {
		if found, valid := header.decodeFrame(content, offset); valid {
			journal.frames[found.version] = found
			if journal.newest == nil || found.sequence > journal.newest.sequence {
				journal.newest = found
			}
			// Only this copy is skipped, because a later frame may have overwritten the other.
			offset += (found.location.end-found.location.start)/copyCount - sectorSize
		}
	}
	return journal, nil
}

// getPredecessor returns the frame before successor, or nil if it is overwritten or damaged.
func (j *journalContent) getPredecessor(successor *frame) *frame {
	if found := j.frames[successor.previous]; found != nil && found.sequence < successor.sequence {
		return found
	}
	return nil
}

// listFrames returns the frames that lead from one version to another, newest first. It does not
// go back beyond the base of the last of them.
func (j *journalContent) listFrames(from, to logVersion) (frames []*frame, isComplete bool) {
	if from == to {
		return nil, true
	}
	last := j.frames[to]
	for next := last; next != nil; next = j.getPredecessor(next) {
		frames = append(frames, next)
		if next.previous == from || next.previous == last.base {
			return frames, next.previous == from
		}
	}
	return frames, false
}

// isTruncated reports whether the file has lost a part that may have had later frames.
func (j *journalContent) isTruncated() bool { return j.newest == nil || j.size < j.newest.fileSize }
