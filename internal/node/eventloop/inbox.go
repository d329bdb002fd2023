package eventloop

import (
	"sync"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// maxInboxEvents is the backlog at which connections stop being read.
const maxInboxEvents = 2048

// event is a peer's messages, a client's request, or a function to run.
type event struct {
	from host.Peer
	// keyGeneration is that of the TLS key of from.
	keyGeneration topology.KeyGeneration
	messages      *wire.Queue
	request       *coordinator.Request
	run           func()
}

// inbox is the loop's queue. Unlike a channel it moves events in batches.
type inbox struct {
	mutex             sync.Mutex
	hasWork, hasSpace sync.Cond
	events            []event
	isWoken, isClosed bool
}

func (i *inbox) initialize() { i.hasWork.L, i.hasSpace.L = &i.mutex, &i.mutex }

// add queues an event whose source is bounded by other means.
func (i *inbox) add(e event) {
	i.mutex.Lock()
	i.events = append(i.events, e)
	i.mutex.Unlock()
	i.hasWork.Signal()
}

// addBounded waits for space and queues count events.
func (i *inbox) addBounded(count int, get func(index int) event) {
	i.mutex.Lock()
	for len(i.events) >= maxInboxEvents && !i.isClosed {
		i.hasSpace.Wait()
	}
	for index := range count {
		i.events = append(i.events, get(index))
	}
	i.mutex.Unlock()
	i.hasWork.Signal()
}

// wake makes take return even without an event.
func (i *inbox) wake() {
	i.mutex.Lock()
	i.isWoken = true
	i.mutex.Unlock()
	i.hasWork.Signal()
}

// take waits for events and returns them all, reusing the previous batch's memory.
func (i *inbox) take(previous []event) []event {
	clear(previous)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for len(i.events) == 0 && !i.isWoken {
		i.hasWork.Wait()
	}
	events := i.events
	i.events, i.isWoken = previous[:0], false
	i.hasSpace.Broadcast()
	return events
}

func (i *inbox) isEmpty() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.events) == 0
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
	i.hasSpace.Broadcast()
}
