package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/routing"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// forwardTimeout leaves an owner its full time, within the promised 2 s.
const forwardTimeout = coordinator.RequestTimeout + 200*time.Millisecond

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
	// releaseSlot is set for a Verify call over HTTP.
	releaseSlot func()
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
	if !s.forwardLimit.acquire(v.Client) {
		hold, v.IsOverClientLimit = coordinator.NewHold(certificate.ReasonOverloaded), true
		v.Respond(&hold)
		return
	}
	if v.releaseSlot != nil {
		v.releaseSlot() // calls for a failed group must not delay the others
	}
	s.forwarder.Start(&routing.Call{
		Certificate: &v.Certificate, Client: v.Client, Route: routing.Route{Endpoints: endpoints},
		Deadline: arrival.Add(forwardTimeout), Policy: routing.PolicyFailover,
		Done: func(result *certificate.Result, err error) {
			if s.forwardLimit.release(v.Client); err != nil {
				if result = &hold; errors.Is(err, routing.ErrWindowFull) {
					hold = coordinator.NewHold(certificate.ReasonOverloaded)
				}
				s.verdicts.observe(result, time.Since(v.receivedAt))
			}
			v.sink.deliver(v.id, result)
		},
	})
}

// newSiteLookup returns the forwarder's GetSite, which a router calls under its mutex.
func newSiteLookup(loop *eventloop.Loop) func(endpoint string) string {
	var indexed *topology.AddressBook
	var sites map[string]string
	return func(endpoint string) string {
		if book := loop.GetAddressBook(); book != indexed {
			indexed, sites = book, make(map[string]string, len(book.Nodes))
			for _, address := range book.Nodes {
				sites[address.API] = address.Site
			}
		}
		return sites[endpoint]
	}
}

// channelSink is the sink of an HTTP request.
type channelSink struct {
	caller *httpCaller
	slot   callSlot
	// deliveries has room for every result that the sink can receive.
	deliveries chan delivery
}

func newChannelSink(ctx context.Context, capacity int) *channelSink {
	slot, _ := ctx.Value(slotKey{}).(callSlot) // a stream has none
	return &channelSink{caller: getCaller(ctx), slot: slot, deliveries: make(chan delivery, capacity)}
}

type delivery struct {
	id     uint64
	result *certificate.Result
	err    error
}

func (c *channelSink) deliver(id uint64, result *certificate.Result) {
	c.deliveries <- delivery{id: id, result: result}
}

func (c *channelSink) deliverOnLoop(v *verification, result *certificate.Result) {
	copied := *result
	copied.Signers = slices.Clone(result.Signers)
	if id := v.id; v.IsOverClientLimit {
		time.AfterFunc(time.Until(c.caller.scheduleHold(v.receivedAt)), func() { c.deliver(id, &copied) })
	} else {
		c.deliver(id, &copied)
	}
}

// submit delivers exactly one outcome for message to results.
func (s *server) submit(id uint64, message *qcmeshv1.Certificate, results *channelSink) {
	converted, err := apiconvert.CertificateFromProto(message)
	if err != nil {
		results.deliveries <- delivery{id: id, err: err}
		return
	}
	v := s.newVerification(results.caller.name, results, time.Now())
	v.id, v.Certificate = id, *converted
	v.WaitTime, v.releaseSlot = results.slot.waitTime, results.slot.release
	s.loop.Verify(&v.Request)
}

func (s *server) Verify(ctx context.Context, request *qcmeshv1.VerifyRequest) (*qcmeshv1.VerifyResponse, error) {
	results := newChannelSink(ctx, 1)
	s.submit(0, request.Certificate, results)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case outcome := <-results.deliveries:
		if outcome.err != nil {
			return nil, newArgumentError(outcome.err)
		}
		return apiconvert.ResultToProto(outcome.result), nil
	}
}
