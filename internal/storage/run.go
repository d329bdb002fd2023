package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
)

const (
	runNameFormat     = "%016x.run"
	legacyEntrySize   = 32
	entrySize         = legacyEntrySize + 8
	leafEntryCount    = 64
	sectionLeafCount  = 128
	sectionEntryCount = sectionLeafCount * leafEntryCount
	filterEntryCount  = 40
	filterSize        = 60
	filterBlockSize   = filterSize + checksumSize
	filterProbeCount  = 6
)

// run is an immutable index file with the latest entry of each key in a range of the log, sorted by key.
type run struct {
	salt       uint64
	entryCount int
	spaceCount int
	// isLegacy marks a run of format 2 or 3, which serves only lookups. The range of each legacy run
	// is that of all of them together.
	isLegacy   bool
	start, end Position
	sum        uint64 // Of all deltas.
	// oldestReplaced is at most the position of any entry of an older run that a delta subtracts.
	oldestReplaced Position

	file File
	// The parts of the footer are read at their first use. spaces is released when the run joins a group.
	sectionKeys atomic.Pointer[[]Key]
	spaces      atomic.Pointer[spaceTable]
}

// runEntry is an entry with its delta: its hash minus that of its key's latest entry in the older runs.
type runEntry struct {
	entry
	delta uint64
}

