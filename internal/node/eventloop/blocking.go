package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

// blockingCalls lets the loop make file system calls, which take microseconds unless the file system
// is frozen or stalled. If one blocks, a new goroutine takes over the loop. Passing every call to
// another thread would cost 10% of a node's CPU time or more: see journal/blocked-loop.md.
type blockingCalls struct {
	post     func(event func())
	wakeLoop func()
	epoch    time.Time
	// startOffset is the time from epoch to the start of the loop's current call, or zero if there
	// is none. The goroutine that resets it owns the loop.
	startOffset atomic.Int64
	// unfinishedCount is the number of calls whose done has not run. The loop owns it.
	unfinishedCount int
}

// runCall runs call, which must not touch the loop's state, and then done on the loop.
//
// After a takeover runCall does not return: it posts done and ends the goroutine. The loop's state
// must therefore be consistent at the call, a later pass must repeat the caller's remaining steps,
// and neither an event nor done may use runCall.
func (b *blockingCalls) runCall(call func() error, done func(error)) {
	b.unfinishedCount++
	startOffset := int64(time.Since(b.epoch)) + 1
	b.startOffset.Store(startOffset)
	err := call()
	if !b.startOffset.CompareAndSwap(startOffset, 0) {
		b.post(func() {
			b.finishCall(done, err)
			b.wakeLoop()
		})
		runtime.Goexit()
	}
	b.finishCall(done, err)
}

func (b *blockingCalls) finishCall(done func(error), err error) {
	b.unfinishedCount--
	done(err)
}

// superviseLoop runs loop, and runs it again on a new goroutine whenever a call blocks it.
func (b *blockingCalls) superviseLoop(loop func() error) error {
	result := make(chan error)
	runLoop := func() { result <- loop() }
	go runLoop()
	for ticks := time.Tick(takeoverCheckInterval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
			startOffset := b.startOffset.Load()
			isBlocked := startOffset != 0 && time.Since(b.epoch)-time.Duration(startOffset) > maxBlockingDuration
			if isBlocked && b.startOffset.CompareAndSwap(startOffset, 0) {
				go runLoop()
			}
		}
	}
}
