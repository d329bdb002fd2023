package reuse

import (
	"slices"
	"time"
)

const trimInterval = 2 * time.Second

// FreeList recycles values for one goroutine. Unlike a sync.Pool it is deterministic.
// The zero value is empty.
type FreeList[T any] struct {
	values []*T
	// unusedCount is the least length of values since the last trim.
	unusedCount int
	nextTrim    time.Time
}

// Take returns the value that was added last, or a new one.
func (l *FreeList[T]) Take() *T {
	last := len(l.values) - 1
	if last < 0 {
		return new(T)
	}
	value := l.values[last]
	l.values[last] = nil
	l.values, l.unusedCount = l.values[:last], min(l.unusedCount, last)
	return value
}

// Add makes value available to Take.
func (l *FreeList[T]) Add(value *T) { l.values = append(l.values, value) }

// TrimIfDue frees the values that no Take has needed for trimInterval. Call it periodically.
func (l *FreeList[T]) TrimIfDue(now time.Time) {
	if now.Before(l.nextTrim) {
		return
	}
	l.values = slices.Delete(l.values, 0, l.unusedCount)
	l.unusedCount, l.nextTrim = len(l.values), now.Add(trimInterval)
}