// sectionLayout gives the file offsets of a section's blocks.
type sectionLayout struct {
	leafCount, leafSize, filterCount      int
	start, fenceOffset, filterOffset, end int
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func computeLayout(start, entryCount, entrySize int) sectionLayout {
	layout := sectionLayout{
		start:       start,
		leafCount:   divideRoundingUp(entryCount, leafEntryCount),
		leafSize:    leafEntryCount*entrySize + checksumSize,
		filterCount: divideRoundingUp(entryCount, filterEntryCount),
	}
	layout.fenceOffset = start + entryCount*entrySize + layout.leafCount*checksumSize
	layout.filterOffset = layout.fenceOffset + layout.leafCount*keySize + checksumSize
	layout.end = layout.filterOffset + layout.filterCount*filterBlockSize
	return layout
}

// locateLeaves returns the file range of up to count leaf blocks, from the one with index first.
func (l *sectionLayout) locateLeaves(first, count int) (offset, size int) {
	offset = l.start + first*l.leafSize
	return offset, min(count*l.leafSize, l.fenceOffset-offset)
}

// filter is one block of a section's Bloom filter.
type filter [filterSize]byte

func selectFilter(hash uint64, filterCount int) int {
	return int((hash >> 32) * uint64(filterCount) >> 32)
}

// advanceProbe returns the next hash of a probe sequence and the filter bit that it selects.
func advanceProbe(hash uint64) (next, bit uint64) {
	next = hash * 0x9e3779b97f4a7c15
	return next, (next >> 32) * (filterSize * 8) >> 32
}

func (f *filter) addHash(hash uint64) {
	for range filterProbeCount {
		var bit uint64
		hash, bit = advanceProbe(hash)
		f[bit/8] |= 1 << (bit % 8)
	}
}

func (f *filter) mayContain(hash uint64) bool {
	for range filterProbeCount {
		var bit uint64
		hash, bit = advanceProbe(hash)
		if f[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// appendEntry encodes source with sum, the sum of the deltas up to and including its own.
func appendEntry(buffer []byte, source *entry, sum uint64) []byte {
	buffer = littleEndian.AppendUint32(appendKey(buffer, source.getKey()), source.valueLength)
	buffer = littleEndian.AppendUint64(littleEndian.AppendUint64(buffer, source.fingerprint), uint64(source.position))
	return littleEndian.AppendUint64(buffer, sum)
}

func (r *run) decodeEntry(data []byte) (decoded entry, sum uint64) {
	if !r.isLegacy {
		sum = littleEndian.Uint64(data[legacyEntrySize:])
	}
	return newEntry(decodeKey(data), littleEndian.Uint64(data[16:]), Position(littleEndian.Uint64(data[24:])), littleEndian.Uint32(data[12:])), sum
}

func (r *run) getName() string      { return fmt.Sprintf(runNameFormat, r.salt) }
func (r *run) getSectionCount() int { return divideRoundingUp(r.entryCount, sectionEntryCount) }

// isPartition reports whether the run is too large to be merged with younger ones.
func (r *run) isPartition(thresholds *limits) bool {
	return r.isLegacy || r.end-r.start >= thresholds.partitionSize
}

func (r *run) getEntrySize() int {
	if r.isLegacy {
		return legacyEntrySize
	}
	return entrySize
}

func (r *run) getSpaceRowSize() int {
	if r.isLegacy {
		return legacySpaceRowSize
	}
	return spaceRowSize
}

func (r *run) getLayout(section int) sectionLayout {
	fullSize := computeLayout(0, sectionEntryCount, r.getEntrySize()).end
	return computeLayout(section*fullSize, min(sectionEntryCount, r.entryCount-section*sectionEntryCount), r.getEntrySize())
}

func (r *run) locateFooter() (offset, size int) {
	count := r.getSectionCount()
	return r.getLayout(count - 1).end, count*keySize + r.spaceCount*r.getSpaceRowSize() + checksumSize
}

func (r *run) getFileSize() int64 {
	offset, size := r.locateFooter()
	return int64(offset + size)
}

func (r *run) readBytes(mode readMode, buffer []byte, offset int) error {
	data, err := mode.read(r.file, buffer, int64(offset))
	if err == nil && len(data) < len(buffer) {
		err = newCorruptionError("%s ends before offset %d", r.getName(), offset+len(buffer))
	}
	if errors.Is(err, ErrCorrupt) {
		return attributeDamage(r.getName(), err)
	}
	return err
}

func (r *run) getPayload(block []byte, offset int) ([]byte, error) {
	payload, valid := verifyBlock(block, r.salt, uint64(offset))
	if !valid {
		return nil, attributeDamage(r.getName(), newCorruptionError("checksum mismatch at offset %d of %s", offset, r.getName()))
	}
	return payload, nil
}

// readBlock fills block from offset and returns its verified payload.
func (r *run) readBlock(mode readMode, block []byte, offset int) ([]byte, error) {
	if err := r.readBytes(mode, block, offset); err != nil {
		return nil, err
	}
	return r.getPayload(block, offset)
}

// readFooter returns the first key of each section, which it keeps, and the encoded spaceTable.
// A footer is too large for the event loop, so readCached does not read it.
func (r *run) readFooter(mode readMode) (keys []Key, table []byte, err error) {
	if mode == readCached {
		return nil, nil, ErrNotCached
	}
	offset, size := r.locateFooter()
	data, err := r.readBlock(mode, make([]byte, size), offset)
	if err != nil {
		return nil, nil, err
	}
	decoded := make([]Key, r.getSectionCount())
	for i := range decoded {
		decoded[i], data = decodeKey(data), data[keySize:]
	}
	r.sectionKeys.Store(&decoded)
	return decoded, data, nil
}

func (r *run) getSectionKeys(mode readMode) ([]Key, error) {
	if loaded := r.sectionKeys.Load(); loaded != nil {
		return *loaded, nil
	}
	keys, _, err := r.readFooter(mode)
	return keys, err
}

// readSpaces returns the run's table without keeping it in memory.
func (r *run) readSpaces(mode readMode) (spaceTable, error) {
	if loaded := r.spaces.Load(); loaded != nil {
		return *loaded, nil
	}
	_, data, err := r.readFooter(mode)
	return decodeSpaceTable(data, r.getSpaceRowSize()), err
}

func (r *run) getSpaces(mode readMode) (spaceTable, error) {
	table, err := r.readSpaces(mode)
	if err == nil && r.spaces.Load() == nil {
		r.spaces.Store(new(table))
	}
	return table, err
}

// withFile returns a run for verifyBlocks that reads from file.
func (r *run) withFile(file File) *run {
	return &run{salt: r.salt, entryCount: r.entryCount, spaceCount: r.spaceCount, isLegacy: r.isLegacy, file: file}
}

// verifyBlocks checks every checksum of the run.
func (r *run) verifyBlocks() error {
	var data []byte
	for section := range r.getSectionCount() {
		layout := r.getLayout(section)
		data = resizeBuffer(data, layout.end-layout.start)
		if err := r.verifySection(layout, data); err != nil {
			return err
		}
	}
	_, _, err := r.readFooter(readBlocking)
	return err
}

func (r *run) verifySection(layout sectionLayout, data []byte) error {
	err := r.readBytes(readBlocking, data, layout.start)
	for offset := layout.start; err == nil && offset < layout.end; {
		size := filterBlockSize
		if offset < layout.fenceOffset {
			size = min(layout.leafSize, layout.fenceOffset-offset)
		} else if offset == layout.fenceOffset {
			size = layout.filterOffset - offset
		}
		_, err = r.getPayload(data[offset-layout.start:][:size], offset)
		offset += size
	}
	return err
}
