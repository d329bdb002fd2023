package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/rpc/routing"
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

// httpBackend decides the certificates that arrive as gRPC or JSON.
type httpBackend struct{ server *server }

func (b httpBackend) CheckCaller(ctx context.Context) error {
	return b.server.checkCredential(getCredential(ctx))
}

func (b httpBackend) Submit(request *api.Request) {
	v := b.server.newVerification(request.Caller.Name, httpSink{request}, time.Now())
	v.Certificate = *request.Certificate
	v.WaitTime, v.releaseSlot = request.Slot.WaitTime, request.Slot.Release
	b.server.loop.Verify(&v.Request)
}

// httpSink is the sink of one certificate that arrived as gRPC or JSON.
type httpSink struct{ request *api.Request }

func (h httpSink) deliver(_ uint64, result *certificate.Result) { h.request.Respond(result) }

func (h httpSink) deliverOnLoop(v *verification, result *certificate.Result) {
	copied := *result
	copied.Signers = slices.Clone(result.Signers)
	if v.IsOverClientLimit {
		time.AfterFunc(time.Until(h.request.Caller.ScheduleHold(v.receivedAt)), func() { h.request.Respond(&copied) })
	} else {
		h.request.Respond(&copied)
	}
}
