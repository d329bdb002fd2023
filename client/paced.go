package client

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
)

// PacedCall is the argument of SubmitPaced.
type PacedCall struct {
	Certificate    *certificate.Certificate
	Deadline       time.Time
	IncludeReceipt bool
	// StartTime, if set, begins the Duration of the call's Outcome, which then includes the producer's own queue.
	StartTime time.Time
	// Dequeued is called once, when the call no longer waits for a busy group: it
	// was sent, it has ended, or it waits for a lookup or for a failed group. Dequeued must
	// neither block nor call the Client.
	Dequeued func()
	// Done is the done of Submit.
	Done func(*certificate.Result, error)
}

// SubmitPaced is Submit with backpressure. A producer that submits each call after the Dequeued of
// its previous one sends as fast as the mesh decides, and several of them get equal shares.
func (c *Client) SubmitPaced(call PacedCall) {
	if !c.startCall(&collector.Call{
		Certificate: call.Certificate, Deadline: call.Deadline, IncludeReceipt: call.IncludeReceipt,
		Dequeued: call.Dequeued, Done: call.Done, Retries: true,
	}, call.StartTime) {
		call.Dequeued()
	}
}
