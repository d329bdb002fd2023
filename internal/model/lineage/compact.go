package lineage

import (
	"hash/maphash"
	"math/bits"
	"strings"
)

// Chunks double from the minimum to the maximum, so a small graph stays small.
const (
	minChunkBytes = 256
	maxChunkBytes = 32 << 10
)

// stringArena packs strings of up to 255 bytes into a few allocations. A chunk
// never moves, so substrings of it stay valid and keep no outgrown copy alive.
type stringArena struct {
	chunks []string
	last   strings.Builder // backs the last chunk
}

// stringReference locates a string in a stringArena without a pointer.
type stringReference struct {
	chunk  uint32
	offset uint16
	length uint8
}

func (a *stringArena) add(text string) stringReference {
	if capacity := a.last.Cap(); a.last.Len()+len(text) >= capacity {
		a.last.Reset()
		a.last.Grow(min(max(2*capacity, minChunkBytes), maxChunkBytes))
		a.chunks = append(a.chunks, "")
	}
	reference := stringReference{chunk: uint32(len(a.chunks) - 1), offset: uint16(a.last.Len()), length: uint8(len(text))}
	a.last.WriteString(text)
	a.chunks[reference.chunk] = a.last.String()
	return reference
}

func (a *stringArena) get(reference stringReference) string {
	return a.chunks[reference.chunk][reference.offset:][:reference.length]
}

// hashSeed differs between processes. No result depends on the slot order.
var hashSeed = maphash.MakeSeed()

// hashIndex maps the distinct keys of an append-only array to their indexes, by
// linear probing at a load factor of at most 1/2. Unlike a map it stores no
// keys: the getKey parameter reads them from the array.
//
// The length is a power of two. A slot is 0, or holds an index plus one in its
// bits below the length and the key's hash in the others, so that a collision
// rarely needs getKey.
type hashIndex[K comparable] []uint32

// add indexes the array's newest element.
func (h *hashIndex[K]) add(index int, getKey func(int) K) {
	h.reserve(index, 1, getKey)
	h.insert(getKey(index), index)
}

// reserve makes room for addedCount elements beyond the count that are indexed.
func (h *hashIndex[K]) reserve(count, addedCount int, getKey func(int) K) {
	if slotCount := 2 * (count + addedCount); slotCount > len(*h) {
		*h = make(hashIndex[K], 1<<bits.Len(uint(slotCount-1)))
		for index := range count {
			h.insert(getKey(index), index)
		}
	}
}

func (h hashIndex[K]) insert(key K, index int) {
	hash, mask := uint32(maphash.Comparable(hashSeed, key)), uint32(len(h)-1)
	slot := hash & mask
	for h[slot] != 0 {
		slot = (slot + 1) & mask
	}
	h[slot] = hash&^mask | uint32(index+1)
}

func (h hashIndex[K]) find(key K, getKey func(int) K) (int, bool) {
	if len(h) == 0 {
		return 0, false
	}
	hash, mask := uint32(maphash.Comparable(hashSeed, key)), uint32(len(h)-1)
	for slot := hash & mask; h[slot] != 0; slot = (slot + 1) & mask {
		if index := int(h[slot]&mask - 1); (h[slot]^hash)&^mask == 0 && getKey(index) == key {
			return index, true
		}
	}
	return 0, false
}
