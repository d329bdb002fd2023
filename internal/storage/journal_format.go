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
	journalFormatVersion = 2
	// sectorJournalVersion has no units and no size record. Open converts it.
	sectorJournalVersion = 1
	// The header, the size record and each frame are stored copyCount times, so that one bad sector is harmless.
	copyCount = 2
	// sizeRecordOffset follows the copies of the header, and firstFrameOffset those of the size record.
	sizeRecordOffset = copyCount * sectorSize
	firstFrameOffset = sizeRecordOffset + copyCount*sectorSize
	frameHeaderSize  = 17 * 8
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
	stamp                   fileStamp
	fileSize                int64 // The size up to which the file had durable units before this write.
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

// encodePrefix returns all that precedes the frames in a journal of the given size.
func (h journalHeader) encodePrefix(size int64) []byte {
	block := appendFields([]byte(journalMagic), journalFormatVersion, h.salt, uint64(len(h.owner)))
	block = append(block, h.owner...)
	block = append(block, make([]byte, sectorSize-checksumSize-len(block))...)
	header := bytes.Repeat(sealBlock(block, 0, 0, 0), copyCount)
	return append(header, h.encodeEmptyUnits(fileRange{sizeRecordOffset, firstFrameOffset}, uint64(size))...)
}

// decodeJournalHeader returns ErrCorrupt if no copy verifies.
func decodeJournalHeader(content []byte) (header journalHeader, version uint64, err error) {
	for offset := 0; offset+sectorSize <= min(len(content), sizeRecordOffset); offset += sectorSize {
		payload, valid := verifyBlock(content[offset:][:sectorSize], 0, 0)
		payload, hasMagic := bytes.CutPrefix(payload, []byte(journalMagic))
		if !valid || !hasMagic {
			continue
		}
		decoder := fieldDecoder{data: payload}
		if version = decoder.readField("version", 0, math.MaxUint64); version < sectorJournalVersion || version > journalFormatVersion {
			return header, 0, fmt.Errorf("format version is %d, but this program reads only versions %d to %d", version, sectorJournalVersion, journalFormatVersion)
		}
		salt, ownerSize := decoder.readField("salt", 0, math.MaxUint64), decoder.readField("owner size", 0, MaxOwnerSize)
		return journalHeader{salt, bytes.Clone(decoder.data[:ownerSize])}, version, decoder.err
	}
	return header, 0, newCorruptionError("the journal has no valid header")
}

// frameLayout has what the format versions differ in.
type frameLayout struct{ firstOffset, headerSize, sectorPayloadSize int64 }

var (
	currentFrameLayout = frameLayout{firstFrameOffset, frameHeaderSize, sectorPayloadSize}
	sectorFrameLayout  = frameLayout{copyCount * sectorSize, 12 * 8, sectorSize}
)

// computeCopySize returns the size in the file of one copy of a frame.
func (l frameLayout) computeCopySize(recordSize Position) int64 {
	return (l.headerSize + int64(recordSize) + checksumSize + l.sectorPayloadSize - 1) / l.sectorPayloadSize * sectorSize
}

// computeFrameSize returns the size of all copies of a frame.
func computeFrameSize(recordSize Position) int64 {
	return copyCount * currentFrameLayout.computeCopySize(recordSize)
}

// encodeFrame returns all copies of source, with the records of batch, for source.location.
// The result reuses the memory of buffer.
func (h journalHeader) encodeFrame(buffer []byte, source *frame, batch []extent) []byte {
	var recordSize Position
	for _, records := range batch {
		recordSize += Position(len(records.data))
	}
	buffer = resizeBuffer(buffer, int(computeFrameSize(recordSize)))
	copySize := len(buffer) / copyCount
	first, second := buffer[:copySize], buffer[copySize:]
	block := appendFields(second[:0], uint64(recordSize), source.sequence,
		uint64(source.previous.end), source.previous.hash, uint64(source.version.end), source.version.hash, uint64(source.base.end), source.base.hash,
		source.segmentSalt, uint64(source.findings), source.stamp.identity.BirthTime, uint64(source.fileSize),
		source.stamp.identity.HandleType, source.stamp.identity.HandleHash, uint64(source.stamp.nameID), uint64(source.stamp.writeTime), encodeFlag(source.stamp.isSealed))
	for _, records := range batch {
		block = append(block, records.data...)
	}
	spreadPayload(first, sealBlock(block, 0, h.salt, uint64(source.location.start)))
	copy(second, first)
	return h.sealUnits(buffer, source.location.start, source.sequence, source.stamp.writeTime)
}

