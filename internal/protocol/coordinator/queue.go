package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Bounds on the open requests for one key. Beyond one, the answer is an immediate hold.
const (
	maxPerKey          = 128
	maxPerKeyAndClient = 32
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
// Each client has a queue, and the queues take turns. A request for a key that
// already has an open request goes to one shared queue instead, so a sprayed
// key gets a single turn however many clients spray it, and does not delay the
// other keys of those clients.
type requestQueue struct {
	policy                 *admission.Policy
	capacity               capacity
	openCount, queuedCount int
	clients                map[string]*client
	keys                   map[storage.Key]int
	repeats                map[keyAndClient]int
	repeatQueue            queue
	// turns is the ring of queues that are not empty; turn indexes the next one.
	turns []*queue
	turn  int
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
}

// queue is a FIFO list linked through operation.next.
type queue struct{ head, tail *operation }

func newRequestQueue(policy *admission.Policy) requestQueue {
	return requestQueue{
		policy: policy, capacity: capacity{softLimit: maxSoftLimit, hardLimit: admission.MaxCertificates},
		clients: make(map[string]*client), keys: make(map[storage.Key]int), repeats: make(map[keyAndClient]int),
	}
}

// getClient never removes an entry: there is one per identity that the CA issued.
func (r *requestQueue) getClient(identity string) *client {
	sender := r.clients[identity]
	if sender == nil {
		sender = &client{account: r.policy.GetAccount(identity)}
		r.clients[identity] = sender
	}
	return sender
}

func (r *requestQueue) acquire(key storage.Key, sender *client, rank priority) (p permit, exceeded limit) {
	account := sender.account
	// In the upper half of the hard limit, which takes several clients, low priorities meet it first.
	hardLimit := r.capacity.hardLimit
	if lowered := interpolate(hardLimit/2, hardLimit, rank); r.openCount > lowered {
		hardLimit = lowered
	}
	if account.GetHeld(admission.Certificates) >= account.GetCertificateShare(hardLimit) {
		return p, limitClient
	}
	keyCount := r.keys[key]
	p = permit{keyAndClient{key, sender}, keyCount > 0}
	// The policy's fair-share rule also divides maxPerKey among the clients of a key.
	if p.isRepeat && r.repeats[p.keyAndClient] >= min(maxPerKeyAndClient, maxPerKey-keyCount) {
		return p, limitKey
	}
	if !account.Acquire(admission.Certificates, 1) {
		return p, limitClient
	}
	if p.isRepeat {
		r.repeats[p.keyAndClient]++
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

// countTurns returns the number of queues that are not empty.
func (r *requestQueue) countTurns() int { return len(r.turns) - r.turn }

func (r *requestQueue) release(p permit) {
	r.openCount--
	p.client.account.Release(admission.Certificates, 1)
	decrementCount(r.keys, p.key)
	if p.isRepeat {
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
		r.turns = append(r.turns, q)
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
	q := r.turns[r.turn]
	o := q.head
	q.head, o.next = o.next, nil
	if q.head != nil {
		r.turns = append(r.turns, q)
	} else {
		q.tail = nil
	}
	r.turn++
	if 2*r.turn >= len(r.turns) {
		r.turns, r.turn = append(r.turns[:0], r.turns[r.turn:]...), 0
	}
	r.queuedCount--
	return o
}
