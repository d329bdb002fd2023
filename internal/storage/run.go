package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
)

const (
	runNameFormat     = "%016x.run"
	sectionLeafCount  = 128
	sectionEntryCount = sectionLeafCount * leafEntryCount
	filterEntryCount  = 40
	filterSize        = 60
	filterBlockSize   = filterSize + checksumSize
	filterProbeCount  = 6
)

// run is an immutable index file with the latest entry of each key in a range of the log, sorted by key.
// Only its footer is in memory. An entry counts only while the log has its record.
type run struct {
	runInfo
	file     File
	sections []section
	spaces   spaceTable
	timeline timeline

	// groupFilter, if set, has all keys of the run.
	groupFilter atomic.Pointer[groupFilter]
	// missCount is the number of searches that have found nothing in the run.
	missCount atomic.Int64
}

// runInfo is the manifest's description of a run.
type runInfo struct {
	salt         uint64
	entryCount   int
	spaceCount   int
	spanCount    int
	footerOffset int
	// isLegacy marks a run of format 4 or earlier, which serves only lookups. The range of each legacy
	// run is that of all of them together.
	isLegacy   bool
	start, end Position
	// logSize is the part of that range that the segments had when the run was written.
	logSize Position
}

// runEntry is an entry of a run.
type runEntry struct {
	entry
	// hasPredecessor means that the run omits an earlier record of the key.
	hasPredecessor bool
}

// blockBuffer has room for any read of a search.
type blockBuffer [guessedLeafCount * maxLeafBlockSize]byte

// section describes sectionEntryCount entries of a run. Its first key is flattened to fit 24 bytes.
type section struct {
	firstRound uint64
	firstSpace uint32
	format     leafFormat
	offset     int
}

func (s *section) getFirstKey() Key { return Key{Space: s.firstSpace, Round: s.firstRound} }

// sectionLayout gives the file offsets of a section's blocks.
type sectionLayout struct {
	format                                leafFormat
	leafSize                              int // Of each leaf block but the last.
	entryCount, leafCount, filterCount    int
	start, fenceOffset, filterOffset, end int
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func computeLayout(start, entryCount int, format leafFormat) sectionLayout {
	layout := sectionLayout{
		format:      format,
		leafSize:    format.getBlockSize(leafEntryCount),
		start:       start,
		entryCount:  entryCount,
		leafCount:   divideRoundingUp(entryCount, leafEntryCount),
		filterCount: divideRoundingUp(entryCount, filterEntryCount),
	}
	layout.fenceOffset = start + (layout.leafCount-1)*layout.leafSize + format.getBlockSize(layout.countLeafEntries(layout.leafCount-1))
	layout.filterOffset = layout.fenceOffset + layout.leafCount*keySize + checksumSize
	layout.end = layout.filterOffset + layout.filterCount*filterBlockSize
	return layout
}

// computeSectionsSize returns the size of the sections of a run with entryCount entries, if all have format.
func computeSectionsSize(entryCount int, format leafFormat) int {
	fullCount := (entryCount - 1) / sectionEntryCount
	return computeLayout(fullCount*computeLayout(0, sectionEntryCount, format).end, entryCount-fullCount*sectionEntryCount, format).end
}

func (l *sectionLayout) countLeafEntries(index int) int {
	return min(leafEntryCount, l.entryCount-index*leafEntryCount)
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

// isPartition reports whether the run is too large to be merged with younger ones.
func (r *run) isPartition(thresholds *limits) bool {
	return r.isLegacy || r.end-r.start >= thresholds.partitionSize
}

// overlaps reports whether the run's range has a part of the log from start to end.
func (r *run) overlaps(start, end Position) bool { return r.start < end && start < r.end }

func (r *run) getName() string      { return fmt.Sprintf(runNameFormat, r.salt) }
func (r *run) getSectionCount() int { return divideRoundingUp(r.entryCount, sectionEntryCount) }

func (r *run) getLayout(index int) sectionLayout {
	return computeLayout(r.sections[index].offset, min(sectionEntryCount, r.entryCount-index*sectionEntryCount), r.sections[index].format)
}

func (r *run) locateFooter() (offset, size int) {
	sectionSize := keySize + packedFieldCount
	if r.isLegacy {
		sectionSize = keySize
	}
	return r.footerOffset, r.getSectionCount()*sectionSize + r.spanCount*spanSize + r.spaceCount*getSpaceRowSize(r.isLegacy) + checksumSize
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

// verifyLeaf returns the leaf with index in a section. blocks starts with it.
func (r *run) verifyLeaf(layout *sectionLayout, index int, blocks []byte) (leaf, error) {
	offset, size := layout.locateLeaves(index, 1)
	payload, err := r.getPayload(blocks[:size], offset)
	return leaf{payload, layout.format, layout.countLeafEntries(index)}, err
}

func (r *run) loadFooter() error {
	offset, size := r.locateFooter()
	data, err := r.readBlock(readBlocking, make([]byte, size), offset)
	if err != nil {
		return err
	}
	r.sections = make([]section, r.getSectionCount())
	end, isValid := 0, true
	for i := range r.sections {
		first, format := decodeKey(data), legacyLeafFormat
		if data = data[keySize:]; !r.isLegacy {
			format, data = leafFormat(data), data[packedFieldCount:]
			isValid = isValid && format.isValid()
		}
		r.sections[i] = section{first.Round, first.Space, format, end}
		end = r.getLayout(i).end
	}
	if !isValid || end != offset {
		return attributeDamage(r.getName(), newCorruptionError("the footer of %s has an invalid leaf format, or sections of %d bytes, expected %d", r.getName(), end, offset))
	}
	r.timeline, r.spaces = decodeTimeline(data[:r.spanCount*spanSize]), decodeSpaceTable(data[r.spanCount*spanSize:], r.isLegacy)
	return nil
}

// countUnpruned returns the number of entries outside pruned. The run must not be a legacy one.
func (r *run) countUnpruned(pruned KeySet) (count int, err error) {
	var buffer blockBuffer
	for index, row := range r.spaces {
		first, end := r.spaces.getRanks(index)
		switch through, isPruned := pruned.findLastRound(row.space); {
		case !isPruned || through < row.lowest:
			count += end - first
		case through < row.highest:
			_, rank, err := r.findFloorEntry(Key{Space: row.space, Round: through}, readBlocking, &buffer)
			if err != nil {
				return 0, err
			}
			count += end - rank - 1
		}
	}
	return count, nil
}
