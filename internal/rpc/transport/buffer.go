package transport

import (
	"bytes"
	"slices"
	"sync"

	"github.com/wilhaven/qcmesh/internal/base/reuse"
)

// maxCapacityFactor bounds the memory per byte of content in a buffer that waits for the other end.
const maxCapacityFactor = 4

// A buffer with at least minDoublingBytes grows by doubling. Doubling smaller ones would enlarge every buffer of the pool.
const minDoublingBytes = 1 << 20

var idleBuffers = sync.Pool{New: func() any { return new([]byte) }}

// pooledBuffer holds memory only while it has content. Thousands of mostly
// idle connections thus share a few buffers, which stay in the CPU cache.
type pooledBuffer struct {
	data   []byte
	pooled *[]byte
}

// acquire must precede an append to data.
func (b *pooledBuffer) acquire() {
	if b.pooled == nil {
		b.pooled = idleBuffers.Get().(*[]byte)
		b.data = *b.pooled
	}
}

func (b *pooledBuffer) appendBytes(data []byte) {
	b.acquire()
	if len(b.data) >= minDoublingBytes && len(b.data)+len(data) > cap(b.data) {
		b.data = slices.Grow(b.data, len(b.data)+len(data)) // append would copy a long queue once for every quarter of its size.
	}
	b.data = append(b.data, data...)
}

// compact moves the content from offset on to a buffer of its size, if the present one exceeds
// maxCapacityFactor. A few bytes could otherwise retain the largest buffer of the pool.
func (b *pooledBuffer) compact(offset int) (newOffset int) {
	content := b.data[offset:]
	if cap(b.data) <= maxCapacityFactor*len(content) {
		return offset
	}
	oversized := b.take()
	b.data, b.pooled = bytes.Clone(content), new([]byte)
	oversized.release()
	return 0
}

// take moves the content to the result, which the caller must release.
func (b *pooledBuffer) take() (taken pooledBuffer) {
	taken, *b = *b, pooledBuffer{}
	return taken
}

func (b *pooledBuffer) release() {
	if taken := b.take(); taken.pooled != nil {
		*taken.pooled = reuse.Reset(taken.data)
		idleBuffers.Put(taken.pooled)
	}
}
