package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/apiconvert"
	"github.com/wilhaven/qcmesh/internal/coordinator"
	"github.com/wilhaven/qcmesh/internal/routing"
	"github.com/wilhaven/qcmesh/internal/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	// forwardTimeout leaves an owner its full time, within the promised 2 s.
	forwardTimeout = coordinator.RequestTimeout + 200*time.Millisecond
	// maxStreamRequests is how many requests of a stream may be unanswered
	// before it stops being read.
	maxStreamRequests = 1024
)

// sink is where one protocol sends results. No method blocks.
type sink interface {
	// deliverOnLoop gets a result that is valid only during the call.
	deliverOnLoop(v *verification, result *certificate.Result)
	deliver(id uint64, result *certificate.Result)
}

// verification is a request of any protocol, and its coordinator.Responder.
type verification struct {
	coordinator.Request
	server      *server
	sink        sink
	id          uint64
	isForwarded bool
	receivedAt  time.Time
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

// Redirect forwards the request to the other owners of group, at most once.
func (v *verification) Redirect(group topology.GroupID, arrival time.Time) {
	s := v.server
	addresses := s.loop.GetAddressBook().Nodes
	var endpoints []string
	for slot := range s.layout.Replicas {
		if owner := s.layout.Owner(group, slot); owner != s.config.ID && int(owner) < len(addresses) {
			endpoints = append(endpoints, addresses[owner].API)
		}
	}
	hold := coordinator.NewHold(certificate.ReasonNoMajority)
	if v.isForwarded || len(endpoints) == 0 {
		v.Respond(&hold)
		return
	}
	s.forwarder.Start(&routing.Call{
		Certificate: &v.Certificate, Client: v.Client, Endpoints: endpoints,
		Deadline: arrival.Add(forwardTimeout), Policy: routing.PolicyFailover,
		Done: func(result *certificate.Result, err error) {
			if err != nil {
				result = &hold
				s.verdicts.observe(result, time.Since(v.receivedAt))
			}
			v.sink.deliver(v.id, result)
		},
	})
}

// channelSink has room for every result that it can receive.
type channelSink chan delivery

type delivery struct {
	id     uint64
	result *certificate.Result
	err    error
}

func (c channelSink) deliver(id uint64, result *certificate.Result) {
	c <- delivery{id: id, result: result}
}

func (c channelSink) deliverOnLoop(v *verification, result *certificate.Result) {
	copied := *result
	copied.Signers = slices.Clone(result.Signers)
	c.deliver(v.id, &copied)
}

// submit delivers exactly one outcome for message to results.
func (s *server) submit(ctx context.Context, id uint64, message *qcmeshv1.Certificate, results channelSink) {
	converted, err := apiconvert.CertificateFromProto(message)
	if err != nil {
		results <- delivery{id: id, err: err}
		return
	}
	v := s.newVerification(getCaller(ctx), results, time.Now())
	v.id, v.Certificate = id, *converted
	s.loop.Verify(&v.Request)
}

func (s *server) Verify(ctx context.Context, request *qcmeshv1.VerifyRequest) (*qcmeshv1.VerifyResponse, error) {
	results := make(channelSink, 1)
	s.submit(ctx, 0, request.Certificate, results)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case outcome := <-results:
		if outcome.err != nil {
			return nil, newArgumentError(outcome.err)
		}
		return apiconvert.ResultToProto(outcome.result), nil
	}
}

type verifyStream = connect.BidiStream[qcmeshv1.VerifyStreamRequest, qcmeshv1.VerifyStreamResponse]

func (s *server) VerifyStream(ctx context.Context, stream *verifyStream) error {
	// unanswered has one element per request, so results can never fill.
	results, unanswered := make(channelSink, maxStreamRequests+1), make(chan struct{}, maxStreamRequests)
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		defer cancel()
		sendResults(ctx, stream, results, unanswered)
	})
	defer sender.Wait()
	defer close(unanswered)
	for {
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.loop.CheckRevocation(getCaller(ctx)); err != nil {
			return connect.NewError(connect.CodePermissionDenied, err)
		}
		select {
		case unanswered <- struct{}{}:
			s.submit(ctx, request.RequestId, request.Certificate, results)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func sendResults(ctx context.Context, stream *verifyStream, results channelSink, unanswered <-chan struct{}) {
	for range unanswered {
		select {
		case <-ctx.Done():
			return
		case outcome := <-results:
			response := &qcmeshv1.VerifyStreamResponse{RequestId: outcome.id}
			if outcome.err != nil {
				failure := &qcmeshv1.RequestError{Code: connect.CodeInvalidArgument.String(), Message: outcome.err.Error()}
				response.Outcome = &qcmeshv1.VerifyStreamResponse_Error{Error: failure}
			} else {
				response.Outcome = &qcmeshv1.VerifyStreamResponse_Response{Response: apiconvert.ResultToProto(outcome.result)}
			}
			if stream.Send(response) != nil {
				return // the client has gone
			}
		}
	}
}
