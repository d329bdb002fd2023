package eventloop

import (
	"context"
	"sync"

	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

// event is a request from another goroutine, or a function to run.
type event struct {
	request *coordinator.Request
	run     func()
}

// inbox is the loop's queue. Unlike a channel it moves events in batches.
type inbox struct {
	wakeLoop func()

	mutex    sync.Mutex
	hasSpace sync.Cond
	events   []event
	isClosed bool
}

func (i *inbox) initialize(wakeLoop func()) { i.wakeLoop, i.hasSpace.L = wakeLoop, &i.mutex }

// add queues an event whose source is bounded by other means.
func (i *inbox) add(e event) {
	i.mutex.Lock()
	i.events = append(i.events, e)
	i.mutex.Unlock()
	i.wakeLoop()
}

// addBounded waits for space and queues an event.
func (i *inbox) addBounded(e event) {
	i.mutex.Lock()
	for len(i.events) >= maxInboxEvents && !i.isClosed {
		i.hasSpace.Wait()
	}
	i.events = append(i.events, e)
	i.mutex.Unlock()
	i.wakeLoop()
}

// take returns all events, reusing the previous batch's memory.
func (i *inbox) take(previous []event) []event {
	clear(previous)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	events := i.events
	i.events = previous[:0]
	i.hasSpace.Broadcast()
	return events
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
	i.hasSpace.Broadcast()
}

func (l *Loop) post(run func()) { l.inbox.add(event{run: run}) }

// Verify hands request to the coordinator. It blocks while the loop is behind, so never call it on the loop.
func (l *Loop) Verify(request *coordinator.Request) { l.inbox.addBounded(event{request: request}) }

// Submit runs handle on the loop. It blocks like Verify.
func (l *Loop) Submit(handle func(v *protocol.Verifier)) {
	l.inbox.addBounded(event{run: func() { handle(l.verifier) }})
}

// waitForPass returns once the loop has read its connections.
func (l *Loop) waitForPass(ctx context.Context) error {
	_, err := Call(ctx, l, func(_ *protocol.Verifier, done func(struct{}, error)) { done(struct{}{}, nil) })
	return err
}

// Call runs start on the loop, and waits until it calls done or ctx ends.
func Call[T any](ctx context.Context, l *Loop, start func(v *protocol.Verifier, done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	finished := make(chan outcome, 1)
	l.Submit(func(v *protocol.Verifier) { start(v, func(value T, err error) { finished <- outcome{value, err} }) })
	select {
	case result := <-finished:
		return result.value, result.err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}

// countHandshakePermits gives handshakes half of the threads, but both of two: after a restart,
// most votes wait for a handshake. journal/decisions/group-restart.md has the measurements.
func countHandshakePermits(threadCount int) int {
	return max(threadCount/2, min(threadCount, 2))
}
