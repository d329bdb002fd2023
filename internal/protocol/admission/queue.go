package admission

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// Request describes a certificate to a Queue.
type Request struct {
	Client string
	Key    Key
	// AttemptID is equal at all owners that are asked for one vote, and differs between attempts.
	AttemptID uint64
	// IsVote is false for a request for a verdict. The others are those of clientwire.VoteRequest.
	IsVote, IsOptional, IsBacklogged, IsRetry bool
	// IsPrechecked means that the owner will probably skip the signature checks.
	IsPrechecked bool
}

// Key identifies a decision key within one verifier.
type Key struct {
	Epoch uint32
	Round uint64
}

// Decision is what a Queue does with a request.
type Decision uint8

// The decisions.
const (
	Serve Decision = iota
	// Decline leaves an optional request to the other owners.
	Decline
	// HoldIdentity is a hold that the identity's other requests would get too.
	HoldIdentity
	// HoldRepeat is a hold because the key has too many open requests.
	HoldRepeat
	// HoldSpray is a hold that the identity's further requests for the key would get too.
	HoldSpray
	// HoldForgery is a hold that further forgeries would get too.
	HoldForgery
)

// Entry is the state of one request in a Queue. Its owner provides the memory.
type Entry[T any] struct {
	Value T
	// Load is for the answer. The owner may add a wait for disk reads.
	Load clientwire.Load

	key    Key
	sender *sender[T]
	// priority is uniform from 0 to 1. The lowest are held first, so all owners hold the same requests.
	// If each of six owners held half at random, only a third would get four votes.
	priority float32
	// isRepeat means that the key had an open request or was sprayed.
	isRepeat, isVote, isKeyReleased bool
	queuedAt                        time.Time
	next                            *Entry[T]
}

// GetAccount returns the account of the request's identity.
func (e *Entry[T]) GetAccount() *Account { return e.sender.account }

func interpolate[N int | time.Duration](low, high N, priority float32) N {
	return low + N(float32(high-low)*priority)
}

// sender is the state of one identity. It is never removed: the CA bounds the number of identities.
type sender[T any] struct {
	account *Account
	waiting entryList[T]
	usage   usage
}

type keyAndSender[T any] struct {
	key    Key
	sender *sender[T]
}

// Queue admits certificates, and orders their signature checks. It belongs to the event loop.
//
// Each identity has a list of waiting requests. The lists of light identities are served first, and each
// class in round robin. Repeats share one further list, so a flood of requests for one key gets the share
// of one heavy identity, however many send it, and does not delay their other keys.
type Queue[T any] struct {
	policy  *Policy
	senders map[string]*sender[T]
	shares  fairShares
	sprays  SprayFilter[Key]
	// forgeries is the budget that the forgeries of all identities share.
	forgeries *rate.Limiter
	// keyCounts has the open requests, and repeatCounts the open repeats.
	keyCounts    map[Key]int
	repeatCounts map[keyAndSender[T]]int

	light, heavy      schedule[T]
	repeats           entryList[T]
	length, openCount int
	// busySince is when the workers fell behind, or zero.
	busySince time.Time
	// lastQueueTime is that of the last request that was no repeat.
	lastQueueTime time.Duration
}

// NewQueue returns an empty queue whose requests count toward policy.
func NewQueue[T any](policy *Policy) *Queue[T] {
	return &Queue[T]{
		policy: policy, shares: fairShares{open: &policy.pools[Certificates]}, forgeries: rate.NewLimiter(forgeryRate, forgeryBurst),
		senders: make(map[string]*sender[T]), keyCounts: make(map[Key]int), repeatCounts: make(map[keyAndSender[T]]int),
	}
}

func (q *Queue[T]) getOrAddSender(client string) *sender[T] {
	s := q.senders[client]
	if s == nil {
		s = &sender[T]{account: q.policy.GetAccount(client)}
		q.senders[client] = s
	}
	return s
}

// GetLength returns the number of requests that wait for Pop.
func (q *Queue[T]) GetLength() int { return q.length }

// GetOpenCount returns the number of admitted requests that are not released.
func (q *Queue[T]) GetOpenCount() int { return q.openCount }

// CountLists returns the number of lists with a waiting request.
func (q *Queue[T]) CountLists() int { return q.light.getLength() + q.heavy.getLength() }

