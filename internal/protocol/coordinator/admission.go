package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Bounds on open requests. Beyond one, the answer is an immediate hold.
const (
	maxOpenRequests    = 4096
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

// admission bounds the open requests and orders their signature checks.
//
// Each client has a queue, and the queues take turns. A request for a key that
// already has an open request goes to one shared queue instead, so a sprayed
// key gets a single turn however many clients spray it, and does not delay the
// other keys of those clients.
type admission struct {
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
	openCount int
	queue     queue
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

func newAdmission() admission {
	return admission{
		capacity: capacity{softLimit: maxSoftLimit, hardLimit: maxOpenRequests},
		clients:  make(map[string]*client), keys: make(map[storage.Key]int), repeats: make(map[keyAndClient]int),
	}
}

func (a *admission) acquire(key storage.Key, identity string) (p permit, exceeded limit) {
	// Entries are never removed: there is one per identity that the CA issued.
	sender := a.clients[identity]
	if sender == nil {
		sender = new(client)
		a.clients[identity] = sender
	}
	// A client may hold no more than remains free, so n greedy clients settle
	// at 1/(n+1) of the capacity each and always leave room for another.
	if sender.openCount >= a.capacity.hardLimit-a.openCount {
		return p, limitClient
	}
	keyCount := a.keys[key]
	p = permit{keyAndClient{key, sender}, keyCount > 0}
	if p.isRepeat {
		// The same rule divides maxPerKey among the clients of a key.
		if a.repeats[p.keyAndClient] >= min(maxPerKeyAndClient, maxPerKey-keyCount) {
			return p, limitKey
		}
		a.repeats[p.keyAndClient]++
	}
	a.keys[key] = keyCount + 1
	a.openCount++
	sender.openCount++
	return p, limitNone
}

// isCongested applies the rule of acquire to the soft limit.
func (a *admission) isCongested(p permit) bool {
	return p.client.openCount > a.capacity.softLimit-a.openCount
}

func (a *admission) release(p permit) {
	a.openCount--
	p.client.openCount--
	decrementCount(a.keys, p.key)
	if p.isRepeat {
		decrementCount(a.repeats, p.keyAndClient)
	}
}

func decrementCount[K comparable](counts map[K]int, key K) {
	if count := counts[key]; count > 1 {
		counts[key] = count - 1
	} else {
		delete(counts, key)
	}
}

func (a *admission) enqueue(o *operation) {
	q := &o.permit.client.queue
	if o.permit.isRepeat {
		q = &a.repeatQueue
	}
	if q.head == nil {
		q.head = o
		a.turns = append(a.turns, q)
	} else {
		q.tail.next = o
	}
	q.tail = o
	if a.queuedCount == 0 || o.deadline.Before(a.earliestDeadline) {
		a.earliestDeadline = o.deadline
	}
	a.queuedCount++
}

// dequeue returns the next operation. queuedCount must be positive.
func (a *admission) dequeue() *operation {
	q := a.turns[a.turn]
	o := q.head
	if q.head, o.next = o.next, nil; q.head != nil {
		a.turns = append(a.turns, q)
	} else {
		q.tail = nil
	}
	if a.turn++; 2*a.turn >= len(a.turns) {
		a.turns, a.turn = append(a.turns[:0], a.turns[a.turn:]...), 0
	}
	a.queuedCount--
	return o
}

// A signer may create 200 sub-threshold records a second, in bursts of 1,000.
const (
	quotaInterval = 5 * time.Millisecond
	quotaBurst    = 1000 * quotaInterval
)

// quota stops one signer from filling the disks with keys that never reach a
// quorum. It maps a signer to the time at which its allowance is full again.
type quota map[certificate.PublicKey]time.Time

func (q quota) consume(signer certificate.PublicKey, now time.Time) bool {
	used := max(q[signer].Sub(now), 0)
	if used < quotaBurst {
		q[signer] = now.Add(used + quotaInterval)
	}
	return used < quotaBurst
}
