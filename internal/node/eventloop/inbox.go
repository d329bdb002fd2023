package eventloop

import (
	"sync"

	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

// maxInboxEvents is the backlog at which other goroutines wait for the loop.
const maxInboxEvents = 2048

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
