package storage

import (
	"slices"
	"sort"
	"time"
)

const (
	pageSize = 256 << 10
	// Beyond maxRetainedPageCount, durable pages are reused before their retention time ends.
	maxRetainedPageCount = 64
)

// extent is a contiguous piece of the log in memory. It splits no record.
type extent struct {
	start Position
	data  []byte
}

func (e extent) getEnd() Position { return e.start + Position(len(e.data)) }

// page is an extent that owns its memory, with room to grow.
type page struct {
	extent
	created time.Time
}

// logBuffer holds a suffix of the log: the records that are not durable yet and, to spare Get a
// system call, the newest durable ones. It grows by pages, so an append never moves earlier records.
type logBuffer struct {
	end       Position // End of the last record.
	cut       Position // end at the last cutBatch.
	pages     []page
	retention time.Duration
}

func (b *logBuffer) addRecord(key Key, fingerprint uint64, value []byte, durable Position) entry {
	position := b.end
	if position == b.cut {
		position = alignToSector(position)
	}
	// The spare sector is room for padding.
	capacity := headerSize + len(value) + sectorSize
	if last := len(b.pages) - 1; last < 0 || cap(b.pages[last].data)-len(b.pages[last].data) < capacity {
		b.addPage(position, capacity, durable)
	}
	last := &b.pages[len(b.pages)-1]
	last.data = appendRecord(last.data, key, fingerprint, value)
	b.end = last.getEnd()
	return newEntry(key, fingerprint, position, uint32(len(value)))
}

// isFull reports whether pages are evicted before their retention time ends.
func (b *logBuffer) isFull() bool { return len(b.pages) >= maxRetainedPageCount }

// addPage evicts the expired pages, and reuses the memory of one if it can.
func (b *logBuffer) addPage(start Position, capacity int, durable Position) {
	var data []byte
	now := time.Now()
	for len(b.pages) > 1 && b.pages[0].getEnd() <= durable &&
		(b.isFull() || cap(b.pages[0].data) > pageSize || now.Sub(b.pages[1].created) >= b.retention) {
		data = b.pages[0].data[:0]
		b.pages = slices.Delete(b.pages, 0, 1)
	}
	if capacity = max(capacity, pageSize); cap(data) != capacity {
		data = make([]byte, 0, capacity)
	}
	b.pages = append(b.pages, page{extent{start, data}, now})
}

// findPages returns the pages that end after position.
func (b *logBuffer) findPages(position Position) []page {
	return b.pages[sort.Search(len(b.pages), func(i int) bool { return b.pages[i].getEnd() > position }):]
}

func (b *logBuffer) findValue(target entry) (value []byte, found bool) {
	if len(b.pages) == 0 || target.position < b.pages[0].start {
		return nil, false
	}
	source := b.findPages(target.position)[0]
	return source.data[target.position-source.start:][headerSize:target.getSize()], true
}

// cutBatch pads the records since the last cut, if there are any, and appends them to batch.
func (b *logBuffer) cutBatch(batch []extent) []extent {
	if b.cut == b.end {
		return batch
	}
	last := &b.pages[len(b.pages)-1]
	last.data = appendPadding(last.data, b.end)
	for _, source := range b.findPages(alignToSector(b.cut)) {
		start := max(source.start, alignToSector(b.cut))
		batch = append(batch, extent{start, source.data[start-source.start:]})
	}
	b.cut = b.end
	return batch
}

// seal completes the extent's records as part of the batch [batchStart, batchEnd).
func (e extent) seal(salt uint64, batchStart, batchEnd Position) {
	position := e.start
	for rest := e.data; len(rest) > 0 && position < batchEnd; {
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
}
