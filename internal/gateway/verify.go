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
	metrics   *callMetrics
}

// CheckCaller passes, because the verifiers check the identity on each request.
func (*backend) CheckCaller(context.Context) error { return nil }

// Submit retries holds until verifyTimeout, and then responds with the last one.
func (b *backend) Submit(ctx context.Context, request *api.Request) {
	request.Permit.Release() // calls for a failed group must not delay the others
	arrival := time.Now().Add(-request.Permit.WaitTime)
	call := &collector.Call{Certificate: request.Certificate, IncludeReceipt: request.IncludeReceipt, Retries: true}
	call.Done = func(result *certificate.Result, err error) {
		if errors.Is(err, client.ErrRejected) { // the certificate is well-formed, so the cause is the identity
			b.metrics.rejected.Inc()
			b.logger.Error("the mesh rejects the gateway's requests", "error", err)
			request.Fail(connect.CodePermissionDenied, err)
			return
		}
		if err != nil {
			result = collector.ConvertToHold(err)
		}
		b.metrics.observeResult(result, time.Since(arrival))
		if result.Verdict == certificate.VerdictHold {
			b.logHold(request.Certificate.Key, result, err)
		}
		request.Respond(result)
	}
	var target destination
	if stripes := b.directory.FindStripes(call.Certificate.Key); stripes != nil {
		target = destination{group: stripes.Locate(call.Certificate.Key), isKnown: true}
	}
	b.router.PrecheckLater(call, func(call *collector.Call) {
		getConnection(ctx).queue.addSubmission(ctx, target, &submission{call: call, arrival: arrival, start: b.router.Start})
	})
}

// logHold has a message for each reason, because the logger limits the rate of each message.
// cause is set if no verifier answered, and may be an expired TLS certificate.
func (b *backend) logHold(key certificate.Key, hold *certificate.Result, cause error) {
	attributes := []any{"committee", key.Committee, "epoch", key.Epoch, "round", key.Round}
	if hold.Group != nil {
		attributes = append(attributes, "group", hold.Group.ID, "unreachableOwners", hold.Group.UnreachableOwners)
	}
	if cause != nil {
		attributes = append(attributes, "error", cause)
	}
	b.logger.Warn("responding with a hold: "+hold.Reason.String(), attributes...)
}
