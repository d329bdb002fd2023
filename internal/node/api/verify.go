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
	// Submit starts to decide request. Within 2 s, less request.Slot.WaitTime, the
	// backend calls either request.Respond or request.Fail, once.
	Submit(request *Request)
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
	// Slot is the zero value on a stream.
	Slot Slot

	id         uint64
	deliveries chan<- delivery
}

// Respond takes ownership of result. It does not block.
func (r *Request) Respond(result *certificate.Result) {
	r.deliveries <- delivery{id: r.id, result: result}
}

// Fail answers with an error. It does not block.
func (r *Request) Fail(code connect.Code, err error) {
	r.deliveries <- delivery{id: r.id, err: connect.NewError(code, err)}
}

type delivery struct {
	id     uint64
	result *certificate.Result
	err    *connect.Error
}

// channelSink receives the outcomes of one HTTP request.
type channelSink struct {
	caller *Caller
	slot   Slot
	// deliveries has room for every outcome that the sink can receive.
	deliveries chan delivery
}

func newChannelSink(ctx context.Context, capacity int) *channelSink {
	slot, _ := ctx.Value(slotKey{}).(Slot) // a stream has none
	return &channelSink{caller: GetCaller(ctx), slot: slot, deliveries: make(chan delivery, capacity)}
}

// submit causes exactly one delivery for message.
func (c *channelSink) submit(backend Backend, id uint64, message *qcmeshv1.Certificate, includeReceipt bool) {
	converted, err := apiconvert.CertificateFromProto(message)
	request := &Request{Certificate: converted, IncludeReceipt: includeReceipt, Caller: c.caller, Slot: c.slot, id: id, deliveries: c.deliveries}
	if err != nil {
		request.Fail(connect.CodeInvalidArgument, err)
		return
	}
	backend.Submit(request)
}

// Verifier implements the Verify and VerifyStream methods on a Backend.
type Verifier struct{ Backend Backend }

// Verify implements the method of qcmesh.v1.VerifierService.
func (v Verifier) Verify(ctx context.Context, request *qcmeshv1.VerifyRequest) (*qcmeshv1.VerifyResponse, error) {
	results := newChannelSink(ctx, 1)
	results.submit(v.Backend, 0, request.Certificate, request.IncludeReceipt)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case outcome := <-results.deliveries:
		if outcome.err != nil {
			return nil, outcome.err
		}
		return apiconvert.ResultToProto(outcome.result), nil
	}
}
