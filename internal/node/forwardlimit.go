package node

import "sync"

const maxForwardedRequests = 8192

// forwardLimit bounds the requests that a node is forwarding, which no
// coordinator has admitted yet. A client may hold no more than remain free.
type forwardLimit struct {
	mutex     sync.Mutex
	openCount int
	byClient  map[string]int
}

func (l *forwardLimit) acquire(client string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byClient[client] >= maxForwardedRequests-l.openCount {
		return false
	}
	if l.byClient == nil {
		l.byClient = make(map[string]int)
	}
	l.byClient[client]++
	l.openCount++
	return true
}

func (l *forwardLimit) release(client string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.byClient[client]--
	l.openCount--
}
