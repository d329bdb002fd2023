package peer

import (
	"context"
	"fmt"
	"sync"

	"github.com/wilhaven/qcmesh/bench/internal/frame"
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// client pipelines calls over one connection to a verifier. It does not retry.
type client struct {
	conn *frame.Conn

	mutex     sync.Mutex
	openCalls map[uint64]*loadgen.Call
	lastID    uint64
	coder     codec.Coder
	outgoing  request
	payload   []byte
	err       error
}

// dialVerifier returns a client whose open and later calls fail when ctx ends.
func dialVerifier(ctx context.Context, address string) (*client, error) {
	conn, err := frame.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	c := &client{conn: conn, openCalls: make(map[uint64]*loadgen.Call)}
	go func() { c.failCalls(conn.ReadFrames(ctx, c.handleVerdict)) }()
	return c, nil
}

func (c *client) submitCall(call *loadgen.Call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		call.Done(nil, c.err)
		return
	}
	c.lastID++
	c.openCalls[c.lastID], c.outgoing.Certificate = call, call.Certificate
	c.payload = c.coder.Append(c.payload[:0], &c.outgoing)
	c.conn.Send(c.lastID, c.payload)
}

func (c *client) handleVerdict(id uint64, payload []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, found := c.openCalls[id]
	if !found || len(payload) != 1 {
		return fmt.Errorf("reply of %d bytes to request %d, expected 1 byte and an open request", len(payload), id)
	}
	delete(c.openCalls, id)
	call.Done(&certificate.Result{Verdict: certificate.Verdict(payload[0])}, nil)
	return nil
}

func (c *client) failCalls(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, call := range c.openCalls {
		call.Done(nil, err)
	}
	c.err, c.openCalls = err, nil
}
