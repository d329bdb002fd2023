package admission

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
)

// Demand returns the amount that a request takes when its identity holds held and may hold share.
// It returns 0 if the request must wait.
type Demand func(held, share int) (amount int)

// waitQueue has the requests that wait for one pool. Identities take turns, and the requests of
// one identity keep their order.
type waitQueue struct {
	// waiterCount lets a release skip the mutex.
	waiterCount atomic.Int64

	mutex sync.Mutex
	// turns has one *accountWaiters per key of byAccount.
	turns     list.List
	byAccount map[*Account]*accountWaiters
}

type accountWaiters struct {
	account *Account
	turn    *list.Element
	waiters list.List // of *waiter
}

type waiter struct {
	demand Demand
	// amount is set before granted is closed.
	amount  int
	granted chan struct{}
}

// WaitToAcquire takes the amount of resource that demand asks for, as soon as the identity's
// share has room for it. It returns 0 if ctx ends first.
func (a *Account) WaitToAcquire(ctx context.Context, resource Resource, demand Demand) (amount int) {
	q := &a.getPool(resource).queue
	if q.waiterCount.Load() == 0 {
		if amount = a.acquireDemand(resource, demand); amount > 0 {
			return amount
		}
	}
	w := &waiter{demand: demand, granted: make(chan struct{})}
	owner, element := q.addWaiter(a, w)
	q.grantWaiters(resource)
	select {
	case <-w.granted:
	case <-ctx.Done():
		q.mutex.Lock()
		isCanceled := w.amount == 0
		if isCanceled {
			q.removeWaiter(owner, element)
		}
		q.mutex.Unlock()
		if isCanceled {
			a.getPool(resource).denialCount.Add(1)
			q.grantWaiters(resource) // the identity's next request may be smaller
		}
	}
	return w.amount
}

func (a *Account) acquireDemand(resource Resource, demand Demand) (amount int) {
	held, share := a.GetHeld(resource), a.GetShare(resource)
	if amount = demand(held, share); held+amount > share || !a.addWithinShare(resource, amount) {
		return 0
	}
	return amount
}

func (q *waitQueue) addWaiter(account *Account, w *waiter) (*accountWaiters, *list.Element) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	owner := q.byAccount[account]
	if owner == nil {
		if q.byAccount == nil {
			q.byAccount = make(map[*Account]*accountWaiters)
		}
		owner = &accountWaiters{account: account}
		owner.turn, q.byAccount[account] = q.turns.PushBack(owner), owner
	}
	q.waiterCount.Add(1)
	return owner, owner.waiters.PushBack(w)
}

// removeWaiter requires the mutex.
func (q *waitQueue) removeWaiter(owner *accountWaiters, element *list.Element) {
	q.waiterCount.Add(-1)
	if owner.waiters.Remove(element); owner.waiters.Len() == 0 {
		q.turns.Remove(owner.turn)
		delete(q.byAccount, owner.account)
	}
}

// grantWaiters resumes the requests that fit. An identity that gets one moves to the end of the turns.
func (q *waitQueue) grantWaiters(resource Resource) {
	if q.waiterCount.Load() == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// lastSkipped ends the prefix of the turns whose requests do not fit.
	var lastSkipped *list.Element
	for turn := q.turns.Front(); turn != nil; {
		owner := turn.Value.(*accountWaiters)
		if p := owner.account.getPool(resource); p.used.Load() >= p.capacity {
			return
		}
		first := owner.waiters.Front()
		w := first.Value.(*waiter)
		if w.amount = owner.account.acquireDemand(resource, w.demand); w.amount > 0 {
			q.turns.MoveToBack(turn)
			q.removeWaiter(owner, first)
			close(w.granted)
		} else {
			lastSkipped = turn
		}
		if turn = q.turns.Front(); lastSkipped != nil {
			turn = lastSkipped.Next()
		}
	}
}
