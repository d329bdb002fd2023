package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// See journal/decisions/tail-latency.md.
const maxSharedPollers = 4

var (
	// Half of the threads read at most, which leaves the others to the senders. More than maxSharedPollers only add wake-ups.
	sharedPollers = make([]sharedPoller, min(max(runtime.GOMAXPROCS(0)/2, 1), maxSharedPollers))
	groupCount    atomic.Uint64
)

func chooseReader() reader { return &sharedPollers[groupCount.Add(1)%uint64(len(sharedPollers))] }

// sharedPoller runs a Poller while it has connections.
type sharedPoller struct {
	mutex  sync.Mutex
	poller *Poller
}

func (s *sharedPoller) adoptConn(c *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.poller == nil {
		poller, err := NewPoller(nil)
		if err != nil {
			go c.finish(err)
			return
		}
		s.poller = poller
		go s.runPoller(poller)
	}
	s.poller.adoptConn(c)
}

func (s *sharedPoller) runPoller(poller *Poller) {
	defer poller.Close()
	for {
		poller.Poll(time.Time{})
		if len(poller.sockets)+len(poller.failed) == 0 && s.retirePoller() {
			return
		}
	}
}

// retirePoller detaches the poller, unless a new connection is waiting for it.
func (s *sharedPoller) retirePoller() (isRetired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.poller.hasArrivals() {
		s.poller = nil
	}
	return s.poller == nil
}
