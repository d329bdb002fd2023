package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

// sink encodes results for one of the protocols of the API port. No method blocks.
type sink interface {
	// deliverOnLoop gets a result that is valid only during the call.
	deliverOnLoop(v *verification, result *certificate.Result)
	// deliver gets the result of a forwarded request, on any goroutine.
	deliver(id clientwire.RequestID, result *certificate.Result)
}

// verification is a request for a verdict, as opposed to a vote, in any protocol. It is its
// own coordinator.Responder.
type verification struct {
	coordinator.Request
	server     *server
	sink       sink
	id         clientwire.RequestID
	receivedAt time.Time
	// releasePermit is set for a request over HTTP.
	releasePermit func()
}

var idleVerifications = sync.Pool{New: func() any { return new(verification) }}

func (s *server) newVerification(client string, sink sink, receivedAt time.Time) *verification {
	v := idleVerifications.Get().(*verification)
	signatures := v.Certificate.Signatures
	*v = verification{server: s, sink: sink, receivedAt: receivedAt}
	v.Client, v.Responder, v.Certificate.Signatures = client, v, signatures
	return v
}

func (v *verification) Respond(result *certificate.Result) {
	v.server.verdicts.observe(result, time.Since(v.receivedAt))
	v.sink.deliverOnLoop(v, result)
	idleVerifications.Put(v)
}

// httpBackend decides the certificates that arrive as gRPC or JSON.
type httpBackend struct{ server *server }

func (b httpBackend) CheckCaller(ctx context.Context) error {
	return b.server.checkCredential(getCredential(ctx))
}

func (b httpBackend) Submit(ctx context.Context, request *api.Request) {
	// A revocation may have arrived while the call waited for its body or its permit.
	if err := b.CheckCaller(ctx); err != nil {
		request.Fail(connect.CodePermissionDenied, err)
		return
	}
	v := b.server.newVerification(request.Caller.Name, httpSink{request}, time.Now())
	v.Certificate, v.IncludeReceipt = *request.Certificate, request.IncludeReceipt
	v.WaitTime, v.releasePermit = request.Permit.WaitTime, request.Permit.Release
	b.server.loop.Verify(&v.Request)
}

// httpSink is the sink of one certificate that arrived as gRPC or JSON.
type httpSink struct{ request *api.Request }

func (h httpSink) deliver(_ clientwire.RequestID, result *certificate.Result) {
	h.request.Respond(result)
}

func (h httpSink) deliverOnLoop(v *verification, result *certificate.Result) {
	h.request.Permit.RecordLoad(v.Load)
	copied := *result
	copied.Signers = slices.Clone(result.Signers)
	h.request.Respond(&copied)
}
