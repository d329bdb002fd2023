package reuse

import (
	"testing"
	"time"
)

func TestFreeListKeepsOnlyTheValuesInUse(t *testing.T) {
	var list FreeList[int]
	for range 100 {
		list.Add(new(1))
	}
	now := time.Now()
	for range 3 {
		list.TrimIfDue(now)
		first, second := list.Take(), list.Take()
		list.Add(first)
		list.Add(second)
		now = now.Add(trimInterval)
	}
	if sum := *list.Take() + *list.Take() + *list.Take(); sum != 2 {
		t.Fatalf("%d of 3 values were recycled, expected 2", sum)
	}
}
