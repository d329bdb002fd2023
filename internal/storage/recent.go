package storage

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

const (
	chunkEntryCount = 1024
	// Beyond maxRetainedChunkCount, flushed chunks are evicted before their retention time ends.
	maxRetainedChunkCount = 448
	minBucketCount        = 1 << 15
	bucketGrowthFactor    = 4
	// firstSequence is the sequence number of the first entry. Zero is below every window.
	firstSequence = chunkEntryCount
)

// chainedEntry is an element of a hash chain. Only previous changes after insertion.
type chainedEntry struct {
	entry
	previous uint64 // Sequence number of the next older entry in the bucket.
}

type chunk struct {
	entries *[chunkEntryCount]chainedEntry
	created time.Time
}

// window is an immutable list of chunks. Its durable entries may be read without a lock.
type window struct {
	first  uint64   // Sequence number of the first entry; a multiple of chunkEntryCount.
	start  Position // Every record from this position is in the window.
	chunks []chunk
}

func (w *window) getEntry(sequence uint64) *chainedEntry {
	return &w.chunks[(sequence-w.first)/chunkEntryCount].entries[sequence%chunkEntryCount]
}

// findSequence returns the first sequence number below limit whose record starts at or after
// position, or else limit.
func (w *window) findSequence(position Position, limit uint64) uint64 {
	return w.first + uint64(sort.Search(int(limit-w.first), func(i int) bool {
		return w.getEntry(w.first+uint64(i)).position >= position
	}))
}

// bucketTable holds the newest sequence number of each hash chain.
type bucketTable struct {
	heads []uint64
	last  uint64 // Sequence number of the last insertion.
}

// recentIndex is a queue of the newest entries in log order, with hash chains from newer to older
// entries. A chain ends at the first sequence number below the window, so eviction deletes
// nothing. To resize, it starts another table and searches the older ones until their entries
// are evicted, so no operation rehashes. Except for window, it requires Store.mutex.
type recentIndex struct {
	window    atomic.Pointer[window]
	tables    []bucketTable // Newest first.
	next      uint64        // Sequence number of the next entry.
	flushed   uint64        // Entries below this sequence number are in runs.
	seed      uint64
	retention time.Duration
}

func newRecentIndex(start Position, retention time.Duration) *recentIndex {
	index := &recentIndex{next: firstSequence, flushed: firstSequence, seed: rand.Uint64(), retention: retention}
	index.window.Store(&window{first: firstSequence, start: start})
	index.tables = []bucketTable{{heads: make([]uint64, minBucketCount)}}
	return index
}

// computeHash maps adjacent rounds to adjacent buckets, which share cache lines.
func (r *recentIndex) computeHash(key Key) uint64 {
	return hashKey(Key{Space: key.Space, Round: key.Round / 16}, r.seed) + key.Round%16
}

func (t *bucketTable) getHead(hash uint64) *uint64 { return &t.heads[hash&uint64(len(t.heads)-1)] }

// findEntry returns the newest entry for key, or nil.
func (r *recentIndex) findEntry(key Key) *entry {
	current, hash := r.window.Load(), r.computeHash(key)
	for i := range r.tables {
		for sequence := *r.tables[i].getHead(hash); sequence >= current.first; {
			candidate := current.getEntry(sequence)
			if candidate.getKey() == key {
				return &candidate.entry
			}
			sequence = candidate.previous
		}
	}
	return nil
}

func (r *recentIndex) addEntry(added entry) {
	if r.next%chunkEntryCount == 0 {
		r.advanceWindow()
		r.resizeTables()
	}
	current := r.window.Load()
	head := r.tables[0].getHead(r.computeHash(added.getKey()))
	// Unlink the superseded entry, so that a frequently overwritten key does not lengthen its chain.
	for link := head; *link >= current.first; {
		candidate := current.getEntry(*link)
		if candidate.getKey() == added.getKey() {
			*link = candidate.previous
			break
		}
		link = &candidate.previous
	}
	*current.getEntry(r.next) = chainedEntry{entry: added, previous: *head}
	*head, r.tables[0].last = r.next, r.next
	r.next++
}

// advanceWindow evicts expired chunks and adds an empty one.
func (r *recentIndex) advanceWindow() {
	next, now := *r.window.Load(), time.Now()
	for next.first+chunkEntryCount <= r.flushed &&
		(len(next.chunks) >= maxRetainedChunkCount || now.Sub(next.chunks[0].created) >= r.retention) {
		next.start = next.chunks[0].entries[chunkEntryCount-1].getEnd()
		next.first += chunkEntryCount
		next.chunks = next.chunks[1:]
	}
	next.chunks = slices.Concat(next.chunks, []chunk{{entries: new([chunkEntryCount]chainedEntry), created: now}})
	r.window.Store(&next)
}

func (r *recentIndex) resizeTables() {
	current := r.window.Load()
	for last := len(r.tables) - 1; last > 0 && r.tables[last].last < current.first; last-- {
		r.tables = slices.Delete(r.tables, last, last+1)
	}
	bucketCount := minBucketCount
	for bucketCount < len(current.chunks)*chunkEntryCount {
		bucketCount *= bucketGrowthFactor
	}
	// Shrinking waits for older tables to expire, which bounds the number of tables.
	if actual := len(r.tables[0].heads); bucketCount > actual || bucketCount < actual/bucketGrowthFactor && len(r.tables) == 1 {
		r.tables = slices.Insert(r.tables, 0, bucketTable{heads: make([]uint64, bucketCount)})
	}
}
