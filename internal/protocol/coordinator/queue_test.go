package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func newTestQueue() requestQueue { return newRequestQueue(admission.NewPolicy(admission.Config{})) }

// admitRequest returns the queued operation, or nil if the request is held.
func admitRequest(a *requestQueue, round int, client string) *operation {
	permit, exceeded := a.acquire(storage.Key{Round: uint64(round)}, a.getOrAddClient(client), 1)
	if exceeded != limitNone {
		return nil
	}
	o := &operation{permit: permit}
	a.enqueue(o)
	return o
}

func dequeueAll(a *requestQueue) (order []*operation) {
	for a.queuedCount > 0 {
		order = append(order, a.dequeue())
	}
	return order
}

func TestFloodedKeyDelaysOtherKeysByOneRequest(t *testing.T) {
	a := newTestQueue()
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
	a := newTestQueue()
	for range 5000 {
		admitRequest(&a, 0, "greedy")
	}
	if admitRequest(&a, 0, "honest") == nil {
		t.Errorf("a second client is held behind %d requests of the first", a.openCount)
	}
}

func TestGreedyClientsLeaveCapacityAndSignatureChecks(t *testing.T) {
	const greedyCount = 8
	a := newTestQueue()
	for round := range 10 * admission.MaxCertificates {
		admitRequest(&a, 1+round, fmt.Sprint("greedy-", round%greedyCount))
	}
	honest := admitRequest(&a, 0, "honest")
	if a.openCount > admission.MaxCertificates {
		t.Errorf("%d requests are open, expected at most %d", a.openCount, admission.MaxCertificates)
	}
	if index := slices.Index(dequeueAll(&a), honest); index < 0 || index > greedyCount {
		t.Errorf("the honest request has index %d in the queue, expected 0 to %d", index, greedyCount)
	}
}

func TestClientsThatArriveSequentiallyLeaveCapacity(t *testing.T) {
	a, round := newTestQueue(), 1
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
	a := newTestQueue()
	for index := range 1000 {
		admitRequest(&a, index%7, fmt.Sprint("client-", index%5))
	}
	for _, o := range dequeueAll(&a) {
		a.release(o.permit)
	}
	if a.openCount != 0 || len(a.keys) != 0 || len(a.repeats) != 0 || len(a.schedule) != 0 {
		t.Errorf("admission without requests has state %+v", a)
	}
}