// SetBusy reports whether requests wait because no worker is free. Only such a wait counts as load.
func (q *Queue[T]) SetBusy(now time.Time, isBusy bool) {
	if !isBusy {
		q.busySince, q.lastQueueTime = time.Time{}, 0
	} else if q.busySince.IsZero() {
		q.busySince = now
	}
}

// getQueueTime returns for how long e, which may be nil, has waited for a worker.
func (q *Queue[T]) getQueueTime(now time.Time, e *Entry[T]) time.Duration {
	if e == nil || q.busySince.IsZero() {
		return 0
	}
	return min(now.Sub(e.queuedAt), now.Sub(q.busySince))
}

// Admit fills the new entry e. After Serve, the caller must Push and finally Release it.
func (q *Queue[T]) Admit(now time.Time, e *Entry[T], request *Request) Decision {
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing spreads consecutive numbers evenly.
	s, isSprayed := q.getOrAddSender(request.Client), q.sprays.IsSprayed(now, request.Key)
	e.key, e.sender, e.priority = request.Key, s, float32((request.Key.Round*goldenRatio+request.AttemptID)*goldenRatio>>40)/(1<<24)
	e.isRepeat, s.usage.isBacklogged = isSprayed || q.keyCounts[e.key] > 0, request.IsBacklogged
	e.isVote, e.Load = request.IsVote, clientwire.Load{IsHeavy: !q.shares.isLight(&s.usage)}
	switch {
	case isSprayed && !q.sprays.TakeTurn(now, e.key, Attempt{request.Client, request.AttemptID, request.IsRetry}):
		return q.reject(now, e, HoldSpray)
	case request.IsOptional && q.shouldDecline(now, e.Load.IsHeavy, request.IsPrechecked):
		return q.reject(now, e, Decline)
	case e.isRepeat && !q.hasRoomForRepeat(e):
		return q.reject(now, e, HoldRepeat)
	case q.GetOpenCount() >= e.getOpenLimit() || !s.account.Acquire(Certificates, 1):
		return q.reject(now, e, HoldIdentity)
	}
	q.openCount++
	q.keyCounts[e.key]++
	if e.isRepeat {
		q.repeatCounts[keyAndSender[T]{e.key, s}]++
	} else {
		q.shares.recordAdmission(now, &s.usage)
	}
	return Serve
}

// shouldDecline reports whether a new optional request would wait too long. It does not wait for the other class, if that is heavy.
func (q *Queue[T]) shouldDecline(now time.Time, isHeavy, isPrechecked bool) bool {
	switch {
	case isPrechecked && !q.shares.hasManyIdentities():
		return q.getClassQueueTime(now, isHeavy) >= maxPrecheckedOptionalQueueTime
	case isHeavy:
		return !q.busySince.IsZero() && now.Sub(q.busySince) >= maxOptionalQueueTime
	}
	return q.getClassQueueTime(now, false) >= maxOptionalQueueTime
}

// getClassQueueTime estimates the wait of a new request.
func (q *Queue[T]) getClassQueueTime(now time.Time, isHeavy bool) time.Duration {
	queueTime := q.getQueueTime(now, q.light.peekEntry())
	if isHeavy {
		return max(queueTime, q.lastQueueTime)
	}
	return queueTime
}

// hasRoomForRepeat leaves half of a key's requests to identities that have no other.
func (q *Queue[T]) hasRoomForRepeat(e *Entry[T]) bool {
	ownCount := q.repeatCounts[keyAndSender[T]{e.key, e.sender}]
	if ownCount == 0 {
		return q.keyCounts[e.key] < maxPerKey
	}
	return ownCount < maxPerKeyAndIdentity && q.keyCounts[e.key] < maxPerKey/2
}

// getOpenLimit returns the number of open requests from which e is held.
func (e *Entry[T]) getOpenLimit() int {
	if !e.Load.IsHeavy {
		return interpolate(minLightOpenLimit, MaxCertificates, e.priority)
	}
	return interpolate(MinHeavyOpenLimit, minLightOpenLimit, e.priority)
}

