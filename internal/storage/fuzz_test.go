package storage

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func openMemoryFile(t *testing.T, data []byte) File {
	fileSystem := newMemoryFS(1)
	fileSystem.setFile("file", data)
	file, err := fileSystem.Open("file")
	require.NoError(t, err)
	return file
}

// The target adds a valid checksum, so that the input reaches the field decoder.
func FuzzManifest(f *testing.F) {
	seed := encodeManifest(&manifest{
		origin:   OriginSalvaged,
		segments: []segment{{end: 900, holes: []hole{{100, 200}}}, {base: 1024, end: 1024}},
		runs:     []*run{{runInfo: runInfo{entryCount: 3, spaceCount: 1}}},
		pruned:   KeySet{{4, 6, 5}},
		fork:     &forkPoint{&manifest{logVersion: logVersion{900, 1}, segments: []segment{{end: 900}}}, 1024},
	})
	f.Add(seed[:len(seed)-checksumSize])
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeManifest(sealBlock(bytes.Clone(payload), 0, 0, 0))
		if err != nil {
			return
		}
		encoded := encodeManifest(decoded)
		decoded, err = decodeManifest(encoded)
		require.NoError(t, err)
		require.Equal(t, "second encoding", string(encodeManifest(decoded)), string(encoded))
	})
}

// The reader must find a valid record between arbitrary bytes.
func FuzzSegmentReader(f *testing.F) {
	f.Add([]byte{}, []byte("value"), []byte{})
	f.Add(appendRecord(nil, Key{}, 0, []byte("unsealed")), []byte{}, appendPadding(nil, 72))
	f.Fuzz(func(t *testing.T, prefix, value, suffix []byte) {
		const salt = 7
		position := Position(len(prefix))
		data := appendRecord(bytes.Clone(prefix), Key{Space: 1, Round: 2}, 3, value)
		sealRecord(data[position:], batchStartFlag, salt, position)
		data = append(data, suffix...)
		reader := newSegmentReader(segment{end: Position(len(data)), salt: salt, file: openMemoryFile(t, data)}, 0)
		found, skipped, err := reader.readNextValid()
		require.NoError(t, err)
		require.Equal(t, "entry", found.entry, newEntry(Key{Space: 1, Round: 2}, 3, position, uint32(len(value))))
		require.Equal(t, "value", string(found.value), string(value))
		require.Equal(t, "hole", skipped, hole{0, position})
		_, _, err = reader.readNextValid()
		require.Equal(t, "the segment has ended", errors.Is(err, io.EOF), true)
	})
}

// The input becomes the payload of every block of a run, with or without valid checksums.
func FuzzRun(f *testing.F) {
	f.Add([]byte{0xFF}, uint16(1), uint32(0), true)
	f.Add([]byte{0xFF, 0xFE, 0xFF, 0xFF, 0x7F}, uint16(sectionEntryCount+70), uint32(0x40194020), true)
	f.Add([]byte{1, 2, 3}, uint16(200), uint32(0x01020304), false)
	f.Add([]byte{1, 2, 3}, uint16(201), uint32(0x23070B01), true)
	f.Fuzz(func(t *testing.T, pattern []byte, count uint16, widths uint32, isSealed bool) {
		source := &run{runInfo: runInfo{entryCount: int(count)%(2*sectionEntryCount) + 1, spaceCount: int(count)%3 + 1, isLegacy: count%2 == 0}}
		format := legacyLeafFormat
		for field := 0; !source.isLegacy && field < packedFieldCount; field++ {
			format[field] = uint8(widths>>(8*field)) % (widestLeafFormat[field] + 1)
		}
		for index := range source.getSectionCount() {
			source.sections = append(source.sections, section{format: format, offset: source.footerOffset})
			source.footerOffset = source.getLayout(index).end
		}
		data := make([]byte, source.getFileSize())
		for offset := 0; len(pattern) > 0 && offset < len(data); {
			offset += copy(data[offset:], pattern)
		}
		for index := 0; !source.isLegacy && index < len(source.sections); index++ {
			copy(data[source.footerOffset+index*(keySize+packedFieldCount)+keySize:], format[:])
		}
		if isSealed {
			sealRunBlocks(source, data)
		}
		source.file = openMemoryFile(t, data)
		var block blockBuffer
		err := errors.Join(source.loadFooter(), mergeRuns([]*run{source, source}, segmentList{{}}, func(next *runEntry) error {
			result, found, err := source.findEntry(next.getKey(), readBlocking, &block)
			require.Equal(t, "a found entry has the key", !found || result.getKey() == next.getKey(), true)
			return err
		}))
		require.Equal(t, "success", err == nil, isSealed)
		require.Equal(t, "ErrCorrupt", errors.Is(err, ErrCorrupt), !isSealed)
	})
}

