// Package reuse resizes reused buffers. It keeps one from staying at the size of its largest burst.
package reuse

import (
	"math/rand/v2"
	"unsafe"
)

const (
	// A buffer is oversized if it exceeds smallBytes and is less than 1/oversizeFactor full.
	smallBytes     = 64 << 10
	oversizeFactor = 8
	// meanOversizedUses is how often an oversized buffer is reused, on average.
	// Random releases need no counter beside each buffer.
	meanOversizedUses = 32
)

// Trim returns buffer, or sometimes a compact copy of it if its last use, of
// usedCount elements, left most of it empty.
func Trim[T any](buffer []T, usedCount int) []T {
	if usedCount < cap(buffer)/oversizeFactor && cap(buffer)*int(unsafe.Sizeof(*new(T))) > smallBytes && rand.N(meanOversizedUses) == 0 {
		return append([]T(nil), buffer...)
	}
	return buffer
}

// Reset returns an empty buffer for the next use.
func Reset[T any](buffer []T) []T { return Trim(buffer[:0], len(buffer)) }

// ExtendWithZeros returns a slice of at least length elements.
func ExtendWithZeros[T any](values []T, length int) []T {
	return append(values, make([]T, max(length-len(values), 0))...)
}
