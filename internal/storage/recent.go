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
	created time.Time
}

// window is an immutable list of chunks. Its durable entries may be read without a lock.
type window struct {
	first  uint64   // Sequence number of the first entry; a multiple of chunkEntryCount.
	start  Position // Every record from this position is in the window.
	chunks []chunk
}

func (w *window) getEntry(sequence uint64) *entry {
	return &w.chunks[(sequence-w.first)/chunkEntryCount].entries[sequence%chunkEntryCount]
}

// findSequence returns the first sequence number below limit whose record starts at or after
// position, or else limit.
func (w *window) findSequence(position Position, limit uint64) uint64 {
	return w.first + uint64(sort.Search(int(limit-w.first), func(i int) bool {
		return w.getEntry(w.first+uint64(i)).position >= position
	}))
}

// slot is an entry's sequence number above a tag from its key's hash, so a newer slot is greater.
type slot uint64

func newSlot(sequence, hash uint64) slot { return slot(sequence<<tagBitCount | hash>>(64-tagBitCount)) }

func (s slot) getSequence() uint64 { return uint64(s) >> tagBitCount }

// matchSlot returns the entry of candidate, which must be in the window, if it has key; or else nil.
func (w *window) matchSlot(candidate slot, key Key, hash uint64) *entry {
	if sequence := candidate.getSequence(); candidate == newSlot(sequence, hash) {
		if found := w.getEntry(sequence); found.getKey() == key {
			return found
		}
	}
	return nil
}

// hashTable uses linear probing ordered by age: every slot on the probe sequence to an entry holds
// a newer entry. A search therefore ends at the first slot below the window, and eviction does not
// touch the table. At most half of the slots are in the window.
type hashTable struct {
	slots []slot
	last  uint64 // Sequence number of the last insertion.
}

func (t *hashTable) getSlot(probe uint64) *slot { return &t.slots[probe&uint64(len(t.slots)-1)] }

// recentIndex is a queue of the newest entries in log order, with a hash table over it. To resize,
// it starts another table and searches the older ones until their entries are evicted, so no
// operation rehashes. Except for window, it requires Store.mutex.
type recentIndex struct {
	window    atomic.Pointer[window]
	tables    []hashTable // Newest first.
	next      uint64      // Sequence number of the next entry.
	flushed   uint64      // Entries below this sequence number are in runs.
	seed      uint64
	retention time.Duration
}

func newRecentIndex(start Position, retention time.Duration) *recentIndex {
	index := &recentIndex{next: firstSequence, flushed: firstSequence, seed: rand.Uint64(), retention: retention}
	index.window.Store(&window{first: firstSequence, start: start})
	index.tables = []hashTable{{slots: make([]slot, minSlotCount)}}
	return index
}

// computeHash maps adjacent rounds to different slots of one cache line.
func (r *recentIndex) computeHash(key Key) uint64 {
	return hashKey(Key{Space: key.Space, Round: key.Round / laneCount}, r.seed) ^ key.Round%laneCount
}

// findEntry returns the newest entry for key, or nil.
func (r *recentIndex) findEntry(key Key) *entry {
	current, hash := r.window.Load(), r.computeHash(key)
	for i := range r.tables {
		table := &r.tables[i]
		for probe := hash; table.getSlot(probe).getSequence() >= current.first; probe += laneCount {
			if found := current.matchSlot(*table.getSlot(probe), key, hash); found != nil {
				return found
			}
		}
	}
	return nil
}

func (r *recentIndex) addEntry(added entry) {
	if r.next%chunkEntryCount == 0 {
		r.advanceWindow()
		r.resizeTables()
	}
	current, table, key := r.window.Load(), &r.tables[0], added.getKey()
	*current.getEntry(r.next), table.last = added, r.next
	hash := r.computeHash(key)
	displaced := newSlot(r.next, hash)
	r.next++
	for probe := hash; ; probe += laneCount {
		if target := table.getSlot(probe); *target < displaced {
			*target, displaced = displaced, *target
			// A superseded entry is dropped, so that a frequently overwritten key does not fill the table.
			if displaced.getSequence() < current.first || current.matchSlot(displaced, key, hash) != nil {
				return
			}
		}
	}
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
	next.chunks = slices.Concat(next.chunks, []chunk{{entries: new([chunkEntryCount]entry), created: now}})
	r.window.Store(&next)
}

func (r *recentIndex) resizeTables() {
	current := r.window.Load()
	for last := len(r.tables) - 1; last > 0 && r.tables[last].last < current.first; last-- {
		r.tables = slices.Delete(r.tables, last, last+1)
	}
	slotCount := minSlotCount
	for slotCount < 2*len(current.chunks)*chunkEntryCount {
		slotCount *= tableGrowthFactor
	}
	// Shrinking waits for older tables to expire, which bounds the number of tables.
	if actual := len(r.tables[0].slots); slotCount > actual || slotCount < actual/tableGrowthFactor && len(r.tables) == 1 {
		r.tables = slices.Insert(r.tables, 0, hashTable{slots: make([]slot, slotCount)})
	}
}
