package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Backend decides certificates. It is safe for concurrent use.
type Backend interface {
	// Submit starts to decide request. It may wait for the caller's earlier requests until ctx ends.
	// Within 2 s of its return, the backend calls either request.Respond or request.Fail, once.
	Submit(ctx context.Context, request *Request)
	// CheckCaller runs before each request of the stream whose context is ctx. An
	// error ends the stream.
	CheckCaller(ctx context.Context) error
}

// Request is one well-formed certificate of a Verify call or a stream.
type Request struct {
	Certificate *certificate.Certificate
	// IncludeReceipt asks for an acceptance with its receipt.
	IncludeReceipt bool
	Caller         *Caller
	Permit         Permit

	id         uint64
	deliveries chan<- *delivery
}

// Respond takes ownership of result. It does not block.
func (r *Request) Respond(result *certificate.Result) { r.deliver(&delivery{id: r.id, result: result}) }

// Fail answers with an error. It does not block.
func (r *Request) Fail(code connect.Code, err error) {
	r.deliver(&delivery{id: r.id, err: connect.NewError(code, err)})
}

// deliver runs on the event loop or on a poller, which must never wait for a handler. deliveries
// has room for every open request, so only an outcome without a receiver can be dropped.
func (r *Request) deliver(outcome *delivery) {
	r.Permit.Release()
	select {
	case r.deliveries <- outcome:
	default:
	}
}

type delivery struct {
	id     uint64
	result *certificate.Result
	err    *connect.Error
}

// newRequest converts message. Its outcome goes to deliveries, which must have room for it.
// The request has no Certificate if there is an error.
func newRequest(ctx context.Context, message *qcmeshv1.Certificate, includeReceipt bool, deliveries chan<- *delivery) (*Request, error) {
	converted, err := apiconvert.CertificateFromProto(message)
	return &Request{Certificate: converted, IncludeReceipt: includeReceipt, Caller: GetCaller(ctx), deliveries: deliveries}, err
}

// Verifier implements the Verify and VerifyStream methods on a Backend.
type Verifier struct{ Backend Backend }

// Verify implements the method of qcmesh.v1.VerifierService.
func (v Verifier) Verify(ctx context.Context, request *qcmeshv1.VerifyRequest) (*qcmeshv1.VerifyResponse, error) {
	deliveries := make(chan *delivery, 1)
	submitted, err := newRequest(ctx, request.Certificate, request.IncludeReceipt, deliveries)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	submitted.Permit = ctx.Value(permitKey{}).(Permit)
	request.Reset() // Its unknown fields may have been decompressed, and then are not charged.
	v.Backend.Submit(ctx, submitted)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case outcome := <-deliveries:
		if outcome.err != nil {
			return nil, outcome.err
		}
		return apiconvert.ResultToProto(outcome.result), nil
	}
}
