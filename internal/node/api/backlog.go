package api

import (
	"math"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// The delay between retries, which lets handlers start and read, doubles between these.
const minBacklogDelay, maxBacklogDelay = time.Millisecond, 64 * time.Millisecond

// backlog charges what net/http holds for one HTTP/2 connection where no handler can count it.
// It is safe for concurrent use.
type backlog struct {
	account  *admission.Account
	resource admission.Resource
	// freeAmount is part of the connection's own memory.
	freeAmount int
	timeout    time.Duration

	mutex    sync.Mutex
	amount   int
	isClosed bool
}

// add waits until the account has room for amount more. It fails once its delays exceed the timeout,
// so a pause of the process does not count.
func (b *backlog) add(amount int) error {
	var totalDelay time.Duration
	for delay := minBacklogDelay; amount > 0 && !b.tryResize(amount); delay = min(2*delay, maxBacklogDelay) {
		if totalDelay += delay; totalDelay > b.timeout {
			return b.account.DescribeDenial(b.resource)
		}
		time.Sleep(delay)
	}
	return nil
}

// remove subtracts up to maxAmount.
func (b *backlog) remove(maxAmount int) {
	if maxAmount > 0 {
		b.tryResize(-maxAmount)
	}
}

// close releases the backlog. Later additions have no effect.
func (b *backlog) close() {
	b.mutex.Lock()
	b.isClosed = true
	b.mutex.Unlock()
	b.remove(math.MaxInt)
}

func (b *backlog) tryResize(change int) (isResized bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed && change > 0 {
		return true
	}
	amount := max(b.amount+change, 0)
	chargeChange := max(amount, b.freeAmount) - max(b.amount, b.freeAmount)
	if chargeChange > 0 && !b.account.Acquire(b.resource, chargeChange) {
		return false
	} else if chargeChange < 0 {
		b.account.Release(b.resource, -chargeChange)
	}
	b.amount = amount
	return true
}
