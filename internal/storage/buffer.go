package storage

import (
	"slices"
	"sort"
	"sync"
	"time"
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

// logBuffer holds a suffix of the log: the records that no segment has yet and, to spare Get a
// system call, the newest others. It grows by pages, so an append never moves earlier records.
type logBuffer struct {
	lastPosition Position // Start of the last record.
	end          Position // End of the last record.
	cut          Position // end when the last commit started. The next commit takes the records after it.
	batchEnd     Position // end at the last padBatch.
	pages        []page
	retention    time.Duration
}

// skipPadding returns the start of the record that follows the one that ends at end.
func (b *logBuffer) skipPadding(end Position) Position {
	if end == b.batchEnd {
		return alignToSector(end)
	}
	return end
}

// getUncutSize returns the size of the records that no commit has taken yet.
func (b *logBuffer) getUncutSize() Position { return b.end - min(b.skipPadding(b.cut), b.end) }

// addRecord appends a record and returns its index entry. To make room it may evict the
// records up to writtenEnd, which the segments have.
func (b *logBuffer) addRecord(key Key, fingerprint uint64, value []byte, writtenEnd Position) entry {
	position := b.skipPadding(b.end)
	// The spare sector is room for padding.
	capacity := headerSize + len(value) + sectorSize
	if last := len(b.pages) - 1; last < 0 || cap(b.pages[last].data)-len(b.pages[last].data) < capacity {
		b.addPage(position, capacity, writtenEnd)
	}
	last := &b.pages[len(b.pages)-1]
	last.data = appendRecord(last.data, key, fingerprint, value)
	b.lastPosition, b.end = position, last.getEnd()
	return newEntry(key, fingerprint, position, uint32(len(value)))
}

// isFull reports whether pages are evicted before their retention time ends.
func (b *logBuffer) isFull() bool { return len(b.pages) >= maxRetainedPageCount }

// idlePages has the memory of evicted pages. A large batch evicts many at once, and needs as many.
var idlePages = sync.Pool{New: func() any { return new([pageSize]byte) }}

// evictPages evicts the expired pages.
func (b *logBuffer) evictPages(now time.Time, writtenEnd Position) {
	for len(b.pages) > 1 && b.pages[0].getEnd() <= writtenEnd &&
		(b.isFull() || cap(b.pages[0].data) > pageSize || now.Sub(b.pages[1].created) >= b.retention) {
		if data := b.pages[0].data; cap(data) == pageSize {
			idlePages.Put((*[pageSize]byte)(data[:pageSize]))
		}
		b.pages = slices.Delete(b.pages, 0, 1)
	}
}

func (b *logBuffer) addPage(start Position, capacity int, writtenEnd Position) {
	now := time.Now()
	b.evictPages(now, writtenEnd)
	var data []byte
	if capacity > pageSize {
		data = make([]byte, 0, capacity)
	} else {
		data = idlePages.Get().(*[pageSize]byte)[:0]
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

func (b *logBuffer) getLastRecord() []byte {
	last := b.pages[len(b.pages)-1]
	return last.data[b.lastPosition-last.start : b.end-last.start]
}

// padBatch ends a batch after the last record.
func (b *logBuffer) padBatch() {
	last := &b.pages[len(b.pages)-1]
	last.data = appendPadding(last.data, b.end)
	b.batchEnd = b.end
}

// appendExtents appends the part of the buffer in [start, end) to extents.
func (b *logBuffer) appendExtents(extents []extent, start, end Position) []extent {
	for _, source := range b.findPages(start) {
		if from, to := max(source.start, start), min(source.getEnd(), end); from < to {
			extents = append(extents, extent{from, source.data[from-source.start : to-source.start]})
		}
	}
	return extents
}

// seal sets the flags and checksums of the extent's records that belong to next. They are part of
// the batch that starts at batchStart. batchEnd is 0 if next does not end that batch.
func (e extent) seal(salt uint64, next commit, batchStart, batchEnd Position) {
	for position := max(e.start, next.start); position < min(e.getEnd(), next.end); {
		rest := e.data[position-e.start:]
		size := headerSize + Position(decodeValueLength(rest))
		var flags byte
		if position == batchStart {
			flags |= batchStartFlag
		}
		if position+size == batchEnd {
			flags |= batchEndFlag
		}
		sealRecord(rest[:size], flags, salt, position)
		position += size
	}
}
