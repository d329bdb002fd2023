package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// admitRequest returns the queued operation, or nil if the request is held.
func admitRequest(a *admission, round int, client string) *operation {
	permit, exceeded := a.acquire(storage.Key{Round: uint64(round)}, client)
	if exceeded != limitNone {
		return nil
	}
	o := &operation{permit: permit}
	a.enqueue(o)
	return o
}

func dequeueAll(a *admission) (order []*operation) {
	for a.queuedCount > 0 {
		order = append(order, a.dequeue())
	}
	return order
}

func TestSprayedKeyDelaysOtherKeysByOneTurn(t *testing.T) {
	a := newAdmission()
	for index := range 5000 {
		admitRequest(&a, 0, fmt.Sprint("client-", index%100))
	}
	if a.openCount != maxPerKey-1 {
		t.Errorf("the sprayed key has %d open requests, expected %d, which leaves room for another client", a.openCount, maxPerKey-1)
	}
	if admitRequest(&a, 0, "another") == nil {
		t.Error("a client without requests for the sprayed key is held")
	}
	if admitRequest(&a, 0, "last") != nil {
		t.Errorf("the sprayed key has %d open requests, expected at most %d", a.openCount, maxPerKey)
	}
	honest := admitRequest(&a, 1, "client-7")
	if index := slices.Index(dequeueAll(&a), honest); index < 0 || index > 2 {
		t.Errorf("another key of a spraying client has index %d in the queue, expected 0 to 2", index)
	}
}

func TestOneClientCannotFillKey(t *testing.T) {
	a := newAdmission()
	for range 5000 {
		admitRequest(&a, 0, "greedy")
	}
	if admitRequest(&a, 0, "honest") == nil {
		t.Errorf("a second client is held behind %d requests of the first", a.openCount)
	}
}

func TestGreedyClientsLeaveCapacityAndTurns(t *testing.T) {
	const greedyCount = 8
	a := newAdmission()
	for round := range 10 * maxOpenRequests {
		admitRequest(&a, 1+round, fmt.Sprint("greedy-", round%greedyCount))
	}
	honest := admitRequest(&a, 0, "honest")
	if a.openCount > maxOpenRequests {
		t.Errorf("%d requests are open, expected at most %d", a.openCount, maxOpenRequests)
	}
	if index := slices.Index(dequeueAll(&a), honest); index < 0 || index > greedyCount {
		t.Errorf("the honest request has index %d in the queue, expected 0 to %d", index, greedyCount)
	}
}

func TestClientsThatArriveInTurnLeaveCapacity(t *testing.T) {
	a, round := newAdmission(), 1
	for index := range 100 {
		for admitRequest(&a, round, fmt.Sprint("greedy-", index)) != nil {
			round++
		}
	}
	// Each greedy client replaces every request that finishes.
	for _, o := range dequeueAll(&a) {
		a.release(o.permit)
		for identity, sender := range a.clients {
			if sender == o.permit.client {
				admitRequest(&a, int(o.permit.key.Round), identity)
			}
		}
	}
	if admitRequest(&a, 0, "honest") == nil {
		t.Errorf("a client without open requests is held behind %d requests of others", a.openCount)
	}
}

func TestReleaseFreesAllState(t *testing.T) {
	a := newAdmission()
	for index := range 1000 {
		admitRequest(&a, index%7, fmt.Sprint("client-", index%5))
	}
	for _, o := range dequeueAll(&a) {
		a.release(o.permit)
	}
	if a.openCount != 0 || len(a.keys) != 0 || len(a.repeats) != 0 || len(a.turns) != 0 {
		t.Errorf("admission without requests has state %+v", a)
	}
}

func TestQuotaAllowsBurstAndThenSteadyRate(t *testing.T) {
	q, start := make(quota), time.Unix(1_800_000_000, 0)
	for _, step := range []struct {
		signer        byte
		elapsed       time.Duration
		expectedCount int
	}{{1, 0, 1000}, {2, 0, 1000}, {1, time.Second, 200}, {1, time.Hour, 1000}} {
		count := 0
		for q.consume(certificate.PublicKey{step.signer}, start.Add(step.elapsed)) {
			count++
		}
		if count != step.expectedCount {
			t.Errorf("signer %d may create %d keys after %v, expected %d", step.signer, count, step.elapsed, step.expectedCount)
		}
	}
}
