package api

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// waitQueue grants something to one identity's requests in the order of their arrival.
type waitQueue struct {
	mutex   sync.Mutex
	waiters list.List
}

type waiter struct {
	tryAcquire func() bool
	granted    chan struct{}
}

// acquire waits until tryAcquire succeeds, timeout passes or ctx ends. tryAcquire runs
// under the queue's mutex: at once if nobody waits, and then after each release.
func (q *waitQueue) acquire(ctx context.Context, timeout time.Duration, tryAcquire func() bool) (isAcquired bool) {
	q.mutex.Lock()
	q.grantWaiters() // another identity may have freed a share
	if q.waiters.Len() == 0 && tryAcquire() {
		q.mutex.Unlock()
		return true
	}
	granted := make(chan struct{})
	element := q.waiters.PushBack(waiter{tryAcquire, granted})
	q.mutex.Unlock()

	select {
	case <-granted:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-granted:
		return true
	default:
		q.waiters.Remove(element)
		return false
	}
}

// release runs undo under the queue's mutex, and resumes the requests that then fit.
func (q *waitQueue) release(undo func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	undo()
	q.grantWaiters()
}

func (q *waitQueue) grantWaiters() {
	for first := q.waiters.Front(); first != nil && first.Value.(waiter).tryAcquire(); first = q.waiters.Front() {
		close(q.waiters.Remove(first).(waiter).granted)
	}
}
