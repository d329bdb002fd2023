package api

import (
	"sync"
	"time"
)

// An identity's Verify calls above maxRunningCalls wait before their bodies are
// parsed, which is far cheaper than a hold and a retry. After maxSlotWait they
// proceed to admission anyway.
const (
	maxRunningCalls = 1024
	maxSlotWait     = time.Second
)

type slotKey struct{}

// Slot is a Verify call's share of maxRunningCalls.
type Slot struct {
	WaitTime time.Duration
	// Release may be called more than once.
	Release func()
}

func (c *Caller) acquireSlot() Slot {
	var waitTime time.Duration
	select {
	case c.runningCalls <- struct{}{}:
	default:
		start := time.Now()
		select {
		case c.runningCalls <- struct{}{}:
			waitTime = min(time.Since(start), maxSlotWait)
		case <-time.After(maxSlotWait):
			return Slot{maxSlotWait, func() {}}
		}
	}
	return Slot{waitTime, sync.OnceFunc(func() { <-c.runningCalls })}
}
