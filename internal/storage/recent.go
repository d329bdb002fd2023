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
	minSlotCount          = 1 << 12
	tableGrowthFactor     = 4
	// laneCount is the number of slots in a cache line, and the stride of a probe sequence.
	laneCount   = 8
	tagBitCount = 12
	// firstSequence is the sequence number of the first entry. Zero is below every window.
	firstSequence = chunkEntryCount
)

type chunk struct {
	entries *[chunkEntryCount]entry
	// predecessors has, for each entry, the distance to the entry that it superseded, or 0.
	predecessors *[chunkEntryCount]uint32
	created      time.Time
}

// window is an immutable list of chunks and tables. Its durable entries may be read without a lock.
type window struct {
	first  uint64   // Sequence number of the first entry; a multiple of chunkEntryCount.
	start  Position // Every record from this position is in the window.
	chunks []chunk
	tables []*hashTable // Newest first.
}

func (w *window) getEntry(sequence uint64) *entry {
	return &w.chunks[(sequence-w.first)/chunkEntryCount].entries[sequence%chunkEntryCount]
}

func (w *window) getPredecessor(sequence uint64) *uint32 {
	return &w.chunks[(sequence-w.first)/chunkEntryCount].predecessors[sequence%chunkEntryCount]
}

// findSequence returns the first sequence number below limit whose record starts at or after
// position, or else limit.
func (w *window) findSequence(position Position, limit uint64) uint64 {
	return w.first + uint64(sort.Search(int(limit-w.first), func(i int) bool {
		return w.getEntry(w.first+uint64(i)).position >= position
	}))
}

// slot is an element of a hashTable. Its high bits are an entry's sequence number, so a newer
// slot is greater, and its low tagBitCount bits come from the hash of the entry's key.
type slot uint64

func newSlot(sequence, hash uint64) slot { return slot(sequence<<tagBitCount | hash>>(64-tagBitCount)) }

func (s slot) getSequence() uint64 { return uint64(s) >> tagBitCount }

// matchSlot reports whether the entry of candidate, which must be in the window, has key.
func (w *window) matchSlot(candidate slot, key Key, hash uint64) bool {
	sequence := candidate.getSequence()
	return candidate == newSlot(sequence, hash) && w.getEntry(sequence).getKey() == key
}

// findKey returns the sequence number of the newest entry for key, if it is below limit; or else 0.
// Without Store.mutex, limit must be durable, and a concurrent insertion may hide an entry.
func (w *window) findKey(key Key, hash, limit uint64) uint64 {
	for _, table := range w.tables {
		for step := range uint64(len(table.slots) / laneCount) {
			candidate := slot(table.getSlot(hash + step*laneCount).Load())
			sequence := candidate.getSequence()
			if sequence < w.first {
				break
			}
			if sequence < limit && w.matchSlot(candidate, key, hash) {
				return sequence
			}
		}
	}
	return 0
}

// hashTable uses linear probing ordered by age: every slot on the probe sequence to an entry holds
// a newer entry. A search therefore ends at the first slot below the window, and eviction does not
// touch the table. At most half of the slots are in the window.
type hashTable struct {
	slots []atomic.Uint64 // Each is a slot.
	last  uint64          // Sequence number of the last insertion.
	// hasSuccessor means that the allocation of a larger table has started.
	hasSuccessor bool
}

// newHashTable writes to all of the table's memory, so that no insertion causes a page fault.
func newHashTable(slotCount int) *hashTable {
	table := &hashTable{slots: make([]atomic.Uint64, slotCount)}
	clear(table.slots)
	return table
}

func (t *hashTable) getSlot(probe uint64) *atomic.Uint64 {
	return &t.slots[probe&uint64(len(t.slots)-1)]
}

// recentIndex is a queue of the newest entries in log order, with a hash table over it. To resize,
// it starts another table and searches the older ones until their entries are evicted, so no
// operation rehashes. Except for window, computeHash and containsVersion, it requires Store.mutex.
type recentIndex struct {
	window    atomic.Pointer[window]
	next      uint64 // Sequence number of the next entry.
	flushed   uint64 // Entries below this sequence number are in runs.
	seed      uint64
	retention time.Duration
	// larger is the next table, if it has been allocated in advance.
	larger atomic.Pointer[hashTable]
}

