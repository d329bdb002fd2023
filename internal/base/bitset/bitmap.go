package bitset

import (
	"math/bits"

	"github.com/wilhaven/qcmesh/internal/base/reuse"
)

// Bitmap is the storage of a set of unbounded indexes, with index i at bit i%8 of
// byte i/8. A string is an immutable set that can be compared and used as a map key.
type Bitmap interface{ ~[]byte | ~string }

// Add sets index in bitmap, which it extends if needed, and returns the result.
func Add(bitmap []byte, index int) []byte {
	bitmap = reuse.ExtendWithZeros(bitmap, index/8+1)
	bitmap[index/8] |= 1 << (index % 8)
	return bitmap
}

// Contains reports whether index is in bitmap.
func Contains[B Bitmap](bitmap B, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}

// Union allocates only if b has an index that a lacks, or is longer.
func Union[B ~string](a, b B) B {
	isSubset := len(b) <= len(a)
	for offset := 0; isSubset && offset < len(b); offset++ {
		isSubset = b[offset]&^a[offset] == 0
	}
	if isSubset {
		return a
	}
	union := reuse.ExtendWithZeros([]byte(a), len(b))
	for offset := range len(b) {
		union[offset] |= b[offset]
	}
	return B(union)
}

// ListIndexes returns the indexes in bitmap in ascending order, or nil if it has no bytes.
func ListIndexes[Index ~uint16 | ~uint32 | ~int, B Bitmap](bitmap B) []Index {
	if len(bitmap) == 0 {
		return nil
	}
	count := 0
	for offset := range len(bitmap) {
		count += bits.OnesCount8(bitmap[offset])
	}
	indexes := make([]Index, 0, count)
	for offset := range len(bitmap) {
		for bit := range Set(bitmap[offset]).All() {
			indexes = append(indexes, Index(8*offset+bit))
		}
	}
	return indexes
}
