// Package prefetch starts to load memory into the CPU cache without waiting for it.
//
// The event loop works through batches whose memory another core has written.
// Asking for the next element while it handles this one hides those misses; see
// journal/decisions/event-loop.md.
package prefetch

import "unsafe"

// Beyond maxSliceBytes, the CPU recognizes a sequential read by itself.
const maxSliceBytes = 2048

// Value prefetches the memory that pointer, which may be nil, points to.
func Value[T any](pointer *T) { loadRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// Slice prefetches the elements of values.
func Slice[T any](values []T) {
	loadRange(unsafe.Pointer(unsafe.SliceData(values)), min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxSliceBytes))
}

// String prefetches the bytes of value.
func String(value string) { Slice(unsafe.Slice(unsafe.StringData(value), len(value))) }
