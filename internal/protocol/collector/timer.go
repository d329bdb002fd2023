package collector

import (
	"container/heap"
	"time"
)

// timer is a deadline of a call, a flow or a lookup.
type timer struct {
	owner    interface{ handleTimeout(*Collector) }
	deadline time.Time
	// position is 1 more than the index in the heap, or 0 if the timer is stopped.
	position int
}

// timerHeap implements heap.Interface.
type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline.Before(h[j].deadline) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *timerHeap) Push(element any) {
	*h = append(*h, element.(*timer))
	element.(*timer).position = len(*h)
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], last.position = nil, 0
	*h = (*h)[:len(*h)-1]
	return last
}

func (c *Collector) setTimer(t *timer, deadline time.Time) {
	t.deadline = deadline
	if t.position == 0 {
		heap.Push(&c.timers, t)
	} else {
		heap.Fix(&c.timers, t.position-1)
	}
}

func (c *Collector) stopTimer(t *timer) {
	if t.position != 0 {
		heap.Remove(&c.timers, t.position-1)
	}
}

// GetNextTick returns when Tick must run, or false if nothing waits.
func (c *Collector) GetNextTick() (time.Time, bool) {
	if len(c.timers) == 0 {
		return time.Time{}, false
	}
	return c.timers[0].deadline, true
}

// Tick handles the timeouts that are due.
func (c *Collector) Tick() {
	for len(c.timers) > 0 && c.isDue(c.timers[0].deadline) {
		heap.Pop(&c.timers).(*timer).owner.handleTimeout(c)
	}
}
