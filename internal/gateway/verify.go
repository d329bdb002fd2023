package gateway

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
)

// verifyTimeout leaves a verifier its full time to answer, within the promised 2 s.
const verifyTimeout = intake.RequestTimeout + 200*time.Millisecond

// reasonWithoutAnswer is the reason of the hold for a call that no verifier answered.
const reasonWithoutAnswer = certificate.ReasonNoMajority

// backend decides certificates through the Go client.
type backend struct {
	mesh   *client.Client
	logger *slog.Logger
	// observeCall is the ObserveCall of mesh.
	observeCall func(client.Outcome)
}

// CheckCaller passes, because the verifiers check the identity on each request.
func (*backend) CheckCaller(context.Context) error { return nil }

// Submit retries holds until verifyTimeout, and then responds with the last one.
func (b *backend) Submit(ctx context.Context, request *api.Request) {
	request.Permit.Release() // calls for a failed group must not delay the others
	queue := getConnection(ctx).queue
	arrival := time.Now().Add(-request.Permit.WaitTime)
	timeoutStart, err := queue.acquireHead(ctx, arrival)
	if err != nil {
		hold := new(certificate.NewHold(certificate.ReasonOverloaded))
		if b.observeCall != nil { // the client never sees this request
			b.observeCall(client.Outcome{Key: request.Certificate.Key, Result: hold, Duration: time.Since(arrival)})
		}
		request.Respond(hold)
		return
	}
	call := client.PacedCall{
		Certificate: request.Certificate, IncludeReceipt: request.IncludeReceipt,
		StartTime: arrival, Deadline: timeoutStart.Add(verifyTimeout), Dequeued: queue.releaseHead,
	}
	call.Done = func(result *certificate.Result, err error) {
		switch {
		case err == nil:
			if result.Verdict != certificate.VerdictHold {
				queue.recordVerdict()
			}
			request.Respond(result)
		case errors.Is(err, client.ErrRejected): // the certificate is well-formed, so the cause is the identity
			request.Fail(connect.CodePermissionDenied, err)
		default:
			// A hold does not carry its cause, which may be an expired TLS certificate.
			b.logger.Warn("no verifier answered; responding with a hold", "error", err)
			request.Respond(new(certificate.NewHold(reasonWithoutAnswer)))
		}
	}
	b.mesh.SubmitPaced(call)
}
