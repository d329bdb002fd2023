package coordinator

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// stalledEnvironment never completes offloaded work.
type stalledEnvironment struct{ host.Environment }

func (stalledEnvironment) Offload(host.WorkKind, func(), func()) {}

func TestQueuedRequestStartsBeforeItsDeadline(t *testing.T) {
	h := &host.Host{Now: time.Unix(1_800_000_000, 0)}
	h.Environment = stalledEnvironment{}
	c := New(h, nil, nil, nil, Config{WorkerCount: 2})
	addRequests := func(count int, deadline time.Time) {
		for range count {
			o := &operation{Request: new(Request), epoch: new(registry.Epoch), deadline: deadline}
			o.entry.Value = o
			c.queue.Admit(h.Now, &o.entry, &admission.Request{Client: "client", Key: admission.Key{Round: uint64(c.queue.GetOpenCount())}})
			c.checker.enqueue(o)
		}
		c.checker.startChecks()
	}
	addRequests(minSplitBatchSize, h.Now.Add(RequestTimeout))
	addRequests(1, h.Now.Add(RequestTimeout))
	deadline := h.Now.Add(RequestTimeout - time.Second) // a WaitTime of 1 s
	if addRequests(1, deadline); c.queue.GetLength() != 2 {
		t.Fatalf("the queue's length is %d behind a batch, expected 2", c.queue.GetLength())
	}
	h.Now = deadline.Add(-time.Millisecond)
	if c.checker.startChecks(); c.queue.GetLength() != 0 {
		t.Errorf("the queue's length is %d at the deadline, expected 0", c.queue.GetLength())
	}
}
