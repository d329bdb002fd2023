package storage

import (
	"slices"
	"sort"
)

const (
	extentSize         = 256 << 10
	maxFreeExtentCount = 16
)

// extent is a contiguous piece of the log in memory. It holds whole records.
type extent struct {
	start Position
	data  []byte
}

// logBuffer holds the records that are not durable yet. It grows by extents, so an append never
// moves earlier records.
type logBuffer struct {
	end      Position // End of the last record.
	extents  []extent
	cutCount int // The first cutCount extents are the batch that is being written.
	free     [][]byte
}

func (b *logBuffer) addRecord(key Key, fingerprint uint64, value []byte) entry {
	// The spare sector lets the writer pad a batch in place.
	capacity := headerSize + len(value) + sectorSize
	position := b.end
	if len(b.extents) == b.cutCount {
		position = alignToSector(position)
		b.addExtent(position, capacity)
	} else if data := b.extents[len(b.extents)-1].data; cap(data)-len(data) < capacity {
		b.addExtent(position, capacity)
	}
	last := &b.extents[len(b.extents)-1]
	last.data = appendRecord(last.data, key, fingerprint, value)
	added := newEntry(key, fingerprint, position, uint32(len(value)))
	b.end = added.getEnd()
	return added
}

func (b *logBuffer) addExtent(start Position, capacity int) {
	var data []byte
	if last := len(b.free) - 1; last >= 0 && capacity <= extentSize {
		data = b.free[last]
		b.free = slices.Delete(b.free, last, last+1)
	} else {
		data = make([]byte, 0, max(capacity, extentSize))
	}
	b.extents = append(b.extents, extent{start: start, data: data})
}

// getValue returns the value of a buffered record.
func (b *logBuffer) getValue(target entry) []byte {
	index := sort.Search(len(b.extents), func(i int) bool { return b.extents[i].start > target.position }) - 1
	source := b.extents[index]
	return source.data[target.position-source.start:][headerSize:target.getSize()]
}

// cutBatch ends the current batch and appends its extents to batch.
func (b *logBuffer) cutBatch(batch []extent) []extent {
	b.cutCount = len(b.extents)
	return append(batch, b.extents...)
}

// releaseBatch recycles the extents of the last cutBatch.
func (b *logBuffer) releaseBatch() {
	for _, released := range b.extents[:b.cutCount] {
		if cap(released.data) == extentSize && len(b.free) < maxFreeExtentCount {
			b.free = append(b.free, released.data[:0])
		}
	}
	b.extents = slices.Delete(b.extents, 0, b.cutCount)
	b.cutCount = 0
}

// seal completes the extent's records as part of the batch [batchStart, batchEnd), and returns the
// bytes to write.
func (e extent) seal(salt uint64, batchStart, batchEnd Position) []byte {
	position := e.start
	for rest := e.data; len(rest) > 0; {
		size := headerSize + Position(decodeValueLength(rest))
		var flags byte
		if position == batchStart {
			flags |= batchStartFlag
		}
		if position+size == batchEnd {
			flags |= batchEndFlag
		}
		sealRecord(rest[:size], flags, salt, position)
		rest, position = rest[size:], position+size
	}
	if position == batchEnd {
		return appendPadding(e.data, batchEnd)
	}
	return e.data
}
