package collector

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/flow"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const testReplicas, testBatchCount = 5, 8

// request is a frame that the collector has sent. message is nil in the coordinated protocol.
type request struct {
	link    *Link
	id      clientwire.RequestID
	message clientwire.Message
}

// harness is the environment and the driver of a collector. A test plays the verifiers.
type harness struct {
	*Collector
	t                                  *testing.T
	requests, creditRequests           []request
	pings                              []ping
	links, stalledLinks, resumingLinks []*Link
	// These are what the verifiers report.
	replicas           int
	addressBookVersion uint64
	minKeyGenerations  map[topology.NodeID]topology.KeyGeneration
}

// testCall records the outcome of a call.
type testCall struct {
	Call
	isDone bool
}

func newHarness(t *testing.T, replicas, seedCount int) *harness {
	var seeds []string
	for id := range topology.NodeID(seedCount) {
		seeds = append(seeds, id.String())
	}
	return newHarnessWithSeeds(t, replicas, seeds...)
}

func newHarnessWithSeeds(t *testing.T, replicas int, seeds ...string) *harness {
	h := &harness{t: t, replicas: cmp.Or(replicas, testReplicas), addressBookVersion: 1}
	h.Collector = New(Config{Directory: NewDirectory(seeds, replicas), Environment: environment{h}, Random: rand.New(rand.NewPCG(1, 2))})
	h.SetTime(time.Unix(1_800_000_000, 0))
	return h
}

// newConnectedHarness returns a collector that knows the mesh of two groups, and has had one verdict.
func newConnectedHarness(t *testing.T) *harness { return connectHarness(t, testReplicas) }

func connectHarness(t *testing.T, replicas int) *harness {
	return newHarness(t, replicas, replicas).getFirstVerdict()
}

func (h *harness) getFlowStatus() flow.Status { return h.flows.GetOrAddFlow(flow.Key{}).GetStatus() }

