package transport

import (
	"sync"

	"github.com/wilhaven/qcmesh/internal/base/reuse"
)

var idleBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sendBuffer holds memory only while it has bytes to send. Thousands of mostly
// idle connections thus share a few buffers, which stay in the CPU cache.
type sendBuffer struct {
	data   []byte
	pooled *[]byte
}

// acquire must precede an append to data.
func (b *sendBuffer) acquire() {
	if b.pooled == nil {
		b.pooled = idleBuffers.Get().(*[]byte)
		b.data = *b.pooled
	}
}

// take moves the content to the result, which the caller must release.
func (b *sendBuffer) take() (taken sendBuffer) {
	taken, *b = *b, sendBuffer{}
	return taken
}

func (b *sendBuffer) release() {
	if taken := b.take(); taken.pooled != nil {
		*taken.pooled = reuse.Reset(taken.data)
		idleBuffers.Put(taken.pooled)
	}
}