func sealRunBlocks(target *run, data []byte) {
	sealRange := func(start, end, blockSize int) {
		for ; start < end; start += blockSize {
			sealBlock(data[:min(start+blockSize, end)-checksumSize], start, target.salt, 0)
		}
	}
	for section := range target.getSectionCount() {
		layout := target.getLayout(section)
		sealRange(layout.start, layout.fenceOffset, layout.leafSize)
		sealRange(layout.fenceOffset, layout.filterOffset, maxLeafBlockSize)
		sealRange(layout.filterOffset, layout.end, filterBlockSize)
	}
	offset, size := target.locateFooter()
	sealRange(offset, offset+size, size)
}

// The input is the payload of a frame, with or without valid checksums, between two valid frames.
func FuzzJournal(f *testing.F) {
	header, frameSize := journalHeader{salt: 7, owner: []byte("owner")}, computeFrameSize(0)
	records := []extent{{data: appendRecord(nil, Key{Round: 1}, 0, []byte("value"))}}
	encodeAt := func(index int64, source frame) []byte {
		source.location.start = firstFrameOffset + index*frameSize
		return header.encodeFrame(nil, &source, records)
	}
	versions := []logVersion{{0, 1}, {100, 2}, {200, 3}, {300, 4}}
	middle := encodeAt(1, frame{sequence: 2, previous: versions[1], version: versions[2]})
	f.Add(middle[:frameHeaderSize+len(records[0].data)], true, uint16(0), uint64(firstFrameOffset+3*frameSize))
	f.Add(bytes.Repeat([]byte{0xFF}, 200), false, uint16(5000), uint64(1<<63))
	f.Fuzz(func(t *testing.T, payload []byte, isSealed bool, truncatedSize uint16, recordedSize uint64) {
		payload = bytes.Clone(payload[:min(len(payload), sectorPayloadSize-checksumSize)])
		units := setLength(bytes.Clone(payload), int(frameSize))
		if isSealed {
			payload = sealBlock(payload, 0, header.salt, uint64(firstFrameOffset+frameSize))
			spreadPayload(units, payload)
			header.sealUnits(units, firstFrameOffset+frameSize, 2, 0)
		}
		_, _ = decodeJournal(setLength(payload, sectorSize)) // As a header, it must cause no panic.
		content := slices.Concat(header.encodePrefix(int64(recordedSize)), encodeAt(0, frame{sequence: 1, previous: versions[0], version: versions[1]}),
			units, encodeAt(2, frame{sequence: 3, previous: versions[2], version: versions[3]}))
		content = content[:len(content)-int(truncatedSize)%(2*sectorSize)]
		decoded, err := decodeJournal(content)
		require.NoError(t, err)
		require.Equal(t, "the first frame is found", decoded.frames[versions[1]] != nil, true)
		require.Equal(t, "a short file is noticed", decoded.mayLackFrames || recordedSize <= uint64(len(content)), true)
		frames, isComplete := decoded.listFrames(versions[0], decoded.newest.version)
		require.Equal(t, "a complete list starts at its version", !isComplete || len(frames) == 0 || frames[len(frames)-1].previous == versions[0], true)
		for _, commit := range listCommits(frames) {
			require.Equal(t, "the commit has a valid range", commit.start <= commit.getEnd(), true)
		}
		decoded.findLastValue(Key{Round: 2})
	})
}

// The input selects the units of an interrupted commit that reach the disk, damages one range, and truncates the file.
func FuzzJournalDamage(f *testing.F) {
	writes := recordJournalWrites(f)
	f.Add(uint8(3), uint64(0xFF00), uint32(0), []byte{}, uint32(0))
	f.Add(uint8(5), uint64(0x0F0F), uint32(firstFrameOffset+9*sectorSize-1), []byte{1, 1}, uint32(0))
	f.Add(uint8(9), uint64(1<<63), uint32(100), bytes.Repeat([]byte{0xFF}, 9000), uint32(sectorSize))
	f.Fuzz(func(t *testing.T, index uint8, unitMask uint64, offset uint32, pattern []byte, truncatedSize uint32) {
		write := writes[int(index)%len(writes)]
		content := write.tear(unitSize, func(index int) bool { return unitMask>>(index%64)&1 != 0 })
		start := int(offset) % len(content)
		end := start + subtle.XORBytes(content[start:], content[start:], pattern)
		size := len(content) - int(truncatedSize)%len(content)
		write.requireOutcome(t, content[:size], size == len(content) && (end-1)/sectorSize <= start/sectorSize)
	})
}
