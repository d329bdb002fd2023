package replica

import (
	"math/bits"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// keyFilter is a Bloom filter with four bits per key, all in one word. It is never empty.
type keyFilter []uint64

func (f keyFilter) locateKey(key storage.Key) (word *uint64, mask uint64) {
	high, low := bits.Mul64(key.Round^0x9e3779b97f4a7c15, uint64(key.Space)<<1^0xd6e8feb86659fd93)
	high, low = bits.Mul64(high^low, 0xa0761d6478bd642f)
	hash := high ^ low
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f keyFilter) addKey(key storage.Key) {
	word, mask := f.locateKey(key)
	*word |= mask
}

func (f keyFilter) mayContain(key storage.Key) bool {
	word, mask := f.locateKey(key)
	return *word&mask == mask
}

// addFilter requires a filter of the same length.
func (f keyFilter) addFilter(other keyFilter) {
	for index, word := range other {
		f[index] |= word
	}
}
