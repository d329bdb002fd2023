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
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
)

// verifyTimeout leaves a verifier its full time to answer, within the promised 2 s.
const verifyTimeout = coordinator.RequestTimeout + 200*time.Millisecond

// backend decides certificates through the Go client.
type backend struct {
	router    *router.Router
	directory *collector.Directory
	logger    *slog.Logger
}

// CheckCaller passes, because the verifiers check the identity on each request.
func (*backend) CheckCaller(context.Context) error { return nil }

// Submit retries holds until verifyTimeout, and then responds with the last one.
func (b *backend) Submit(ctx context.Context, request *api.Request) {
	request.Permit.Release() // calls for a failed group must not delay the others
	call := &collector.Call{Certificate: request.Certificate, IncludeReceipt: request.IncludeReceipt, Retries: true}
	call.Done = func(result *certificate.Result, err error) {
		switch {
		case err == nil:
			request.Respond(result)
		case errors.Is(err, client.ErrRejected): // the certificate is well-formed, so the cause is the identity
			request.Fail(connect.CodePermissionDenied, err)
		default:
			// A hold does not carry its cause, which may be an expired TLS certificate.
			b.logger.Warn("no verifier answered; responding with a hold", "error", err)
			request.Respond(collector.ConvertToHold(err))
		}
	}
	var target destination
	if stripes := b.directory.FindStripes(call.Certificate.Key); stripes != nil {
		target = destination{group: stripes.Locate(call.Certificate.Key), isKnown: true}
	}
	getConnection(ctx).queue.addSubmission(ctx, target, &submission{call: call, arrival: time.Now().Add(-request.Permit.WaitTime), start: b.router.Start})
}
