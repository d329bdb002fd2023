// Package timing holds the time of a collector's current event, and the timers of its components.
package timing

import (
	"container/heap"
	"time"
)

// Handler owns a Timer.
type Handler interface{ HandleTimeout() }

// Timer is a deadline of a call, a flow or a lookup.
type Timer struct {
	Handler  Handler
	deadline time.Time
	// position is 1 more than the index in the heap, or 0 if the timer is stopped.
	position int
}

// Clock is advanced by the collector's driver. Its zero value has no timers.
type Clock struct {
	now    time.Time
	timers timerHeap
}

// SetTime sets the time of the following events.
func (c *Clock) SetTime(now time.Time) { c.now = now }

// Now returns the time of the current event.
func (c *Clock) Now() time.Time { return c.now }

// IsDue reports whether deadline has been reached.
func (c *Clock) IsDue(deadline time.Time) bool { return !c.now.Before(deadline) }

// ListHandlers returns the owners of the running timers.
func (c *Clock) ListHandlers() (handlers []Handler) {
	for _, running := range c.timers {
		handlers = append(handlers, running.Handler)
	}
	return handlers
}

// timerHeap implements heap.Interface.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline.Before(h[j].deadline) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *timerHeap) Push(element any) {
	*h = append(*h, element.(*Timer))
	element.(*Timer).position = len(*h)
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], last.position = nil, 0
	*h = (*h)[:len(*h)-1]
	return last
}

// SetTimer starts t, or moves its deadline.
func (c *Clock) SetTimer(t *Timer, deadline time.Time) {
	t.deadline = deadline
	if t.position == 0 {
		heap.Push(&c.timers, t)
	} else {
		heap.Fix(&c.timers, t.position-1)
	}
}

// StopTimer stops t if it is running.
func (c *Clock) StopTimer(t *Timer) {
	if t.position != 0 {
		heap.Remove(&c.timers, t.position-1)
	}
}

// GetNextTick returns when Tick must run, or false if nothing waits.
func (c *Clock) GetNextTick() (time.Time, bool) {
	if len(c.timers) == 0 {
		return time.Time{}, false
	}
	return c.timers[0].deadline, true
}

// Tick handles the timeouts that are due.
func (c *Clock) Tick() {
	for len(c.timers) > 0 && c.IsDue(c.timers[0].deadline) {
		heap.Pop(&c.timers).(*Timer).Handler.HandleTimeout()
	}
}