// reject charges the answer to e, and sets its load to that of its class. A hold for a key costs
// only the reply, so that a flooded key does not slow the identity's other keys.
func (q *Queue[T]) reject(now time.Time, e *Entry[T], decision Decision) Decision {
	if decision == HoldIdentity {
		q.shares.recordCongestion(now)
		e.Load.IsHeavy, e.Load.QueueTime = true, max(e.Load.QueueTime, minHeldQueueTime)
		e.sender.account.ChargeAlways(now, CostShed)
	} else {
		e.Load.QueueTime = q.getClassQueueTime(now, e.Load.IsHeavy)
		e.sender.account.Charge(now, CostReply)
	}
	e.Load.FairGap = q.shares.getFairGap(now)
	return decision
}

// Push makes an admitted request wait for Pop.
func (q *Queue[T]) Push(now time.Time, e *Entry[T]) {
	list := &e.sender.waiting
	if e.isRepeat {
		list = &q.repeats
	}
	e.queuedAt = now
	q.length++
	if list.push(e); list.head == e {
		q.scheduleList(list)
	}
}

func (q *Queue[T]) scheduleList(list *entryList[T]) {
	if list != &q.repeats && q.shares.isLight(&list.head.sender.usage) {
		q.light.push(list)
	} else {
		q.heavy.push(list)
	}
}

// Pop returns the next request, and Serve or a hold. GetLength must be positive.
func (q *Queue[T]) Pop(now time.Time) (*Entry[T], Decision) {
	for q.light.getLength() > 0 && !q.shares.isLight(&q.light.peekEntry().sender.usage) {
		q.heavy.push(q.light.endTurn())
	}
	// One list delays nobody else, and a short queue may only have waited for a stall.
	mayHold, source := q.length > MaxUnheldLength && q.CountLists() > 1, &q.light
	if first := q.heavy.peekEntry(); first != nil && (q.light.getLength() == 0 || first.isExpired(now, true)) {
		source = &q.heavy
	}
	e, unscheduled := source.popEntry()
	if unscheduled != nil {
		q.scheduleList(unscheduled)
	}
	q.length--
	e.Load.IsHeavy, e.Load.QueueTime = !q.shares.isLight(&e.sender.usage), q.getQueueTime(now, e)
	if e.isRepeat { // Its own wait says nothing about the identity's other keys.
		e.Load.QueueTime = min(e.Load.QueueTime, q.lastQueueTime)
	} else if q.lastQueueTime = e.Load.QueueTime; q.lastQueueTime >= maxOptionalQueueTime {
		q.shares.recordCongestion(now)
	}
	switch isHeld := mayHold && e.isExpired(now, e.Load.IsHeavy || e.isRepeat); {
	case isHeld && e.isRepeat:
		return e, q.reject(now, e, HoldRepeat)
	case isHeld:
		return e, q.reject(now, e, HoldIdentity)
	case !e.isRepeat:
		q.shares.recordService(now, e.Load)
	}
	e.Load.FairGap = q.shares.getFairGap(now)
	return e, Serve
}

func (e *Entry[T]) isExpired(now time.Time, isHeavy bool) bool {
	maxWait := interpolate(minHeldQueueTime, maxHeldQueueTime, e.priority)
	if e.isVote || !isHeavy {
		maxWait *= longWaitFactor
	}
	return now.Sub(e.queuedAt) >= maxWait
}

// RecordReason notes the reason for which e is answered, or waits.
func (q *Queue[T]) RecordReason(now time.Time, e *Entry[T], reason certificate.Reason) {
	switch reason {
	case certificate.ReasonBelowThreshold, certificate.ReasonQuorumLost, certificate.ReasonEvidencePending, certificate.ReasonSealed:
		if e.isRepeat {
			q.sprays.recordRefusal(now, e.key)
		}
	}
}

// Release ends an admitted request that is not waiting for Pop.
func (q *Queue[T]) Release(e *Entry[T]) {
	q.openCount--
	e.sender.account.Release(Certificates, 1)
	if !e.isRepeat {
		e.sender.usage.openCount--
	}
	q.ReleaseKey(e)
}

// ReleaseKey stops counting e toward the limits of its key.
func (q *Queue[T]) ReleaseKey(e *Entry[T]) {
	if e.isKeyReleased {
		return
	}
	e.isKeyReleased = true
	decrementCount(q.keyCounts, e.key)
	if e.isRepeat {
		decrementCount(q.repeatCounts, keyAndSender[T]{e.key, e.sender})
	}
}

func decrementCount[K comparable](counts map[K]int, key K) {
	if count := counts[key]; count > 1 {
		counts[key] = count - 1
	} else {
		delete(counts, key)
	}
}