// decodeFrame returns the frame of which a valid copy starts at offset in the file. payload is that of all sectors.
func (h journalHeader) decodeFrame(layout frameLayout, payload []byte, offset int64) (decoded *frame, valid bool) {
	decoder := fieldDecoder{data: payload[offset/sectorSize*layout.sectorPayloadSize:]}
	recordSize, overhead := littleEndian.Uint64(decoder.data), uint64(layout.headerSize+checksumSize)
	if recordSize > uint64(len(decoder.data))-overhead {
		return nil, false
	}
	copySize, block := layout.computeCopySize(Position(recordSize)), decoder.data[:overhead+recordSize]
	start := offset
	if _, valid = verifyBlock(block, h.salt, uint64(start)); !valid {
		start -= copySize
		_, valid = verifyBlock(block, h.salt, uint64(start))
	}
	if !valid || start < layout.firstOffset {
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
		stamp:       fileStamp{identity: FileIdentity{BirthTime: decoder.readField("birth time", 0, math.MaxUint64)}},
		fileSize:    int64(decoder.readField("file size", 0, maxPosition)),
		records:     block[layout.headerSize:][:recordSize],
		location:    fileRange{start, start + copyCount*copySize},
	}
	if stamp := &decoded.stamp; layout == currentFrameLayout {
		stamp.identity.HandleType = decoder.readField("handle type", 0, math.MaxUint64)
		stamp.identity.HandleHash = decoder.readField("handle hash", 0, math.MaxUint64)
		stamp.nameID = journalNameID(decoder.readField("name", 0, math.MaxUint64))
		stamp.writeTime = int64(decoder.readField("write time", 0, math.MaxUint64))
		stamp.isSealed = decoder.readField("is sealed", 0, 1) == 1
	}
	return decoded, decoder.err == nil
}

// journalContent is the decoding of a journal.
type journalContent struct {
	journalHeader
	formatVersion uint64
	// size is the part of the file that frames may use. An interrupted extension may follow it.
	size int64
	// mayLackFrames means that damage or a truncation may have removed a frame after newest that was completely written.
	mayLackFrames bool
	// tornWriteTime is that of an incomplete frame after newest, or 0.
	tornWriteTime int64
	// invalidPrefixOffsets has the sectors that differ from encodePrefix.
	invalidPrefixOffsets []int64
	// frames has every frame with a valid copy, by its version. newest is nil if there is none.
	frames map[logVersion]*frame
	newest *frame
}

// decodeJournal returns ErrCorrupt if content has no valid header.
func decodeJournal(content []byte) (*journalContent, error) {
	header, version, err := decodeJournalHeader(content)
	if err != nil {
		return nil, err
	}
	journal := &journalContent{journalHeader: header, formatVersion: version, frames: map[logVersion]*frame{}}
	if version == sectorJournalVersion {
		journal.findFrames(sectorFrameLayout, content)
		journal.size = int64(len(content)) / sectorSize * sectorSize
		journal.mayLackFrames = journal.newest == nil || journal.size < journal.newest.fileSize
		return journal, nil
	}
	payload, sectors := header.decodeUnits(content)
	journal.findFrames(currentFrameLayout, payload)
	journal.size = journal.findSize(sectors)
	if journal.mayLackFrames = journal.size == 0; !journal.mayLackFrames {
		sectors = sectors[firstFrameOffset/sectorSize : journal.size/sectorSize]
		journal.mayLackFrames, journal.tornWriteTime = mayHideLaterFrame(sectors, journal.newest.sequence), findTornWriteTime(sectors, journal.newest.sequence)
	}
	expected := header.encodePrefix(journal.size)
	for offset := int64(0); offset < min(firstFrameOffset, journal.size); offset += sectorSize {
		if !bytes.HasPrefix(content[offset:], expected[offset:][:sectorSize]) {
			journal.invalidPrefixOffsets = append(journal.invalidPrefixOffsets, offset)
		}
	}
	return journal, nil
}

// findFrames sets frames and newest from the payload of all sectors.
func (j *journalContent) findFrames(layout frameLayout, payload []byte) {
	for offset := layout.firstOffset; offset/sectorSize < int64(len(payload))/layout.sectorPayloadSize; offset += sectorSize {
		if found, valid := j.decodeFrame(layout, payload, offset); valid {
			j.frames[found.version] = found
			if j.newest == nil || found.sequence > j.newest.sequence {
				j.newest = found
			}
			// Only this copy is skipped, because a later frame may have overwritten the other.
			offset += (found.location.end-found.location.start)/copyCount - sectorSize
		}
	}
}

// findSize returns the recorded size. It returns 0 if that is unreadable, or if the file is shorter or has no frame.
func (j *journalContent) findSize(sectors []sectorSummary) int64 {
	if j.newest == nil {
		return 0
	}
	var recorded uint64
	for _, sector := range sectors[sizeRecordOffset/sectorSize : firstFrameOffset/sectorSize] {
		recorded = max(recorded, sector.highestLabel)
	}
	// The first frame after an extension shares its sync with the size record, so a crash can keep it alone.
	size := max(recorded, uint64(j.newest.fileSize))
	if recorded < firstFrameOffset || size > uint64(len(sectors))*sectorSize {
		return 0
	}
	return int64(size)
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
