package eventloop

import (
	"runtime"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// maxBusyDuration is how long the loop may work without a wait before it counts as behind.
const maxBusyDuration = time.Millisecond

type offload struct{ work, done func() }

// workers holds the work that the verifier has offloaded.
type workers struct {
	// copySlots keeps copies off half of the threads. Go polls the network only
	// every 10 ms while all of them are busy.
	copySlots         chan struct{}
	hasSeveralThreads bool

	// The loop owns these. runningCount is the CPU work on other goroutines.
	pending      []offload
	runningCount int
}

func newWorkers() workers {
	threadCount := runtime.GOMAXPROCS(0)
	return workers{copySlots: make(chan struct{}, max(threadCount/2, 2)), hasSeveralThreads: threadCount > 1}
}

func (e environment) Offload(kind host.WorkKind, work, done func()) {
	switch l, item := e.loop, (offload{work, done}); kind {
	case host.WorkCPU:
		l.workers.pending = append(l.workers.pending, item)
	case host.WorkDisk, host.WorkProofs:
		go l.runOffload(item)
	case host.WorkCopy:
		go func() {
			l.workers.copySlots <- struct{}{}
			l.runOffload(item)
			<-l.workers.copySlots
		}()
	}
}

func (l *Loop) runOffload(item offload) {
	item.work()
	l.post(item.done)
}

// isBehind reports whether another thread would save the loop more than waking it costs.
func (l *Loop) isBehind() bool {
	return l.workers.hasSeveralThreads && (l.workers.runningCount > 0 || l.poller.GetBusyDuration() > maxBusyDuration)
}

// runCPUWork runs the pending computations on the loop, or starts workers for them if the loop is behind.
func (l *Loop) runCPUWork() (hasRun bool) {
	w := &l.workers
	for index := 0; index < len(w.pending); index++ { // done may add more
		if item := w.pending[index]; l.isBehind() {
			l.startWorker(item)
		} else {
			item.work()
			item.done()
			hasRun = true
		}
	}
	clear(w.pending)
	w.pending = w.pending[:0]
	return hasRun
}

func (l *Loop) startWorker(item offload) {
	l.workers.runningCount++
	go l.runOffload(offload{item.work, func() {
		l.workers.runningCount--
		item.done()
	}})
}

// deferCPUWork leaves the pending computations to another pass, which first reads the connections.
func (l *Loop) deferCPUWork() {
	if len(l.workers.pending) > 0 {
		l.poller.Wake()
	}
}
