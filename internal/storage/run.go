package storage

import (
	"fmt"
	"sort"
)

const (
	runNameFormat       = "%016x.run"
	entrySize           = 32
	spaceRangeSize      = keySize + 16
	leafEntryCount      = 64
	leafBlockSize       = leafEntryCount*entrySize + checksumSize
	partitionEntryCount = 128 * leafEntryCount
	filterEntryCount    = 40
	filterSize          = 60
	filterBlockSize     = filterSize + checksumSize
	filterProbeCount    = 6
)

// run is an immutable index file with one entry per key, sorted by key. Only its footer is in memory.
type run struct {
	salt       uint64
	entryCount int
	spaceCount int

	file          File
	partitionKeys []Key
	spaces        []spaceRange // Ascending.
}

// spaceRange bounds the rounds that a run holds for one space.
type spaceRange struct {
	space  uint32
	lowest uint64
	frontier
}

// blockBuffer has room for any block of a partition.
type blockBuffer [leafBlockSize]byte

// partitionLayout gives the file offsets of a partition's blocks.
type partitionLayout struct {
	entryCount, leafCount, filterCount    int
	start, fenceOffset, filterOffset, end int
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func computeLayout(start, entryCount int) partitionLayout {
	layout := partitionLayout{
		start:       start,
		entryCount:  entryCount,
		leafCount:   divideRoundingUp(entryCount, leafEntryCount),
		filterCount: divideRoundingUp(entryCount, filterEntryCount),
	}
	layout.fenceOffset = start + entryCount*entrySize + layout.leafCount*checksumSize
	layout.filterOffset = layout.fenceOffset + layout.leafCount*keySize + checksumSize
	layout.end = layout.filterOffset + layout.filterCount*filterBlockSize
	return layout
}

var fullPartitionSize = computeLayout(0, partitionEntryCount).end

// locateLeaves returns the file range of up to count leaf blocks, from the one with index first.
func (l *partitionLayout) locateLeaves(first, count int) (offset, size int) {
	offset = l.start + first*leafBlockSize
	return offset, min(count*leafBlockSize, l.fenceOffset-offset)
}

// filter is one block of a partition's Bloom filter.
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

func appendEntry(buffer []byte, source *entry) []byte {
	buffer = littleEndian.AppendUint32(appendKey(buffer, source.getKey()), source.valueLength)
	return littleEndian.AppendUint64(littleEndian.AppendUint64(buffer, source.fingerprint), uint64(source.position))
}

func decodeEntry(data []byte) entry {
	return newEntry(decodeKey(data), littleEndian.Uint64(data[16:]), Position(littleEndian.Uint64(data[24:])), littleEndian.Uint32(data[12:]))
}

func (r *run) getName() string        { return fmt.Sprintf(runNameFormat, r.salt) }
func (r *run) getPartitionCount() int { return divideRoundingUp(r.entryCount, partitionEntryCount) }

func (r *run) getLayout(partition int) partitionLayout {
	return computeLayout(partition*fullPartitionSize, min(partitionEntryCount, r.entryCount-partition*partitionEntryCount))
}

func (r *run) locateFooter() (offset, size int) {
	count := r.getPartitionCount()
	return r.getLayout(count - 1).end, count*keySize + r.spaceCount*spaceRangeSize + checksumSize
}

func (r *run) getFileSize() int64 {
	offset, size := r.locateFooter()
	return int64(offset + size)
}

func (r *run) readBytes(mode readMode, buffer []byte, offset int) error {
	data, err := mode.read(r.file, buffer, int64(offset))
	if err == nil && len(data) < len(buffer) {
		return newCorruptionError("%s ends before offset %d", r.getName(), offset+len(buffer))
	}
	return err
}

func (r *run) getPayload(block []byte, offset int) ([]byte, error) {
	payload, valid := verifyBlock(block, r.salt, uint64(offset))
	if !valid {
		return nil, newCorruptionError("checksum mismatch at offset %d of %s", offset, r.getName())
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

func (r *run) loadFooter() error {
	offset, size := r.locateFooter()
	data, err := r.readBlock(readBlocking, make([]byte, size), offset)
	if err != nil {
		return err
	}
	r.partitionKeys = make([]Key, r.getPartitionCount())
	for i := range r.partitionKeys {
		r.partitionKeys[i], data = decodeKey(data), data[keySize:]
	}
	r.spaces = make([]spaceRange, r.spaceCount)
	for i := range r.spaces {
		lowest := decodeKey(data)
		r.spaces[i] = spaceRange{space: lowest.Space, lowest: lowest.Round, frontier: frontier{littleEndian.Uint64(data[keySize:]), littleEndian.Uint64(data[keySize+8:])}}
		data = data[spaceRangeSize:]
	}
	return nil
}

func (r *run) coversKey(key Key) bool {
	index := sort.Search(len(r.spaces), func(i int) bool { return r.spaces[i].space >= key.Space })
	if index == len(r.spaces) {
		return false
	}
	bounds := r.spaces[index]
	return bounds.space == key.Space && bounds.lowest <= key.Round && bounds.mayContain(key.Round)
}

// findFloor returns the index of the last of count ascending keys that is at most key, or else 0.
func findFloor(count int, key Key, getKey func(int) Key) int {
	return sort.Search(count-1, func(i int) bool { return key.IsLess(getKey(i + 1)) })
}

// findEntry reads nothing for a key outside the run's ranges, usually one block for another
// absent key, and three blocks for a present key.
func (r *run) findEntry(key Key, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	if !r.coversKey(key) {
		return entry{}, false, nil
	}
	layout := r.getLayout(findFloor(len(r.partitionKeys), key, func(i int) Key { return r.partitionKeys[i] }))
	hash := hashKey(key, r.salt)
	data, err := r.readBlock(mode, buffer[:filterBlockSize], layout.filterOffset+selectFilter(hash, layout.filterCount)*filterBlockSize)
	if err != nil || !(*filter)(data).mayContain(hash) {
		return entry{}, false, err
	}
	data, err = r.readBlock(mode, buffer[:layout.filterOffset-layout.fenceOffset], layout.fenceOffset)
	if err != nil {
		return entry{}, false, err
	}
	leaf := findFloor(layout.leafCount, key, func(i int) Key { return decodeKey(data[i*keySize:]) })
	offset, size := layout.locateLeaves(leaf, 1)
	data, err = r.readBlock(mode, buffer[:size], offset)
	if err != nil {
		return entry{}, false, err
	}
	index := findFloor(len(data)/entrySize, key, func(i int) Key { return decodeKey(data[i*entrySize:]) })
	result = decodeEntry(data[index*entrySize:])
	return result, result.getKey() == key, nil
}
