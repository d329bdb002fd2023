package loadgen

import (
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
)

// The windows cover the 253 bits of a scalar. journal/decisions/load-keys.md has the timings.
const (
	windowBits  = 11
	windowCount = 23
)

// baseTable holds digit * 2^(windowBits * window) * B at [window][digit].
type baseTable [windowCount][1 << windowBits]edwards25519.Point

var getBaseTable = sync.OnceValue(func() *baseTable {
	table, unit := new(baseTable), edwards25519.NewGeneratorPoint()
	for window := range table {
		multiple := edwards25519.NewIdentityPoint()
		for digit := range table[window] {
			table[window][digit].Set(multiple)
			multiple.Add(multiple, unit)
		}
		unit = multiple
	}
	return table
})

// multiplyBase sets product to scalar * B. Its memory accesses depend on scalar,
// so it is only for the signatures of a disposableKey.
func (t *baseTable) multiplyBase(product *edwards25519.Point, scalar *edwards25519.Scalar) {
	var padded [36]byte
	copy(padded[:], scalar.Bytes())
	getMultiple := func(window int) *edwards25519.Point {
		offset := window * windowBits
		return &t[window][binary.LittleEndian.Uint32(padded[offset/8:])>>(offset%8)%(1<<windowBits)]
	}
	product.Set(getMultiple(0))
	for window := 1; window < windowCount; window++ {
		product.Add(product, getMultiple(window))
	}
}
