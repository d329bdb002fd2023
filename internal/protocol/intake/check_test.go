package intake

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// stalledEnvironment never completes offloaded work.
type stalledEnvironment struct{ host.Environment }

func (stalledEnvironment) Offload(host.WorkKind, func(), func()) {}

type emptyStore struct{ host.Store }

func (emptyStore) GetEnd() storage.Position { return 0 }

func newTestHost(clock *host.Clock) *host.Host {
	return host.New(host.Config{
		Genesis: registry.Genesis{Replicas: 5, GroupCount: 1}, Store: emptyStore{}, Environment: stalledEnvironment{}, Random: rand.New(rand.NewPCG(1, 1)),
	}, clock)
}

func TestQueuedRequestStartsBeforeItsDeadline(t *testing.T) {
	clock := host.NewClock(time.Unix(1_800_000_000, 0))
	h := newTestHost(clock)
	i := New(h, nil, nil, Config{WorkerCount: 2})
	addRequests := func(count int, deadline time.Time) {
		for range count {
			permit, _ := i.queue.acquire(storage.Key{Round: uint64(i.queue.openCount)}, i.queue.getOrAddClient("client"))
			i.queue.enqueue(&Operation{Request: new(Request), Epoch: new(registry.Epoch), permit: permit, deadline: deadline})
		}
		i.StartChecks()
	}
	addRequests(minSplitBatchSize, h.Now().Add(RequestTimeout))
	addRequests(1, h.Now().Add(RequestTimeout))
	deadline := h.Now().Add(RequestTimeout - time.Second) // a WaitTime of 1 s
	if addRequests(1, deadline); i.queue.queuedCount != 2 {
		t.Fatalf("queuedCount is %d behind a batch, expected 2", i.queue.queuedCount)
	}
	clock.SetTime(deadline.Add(-time.Millisecond))
	if i.StartChecks(); i.queue.queuedCount != 0 {
		t.Errorf("queuedCount is %d at the deadline, expected 0", i.queue.queuedCount)
	}
}
