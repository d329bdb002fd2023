package node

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

// callSlot is a Verify call's share of maxRunningCalls.
type callSlot struct {
	waitTime time.Duration
	// release may be called more than once.
	release func()
}

func (c *httpCaller) acquireSlot() callSlot {
	var waitTime time.Duration
	select {
	case c.runningCalls <- struct{}{}:
	default:
		start := time.Now()
		select {
		case c.runningCalls <- struct{}{}:
			waitTime = min(time.Since(start), maxSlotWait)
		case <-time.After(maxSlotWait):
			return callSlot{maxSlotWait, func() {}}
		}
	}
	return callSlot{waitTime, sync.OnceFunc(func() { <-c.runningCalls })}
}