func (h *harness) getFirstVerdict() *harness {
	h.Refresh(func(error) {})
	h.answerLookups(h.takeRequests())
	call := h.startCall(true, time.Minute)
	h.endorse(h.takeRequests(), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
	return h
}

type environment struct{ *harness }

func (e environment) Open(link *Link) { e.links = append(e.links, link) }

func (environment) Close(*Link) {}

func (e environment) IsStalled(link *Link) bool { return slices.Contains(e.stalledLinks, link) }

func (e environment) WillResume(link *Link) bool { return slices.Contains(e.resumingLinks, link) }

func (e environment) Send(link *Link, frame []byte) {
	sent := request{link: link}
	if link.Protocol == clientwire.VerifyProtocol {
		decoded := clientwire.Request{Certificate: new(certificate.Certificate)}
		e.requireNoError(codec.Decode(frame, &decoded))
		sent.id = decoded.ID
	} else {
		message, err := new(clientwire.Decoder).Decode(bytes.Clone(frame))
		e.requireNoError(err)
		switch sent.message = message; m := message.(type) {
		case *clientwire.VoteRequest:
			sent.id = m.ID
		case *clientwire.Lookup:
			sent.id = m.ID
		case *clientwire.CreditRequest:
			e.creditRequests = append(e.creditRequests, sent)
			return
		case *clientwire.Ping:
			e.pings = append(e.pings, ping{link.Node, e.clock.Now()})
			return
		}
	}
	e.requests = append(e.requests, sent)
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	require.NoError(h.t, err)
}

func (h *harness) requireReason(call *testCall, expected certificate.Reason) {
	h.t.Helper()
	if !call.isDone || call.result == nil || call.result.Reason != expected {
		h.t.Fatalf("the call has isDone %t, result %+v and error %v, expected the reason %s", call.isDone, call.result, call.err, expected)
	}
}

func (h *harness) endEvent() {
	h.Tick()
	for _, call := range h.TakeFinished(nil) {
		call.Complete()
	}
}

// advanceTime runs each timer at its deadline.
func (h *harness) advanceTime(duration time.Duration) {
	end := h.clock.Now().Add(duration)
	for next, isWaiting := h.GetNextTick(); isWaiting && !next.After(end); next, isWaiting = h.GetNextTick() {
		h.SetTime(next)
		h.endEvent()
	}
	h.SetTime(end)
}

// grantCredits answers each request for a credit with one for testBatchCount calls.
func (h *harness) grantCredits() {
	for _, sent := range h.takeCreditRequests() {
		if sent.message.(*clientwire.CreditRequest).NeedsCredit {
			h.reply(sent, &clientwire.Credit{CallCount: testBatchCount})
		}
	}
}

func (h *harness) takeCreditRequests() []request {
	taken := h.creditRequests
	h.creditRequests = nil
	return taken
}

// waitForRequests grants credits and advances the time until there are other frames, and returns them.
func (h *harness) waitForRequests() []request {
	h.t.Helper()
	for h.grantCredits(); len(h.requests) == 0; h.grantCredits() {
		next, isWaiting := h.GetNextTick()
		if !isWaiting {
			h.t.Fatal("the collector has no timer, expected it to send a request")
		}
		h.advanceTime(next.Sub(h.clock.Now()))
	}
	return h.takeRequests()
}

func (h *harness) takeRequests() []request {
	taken := h.requests
	h.requests = nil
	return taken
}

// startCall submits a certificate of epoch 1, which is placed on group 0.
func (h *harness) startCall(retries bool, timeout time.Duration) *testCall {
	return h.startCallInEpoch(1, retries, timeout)
}

func (h *harness) startCallInEpoch(epoch uint64, retries bool, timeout time.Duration) *testCall {
	call := new(testCall)
	call.Call = Call{
		Certificate: &certificate.Certificate{
			Key: certificate.Key{Committee: "payments", Epoch: epoch, Round: uint64(h.requestIDs.count)}, Signatures: make([]certificate.Signature, 1),
		},
		Deadline: h.clock.Now().Add(timeout), Retries: retries,
		Done: func(*certificate.Result, error) {
			require.Equal(h.t, "isDone before Done", call.isDone, false)
			call.isDone = true
		},
	}
	h.Start(&call.Call)
	h.endEvent()
	return call
}

func (h *harness) getNode(link *Link) topology.NodeID {
	id, err := topology.ParseNodeID(link.Endpoint)
	h.requireNoError(err)
	return id
}

func (h *harness) deliverFrame(link *Link, frame []byte) {
	if !link.IsConnected() {
		h.requireNoError(h.HandleConnect(link, h.getNode(link), 0))
	}
	h.requireNoError(h.HandleFrame(link, frame))
	h.endEvent()
}

func (h *harness) reply(to request, message clientwire.Message) {
	h.deliverFrame(to.link, clientwire.Append(new(codec.Coder), nil, message))
}

func (h *harness) buildEndorsement(to request) *clientwire.Vote {
	return &clientwire.Vote{
		ID: to.id, Verdict: certificate.VerdictAccept, Reason: certificate.ReasonQuorumMet, Threshold: 1, Counted: 1,
		Replicas: h.replicas, EpochCount: 1, AddressBookVersion: h.addressBookVersion,
		Signers: codec.Append(nil, &clientwire.SignerList{{Status: certificate.SignerStatusCounted}}),
	}
}

func (h *harness) endorse(requests []request, load clientwire.Load) {
	for _, to := range requests {
		vote := h.buildEndorsement(to)
		vote.Load = load
		h.reply(to, vote)
	}
}

func (h *harness) abstain(requests []request, abstention clientwire.Abstention) {
	for _, to := range requests {
		abstention.ID = to.id
		h.reply(to, &abstention)
	}
}

func (h *harness) buildLookupReply(to request) *clientwire.LookupReply {
	reply := &clientwire.LookupReply{
		ID: to.id, Replicas: h.replicas, AddressBookVersion: h.addressBookVersion, NextEpochID: 1, EpochCount: 1,
		Placements: []clientwire.Placement{{Committee: "payments", Epoch: max(to.message.(*clientwire.Lookup).Key.Epoch, 1), Stripes: topology.Stripes{0}}},
	}
	for id := range topology.NodeID(2 * h.replicas) {
		reply.Nodes = append(reply.Nodes, clientwire.Node{ID: id, Endpoint: id.String(), MinKeyGeneration: h.minKeyGenerations[id]})
	}
	return reply
}

func (h *harness) answerLookups(requests []request) {
	for _, to := range requests {
		h.reply(to, h.buildLookupReply(to))
	}
}

func (h *harness) closeLinks(requests []request) {
	for _, to := range requests {
		h.HandleClose(to.link, fmt.Errorf("dial %s: connection refused", to.link.Endpoint))
		h.endEvent()
	}
}

func selectRequests[T clientwire.Message](requests []request) []request {
	return slices.DeleteFunc(slices.Clone(requests), func(sent request) bool {
		_, matches := sent.message.(T)
		return !matches
	})
}
