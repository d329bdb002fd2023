package coordinator

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// stalledEnvironment never completes offloaded work.
type stalledEnvironment struct{ host.Environment }

func (stalledEnvironment) Offload(host.WorkKind, func(), func()) {}

func TestQueuedRequestStartsBeforeItsDeadline(t *testing.T) {
	h := &host.Host{Now: time.Unix(1_800_000_000, 0)}
	h.Environment = stalledEnvironment{}
	c := New(h, nil, nil, Config{WorkerCount: 2})
	addRequests := func(count int, deadline time.Time) {
		for range count {
			permit, _ := c.queue.acquire(storage.Key{Round: uint64(c.queue.openCount)}, c.queue.getOrAddClient("client"), 1)
			c.queue.enqueue(&operation{Request: new(Request), epoch: new(registry.Epoch), permit: permit, deadline: deadline})
		}
		c.startChecks()
	}
	addRequests(minSplitBatchSize, h.Now.Add(RequestTimeout))
	addRequests(1, h.Now.Add(RequestTimeout))
	deadline := h.Now.Add(RequestTimeout - time.Second) // a WaitTime of 1 s
	if addRequests(1, deadline); c.queue.queuedCount != 2 {
		t.Fatalf("queuedCount is %d behind a batch, expected 2", c.queue.queuedCount)
	}
	h.Now = deadline.Add(-time.Millisecond)
	if c.startChecks(); c.queue.queuedCount != 0 {
		t.Errorf("queuedCount is %d at the deadline, expected 0", c.queue.queuedCount)
	}
}
