package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// limit names the bound that a request exceeded.
type limit uint8

const (
	limitNone limit = iota
	limitKey
	limitClient
)

// requestQueue admits requests under the policy, and orders their signature checks.
//
// Each client has a queue, and the queues are served in round robin. A request for a key
// that already has an open request is a repeat, and goes to one queue that all clients
// share. A flood of requests for one key therefore gets the share of a single client,
// however many clients send it, and does not delay the other keys of those clients.
type requestQueue struct {
	policy                 *admission.Policy
	capacity               capacity
	openCount, queuedCount int
	clients                map[string]*client
	keys                   map[storage.Key]int
	repeats                map[keyAndClient]int
	// surpluses has, by key, the repeats beyond the first of each client.
	surpluses   map[storage.Key]int
	repeatQueue queue
	// schedule[nextIndex:] has the queues that are not empty, in the order of their service.
	schedule  []*queue
	nextIndex int
	// earliestDeadline is at most the deadline of every queued operation.
	earliestDeadline time.Time
}

type client struct {
	account *admission.Account
	queue   queue
}

type keyAndClient struct {
	key    storage.Key
	client *client
}

// permit is an open request's share of the bounds.
type permit struct {
	keyAndClient
	isRepeat bool
	// isKeyReleased means that the request no longer counts toward the bounds of its key.
	isKeyReleased bool
}

// queue is a FIFO list linked through operation.next.
type queue struct{ head, tail *operation }

func newRequestQueue(policy *admission.Policy) requestQueue {
	return requestQueue{
		policy: policy, capacity: capacity{softLimit: maxSoftLimit},
		clients: make(map[string]*client), keys: make(map[storage.Key]int), repeats: make(map[keyAndClient]int),
		surpluses: make(map[storage.Key]int),
	}
}

// getOrAddClient returns the state of identity. Entries are never removed: their number
// is bounded by the identities that the CA has issued.
func (r *requestQueue) getOrAddClient(identity string) *client {
	sender := r.clients[identity]
	if sender == nil {
		sender = &client{account: r.policy.GetAccount(identity)}
		r.clients[identity] = sender
	}
	return sender
}

// acquire returns a permit for one request of sender for key, or the limit that it exceeds.
func (r *requestQueue) acquire(key storage.Key, sender *client, rank priority) (p permit, exceeded limit) {
	account := sender.account
	// The hard limit for this request lies between half of the node's and all of it, by
	// priority. Owners near their limits thus hold the same requests. One client alone
	// never reaches that range, because its fair share is half.
	hardLimit := admission.MaxCertificates
	if lowered := interpolate(hardLimit/2, hardLimit, rank); r.openCount > lowered {
		hardLimit = lowered
	}
	if account.GetHeld(admission.Certificates) >= account.GetCertificateShare(hardLimit) {
		return p, limitClient
	}
	keyCount := r.keys[key]
	p = permit{keyAndClient: keyAndClient{key, sender}, isRepeat: keyCount > 0}
	// The policy's fair-share rule also divides maxPerKey among the clients of a key.
	if p.isRepeat && r.repeats[p.keyAndClient] >= min(maxPerKeyAndClient, maxPerKey-keyCount) {
		return p, limitKey
	}
	if !account.Acquire(admission.Certificates, 1) {
		return p, limitClient
	}
	if p.isRepeat {
		if r.repeats[p.keyAndClient]++; r.repeats[p.keyAndClient] > 1 {
			r.surpluses[key]++
		}
	}
	r.keys[key] = keyCount + 1
	r.openCount++
	return p, limitNone
}

// isCongested reports whether the permit's client has more open requests than its window.
func (p permit) isCongested() bool {
	return p.client.account.GetHeld(admission.Certificates) > p.client.account.GetWindow()
}

// adjustLimits applies the latency since its last call.
func (r *requestQueue) adjustLimits(now time.Time) {
	r.capacity.adjustLimits(now, r.openCount)
	r.policy.SetCongestionLimit(r.capacity.softLimit)
}

// countWaitingQueues returns the number of queues that are not empty.
func (r *requestQueue) countWaitingQueues() int { return len(r.schedule) - r.nextIndex }

func (r *requestQueue) release(p permit) {
	r.openCount--
	p.client.account.Release(admission.Certificates, 1)
	r.releaseKey(&p)
}

// releaseKey ends the part of p that counts toward the bounds of its key.
func (r *requestQueue) releaseKey(p *permit) {
	if p.isKeyReleased {
		return
	}
	p.isKeyReleased = true
	decrementCount(r.keys, p.key)
	if p.isRepeat {
		if r.repeats[p.keyAndClient] > 1 {
			decrementCount(r.surpluses, p.key)
		}
		decrementCount(r.repeats, p.keyAndClient)
	}
}

func decrementCount[K comparable](counts map[K]int, key K) {
	if count := counts[key]; count > 1 {
		counts[key] = count - 1
	} else {
		delete(counts, key)
	}
}

func (r *requestQueue) enqueue(o *operation) {
	q := &o.permit.client.queue
	if o.permit.isRepeat {
		q = &r.repeatQueue
	}
	if q.head == nil {
		q.head = o
		r.schedule = append(r.schedule, q)
	} else {
		q.tail.next = o
	}
	q.tail = o
	if r.queuedCount == 0 || o.deadline.Before(r.earliestDeadline) {
		r.earliestDeadline = o.deadline
	}
	r.queuedCount++
}

// dequeue returns the next operation. queuedCount must be positive.
func (r *requestQueue) dequeue() *operation {
	q := r.schedule[r.nextIndex]
	o := q.head
	q.head, o.next = o.next, nil
	if q.head != nil {
		r.schedule = append(r.schedule, q)
	} else {
		q.tail = nil
	}
	r.nextIndex++
	if 2*r.nextIndex >= len(r.schedule) {
		r.schedule, r.nextIndex = append(r.schedule[:0], r.schedule[r.nextIndex:]...), 0
	}
	r.queuedCount--
	return o
}
