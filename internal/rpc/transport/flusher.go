package transport

import (
	"runtime"
	"sync"
)

// connectionsPerFlusher is the queue length that justifies another goroutine.
const connectionsPerFlusher = 128

// flushQueue serves ScheduleFlush for the whole process. One goroutine flushes the queued
// connections in order, so the busier it is, the more frames each system call carries.
// A goroutine per flush would wake a thread for almost every frame.
var flushQueue struct {
	sync.Mutex
	connections  []*Conn
	flusherCount int
}

// ScheduleFlush flushes on another goroutine, so that frames which are sent in
// the meantime share the system call.
func (c *Conn) ScheduleFlush() {
	if c.isFlushScheduled.Swap(true) {
		return
	}
	q := &flushQueue
	q.Lock()
	defer q.Unlock()
	q.connections = append(q.connections, c)
	if len(q.connections) > q.flusherCount*connectionsPerFlusher && q.flusherCount < runtime.NumCPU() {
		q.flusherCount++
		go runFlusher()
	}
}

func runFlusher() {
	q := &flushQueue
	q.Lock()
	defer q.Unlock()
	for len(q.connections) > 0 {
		next := q.connections[0]
		q.connections[0], q.connections = nil, q.connections[1:]
		q.Unlock()
		next.Flush()
		q.Lock()
	}
	q.flusherCount--
}