func newRecentIndex(start Position, retention time.Duration) *recentIndex {
	index := &recentIndex{next: firstSequence, flushed: firstSequence, seed: rand.Uint64(), retention: retention}
	index.window.Store(&window{first: firstSequence, start: start, tables: []*hashTable{newHashTable(minSlotCount)}})
	return index
}

// computeHash maps adjacent rounds to different slots of one cache line.
func (r *recentIndex) computeHash(key Key) uint64 {
	return hashKey(Key{Space: key.Space, Round: key.Round / laneCount}, r.seed) ^ key.Round%laneCount
}

// findLatest returns the newest entry for key, or nil.
func (r *recentIndex) findLatest(key Key) *entry {
	current := r.window.Load()
	if sequence := current.findKey(key, r.computeHash(key), r.next); sequence != 0 {
		return current.getEntry(sequence)
	}
	return nil
}

// containsVersion reports whether it finds a durable entry for key with fingerprint, superseded
// ones included.
func (r *recentIndex) containsVersion(key Key, fingerprint, durableSequence uint64) bool {
	current := r.window.Load()
	for sequence := current.findKey(key, r.computeHash(key), durableSequence); sequence >= current.first; {
		if current.getEntry(sequence).fingerprint == fingerprint {
			return true
		}
		distance := *current.getPredecessor(sequence)
		if distance == 0 {
			break
		}
		sequence -= uint64(distance)
	}
	return false
}

func (r *recentIndex) addEntry(added entry) {
	if r.next%chunkEntryCount == 0 {
		r.advanceWindow()
	}
	current, key := r.window.Load(), added.getKey()
	table, hash := current.tables[0], r.computeHash(key)
	*current.getEntry(r.next), table.last = added, r.next
	inserted := newSlot(r.next, hash)
	r.next++
	for probe := hash; ; probe += laneCount {
		target := table.getSlot(probe)
		if displaced := slot(target.Load()); displaced < inserted {
			target.Store(uint64(inserted))
			if displaced.getSequence() < current.first {
				return
			}
			// A superseded entry is dropped, so that a frequently overwritten key does not fill the table.
			if current.matchSlot(displaced, key, hash) {
				*current.getPredecessor(table.last) = uint32(table.last - displaced.getSequence())
				return
			}
			inserted = displaced
		}
	}
}

// evictChunks removes the expired chunks from next, and returns their number.
func (r *recentIndex) evictChunks(next *window, now time.Time) (evictedCount int) {
	for next.first+chunkEntryCount <= r.flushed &&
		(len(next.chunks) >= maxRetainedChunkCount || now.Sub(next.chunks[0].created) >= r.retention) {
		next.start = next.chunks[0].entries[chunkEntryCount-1].getEnd()
		next.first += chunkEntryCount
		next.chunks = next.chunks[1:]
		evictedCount++
	}
	return evictedCount
}

// advanceWindow evicts expired chunks and adds an empty one.
func (r *recentIndex) advanceWindow() {
	next, now := *r.window.Load(), time.Now()
	r.evictChunks(&next, now)
	next.chunks = slices.Concat(next.chunks, []chunk{{entries: new([chunkEntryCount]entry), predecessors: new([chunkEntryCount]uint32), created: now}})
	r.resizeTables(&next)
	r.window.Store(&next)
}

func (r *recentIndex) resizeTables(next *window) {
	for last := len(next.tables) - 1; last > 0 && next.tables[last].last < next.first; last-- {
		next.tables = slices.Clone(next.tables[:last])
	}
	newest, requiredCount, slotCount := next.tables[0], 2*len(next.chunks)*chunkEntryCount, minSlotCount
	for slotCount < requiredCount {
		slotCount *= tableGrowthFactor
	}
	switch actual := len(newest.slots); {
	// Shrinking waits for older tables to expire, which bounds the number of tables.
	case slotCount > actual || slotCount < actual/tableGrowthFactor && len(next.tables) == 1:
		created := r.larger.Swap(nil)
		if created == nil || len(created.slots) != slotCount {
			created = newHashTable(slotCount)
		}
		next.tables = slices.Concat([]*hashTable{created}, next.tables)
	case requiredCount > actual*3/4 && actual < 2*maxRetainedChunkCount*chunkEntryCount && !newest.hasSuccessor:
		// The page faults of a large table take tens of milliseconds.
		newest.hasSuccessor = true
		go func() { r.larger.Store(newHashTable(actual * tableGrowthFactor)) }()
	}
}
