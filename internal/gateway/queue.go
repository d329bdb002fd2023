package gateway

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
)

// minBurstLength is the length of a queue from which a wait is attributed to the caller, not to the group.
const minBurstLength = 1024

// destination is the group of a certificate. It is zero while the epoch's placement is unknown.
type destination struct {
	group   topology.GroupID
	isKnown bool
}

// submissionQueue passes the certificates of one connection to the Go client, each after the previous
// one for its group has left the client's backlog. A burst thus waits behind its own requests only,
// the connections share a busy group in round robin, and no group waits for another.
type submissionQueue struct {
	mutex  sync.Mutex
	groups map[destination]*groupQueue
}

type groupQueue struct {
	destination
	// isBusy is set from the start of a submission until it has left the client's backlog.
	isBusy        bool
	waiting       list.List
	lastVerdictAt time.Time
	// lastDecidedArrival is the arrival of the submission that got the last verdict.
	lastDecidedArrival time.Time
}

type submission struct {
	call    *collector.Call
	arrival time.Time
	start   func(*collector.Call)

	isBurst          bool
	stopCancellation func() bool
}

func newSubmissionQueue() *submissionQueue {
	return &submissionQueue{groups: make(map[destination]*groupQueue)}
}

// addSubmission does not block, because a stream's next request may be for another group.
// The call gets a hold if ctx ends before it starts.
func (q *submissionQueue) addSubmission(ctx context.Context, target destination, added *submission) {
	q.mutex.Lock()
	group := q.groups[target]
	if group == nil {
		group = &groupQueue{destination: target}
		q.groups[target] = group
	}
	if !group.isBusy {
		group.isBusy = true
		q.mutex.Unlock()
		q.startSubmission(group, added)
		return
	}
	defer q.mutex.Unlock()
	added.isBurst = group.waiting.Len() >= minBurstLength
	element := group.waiting.PushBack(added)
	added.stopCancellation = context.AfterFunc(ctx, func() {
		q.mutex.Lock()
		group.waiting.Remove(element)
		q.mutex.Unlock()
		added.reportOverload()
	})
}

func (s *submission) reportOverload() {
	s.call.Done(new(certificate.NewHold(certificate.ReasonOverloaded)), nil)
}

func (q *submissionQueue) startSubmission(group *groupQueue, head *submission) {
	deadline, isShed := q.chooseDeadline(group, head)
	if isShed {
		head.reportOverload()
		q.releaseHead(group)
		return
	}
	done := head.call.Done
	head.call.Deadline, head.call.Dequeued = deadline, func() { q.releaseHead(group) }
	head.call.Done = func(result *certificate.Result, err error) {
		if err == nil && result.Verdict != certificate.VerdictHold {
			q.mutex.Lock()
			group.lastVerdictAt, group.lastDecidedArrival = time.Now(), head.arrival
			q.mutex.Unlock()
		}
		done(result, err)
	}
	head.start(head.call)
}

// chooseDeadline counts the wait only since the group's last verdict, so that a burst gets verdicts
// however long it is, and an outage gives holds in the usual time. A group that lags behind another
// gets no such extension, or its requests would come to occupy all of the connection's streams.
// Of those, one with under half of its time left is shed, so that the others can finish.
func (q *submissionQueue) chooseDeadline(group *groupQueue, head *submission) (deadline time.Time, isShed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !group.lastVerdictAt.After(head.arrival) {
		return head.arrival.Add(verifyTimeout), false
	}
	if group.isKnown && !head.isBurst {
		for _, other := range q.groups {
			if other != group && other.isKnown && other.lastDecidedArrival.After(head.arrival) {
				return head.arrival.Add(verifyTimeout), time.Since(head.arrival) > verifyTimeout/2
			}
		}
	}
	return group.lastVerdictAt.Add(verifyTimeout), false
}

// releaseHead starts the next submission on another goroutine, because the router's lock may be held.
func (q *submissionQueue) releaseHead(group *groupQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for group.waiting.Len() > 0 {
		if next := group.waiting.Remove(group.waiting.Front()).(*submission); next.stopCancellation() {
			go q.startSubmission(group, next)
			return
		}
	}
	group.isBusy = false
}
