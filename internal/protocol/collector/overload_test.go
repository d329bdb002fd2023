package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// busyLoad paces a client.
var busyLoad = clientwire.Load{QueueTime: 100 * time.Millisecond, FairGap: 100 * time.Millisecond, IsHeavy: true}

// newPacedHarness returns a collector whose last call was declined by two owners, and decided by three busy ones.
func newPacedHarness(t *testing.T) *harness {
	h := newConnectedHarness(t)
	_, required := h.startDeclinedCall()
	h.endorse(required, busyLoad)
	return h
}

// newHeavyHarness returns a paced collector with about 100 waiting calls, and its request for a credit.
func newHeavyHarness(t *testing.T) (*harness, request) {
	h := newPacedHarness(t)
	h.startCalls(100)
	h.endorse(h.takeRequests(), busyLoad)
	h.requireVoteRequests(0, 0)
	return h, h.requireCreditRequest(clientwire.CreditRequest{NeedsCredit: true})
}

func (h *harness) requireCreditRequest(expected clientwire.CreditRequest) request {
	h.t.Helper()
	requests := h.takeCreditRequests()
	require.Equal(h.t, "the number of credit requests", len(requests), 1)
	require.Equal(h.t, "the credit request", *requests[0].message.(*clientwire.CreditRequest), expected)
	return requests[0]
}

func TestCreditSendsABatchToOneMajorityAndReturnsWithItsLoad(t *testing.T) {
	h, issuer := newHeavyHarness(t)
	h.reply(issuer, &clientwire.Credit{CallCount: testBatchCount, SlowOwner: bitset.Only(2)})
	required, _ := h.requireVoteRequests(3*testBatchCount, 0)
	counts := make(map[topology.NodeID]int)
	for _, sent := range required {
		counts[sent.link.Node]++
		require.Equal(t, "IsBacklogged", sent.message.(*clientwire.VoteRequest).IsBacklogged, true)
	}
	require.Equal(t, "the number of owners, and the slow owner's requests", []int{len(counts), counts[2]}, []int{3, 0})
	h.endorse(required[1:], busyLoad)
	require.Equal(t, "the credit requests while a call is open", len(h.takeCreditRequests()), 0)
	h.endorse(required[:1], busyLoad)
	next := h.requireCreditRequest(clientwire.CreditRequest{NeedsCredit: true, HasLoad: true, QueueTime: busyLoad.QueueTime})
	require.Equal(t, "whether the credit returns to its issuer", next.link == issuer.link, true)
	h.requireVoteRequests(0, 0)
}

func TestCreditSkipsCallsThatWouldExpire(t *testing.T) {
	h, issuer := newHeavyHarness(t)
	for _, timeout := range []time.Duration{time.Millisecond, time.Second, time.Second} {
		h.startCall(true, timeout)
	}
	h.reply(issuer, &clientwire.Credit{CallCount: testBatchCount, Duration: 10 * time.Millisecond, NeedsAllOwners: true})
	h.requireVoteRequests(2*3, 2*2)
}

func TestSilentIssuerDelaysAClientOnlyUntilATimeout(t *testing.T) {
	h, issuer := newHeavyHarness(t)
	h.advanceTime(3 * admission.MaxBatchCount * busyLoad.FairGap)
	h.requireVoteRequests(3*admission.LightBurst, 0)
	next := h.requireCreditRequest(clientwire.CreditRequest{NeedsCredit: true})
	require.Equal(t, "whether the client asks the same issuer", next.link == issuer.link, false)
	h.reply(issuer, &clientwire.Credit{CallCount: testBatchCount})
	h.requireVoteRequests(0, 0)
}

func TestNewCallPassesTheBacklogOnceItsClientIsLight(t *testing.T) {
	h, _ := newHeavyHarness(t)
	h.advanceTime(10 * busyLoad.FairGap)
	call := h.startCall(true, time.Minute)
	h.endorse(h.takeRequests(), busyLoad)
	h.requireReason(call, certificate.ReasonQuorumMet)
	h.requireVoteRequests(0, 0)
}

func TestLightClientNeedsNoCredit(t *testing.T) {
	h := newPacedHarness(t)
	for range 100 {
		h.advanceTime(busyLoad.FairGap)
		call := h.startCall(false, time.Minute)
		h.endorse(h.takeRequests(), busyLoad)
		h.requireReason(call, certificate.ReasonQuorumMet)
	}
	require.Equal(t, "the number of credit requests", len(h.takeCreditRequests()), 0)
}

func TestOmittedOwnerReplacesOneThatFails(t *testing.T) {
	h := newPacedHarness(t)
	call := h.startCall(false, time.Minute)
	required, _ := h.requireVoteRequests(3, 0)
	h.abstain(required[:1], noMajority)
	replacement, _ := h.requireVoteRequests(1, 0)
	h.endorse(append(replacement, required[1:]...), busyLoad)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestPacedCallWaitsLongerForABusyOwner(t *testing.T) {
	h := newPacedHarness(t)
	h.startCall(false, time.Minute)
	required, _ := h.requireVoteRequests(3, 0)
	h.endorse(required[:1], clientwire.LoadNormal)
	h.advanceTime(admission.CongestedFallbackDelay - 1)
	h.requireVoteRequests(0, 0)
	h.advanceTime(1)
	h.requireVoteRequests(2, 0)
}

func TestPacingEndsWithTheCongestion(t *testing.T) {
	h := newPacedHarness(t)
	h.startCalls(5000)
	h.endorse(h.waitForRequests(), clientwire.Load{IsHeavy: true})
	if h.answerRounds(40, clientwire.Load{IsHeavy: true}); h.CountOpenAttempts() < 100 {
		t.Errorf("%d attempts are open 40 round trips after the congestion, expected at least 100", h.CountOpenAttempts())
	}
}

func TestOneOwnerCannotSlowAClient(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	required, optional := h.requireVoteRequests(3, 2)
	h.endorse(required[:1], congestedLoad)
	h.endorse(append(optional, required[1:]...), clientwire.LoadNormal)
	h.startCall(false, time.Minute)
	_, optional = h.requireVoteRequests(3, 2)
	require.Equal(t, "whether the slow owner is optional", optional[0].link == required[0].link || optional[1].link == required[0].link, true)
	require.Equal(t, "the window", h.getFlowStatus().WindowSize, admission.InitialWindow)
}

func TestDeclinesStopAClientBeforeItsFirstVote(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	_, optional := h.requireVoteRequests(3, 2)
	h.abstain(optional, clientwire.Abstention{IsDeclined: true, Load: busyLoad})
	h.startCalls(10)
	h.requireVoteRequests(0, 0)
}

func TestVotesAfterTheDeadlineSlowAClient(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(true, time.Millisecond)
	requests := h.takeRequests()
	h.endorse(requests[:1], busyLoad)
	h.advanceTime(time.Millisecond)
	require.Equal(t, "isDone", call.isDone, true)
	h.endorse(requests[1:3], busyLoad)
	h.startCalls(10)
	timely := newPacedHarness(t)
	timely.startCalls(10)
	expected, _ := timely.takeVoteRequests()
	required, _ := h.takeVoteRequests()
	require.Equal(t, "the number of required requests, compared with that after timely votes", len(required), len(expected))
	h.requireCreditRequest(clientwire.CreditRequest{NeedsCredit: true})
	if count := h.CountOpenAttempts(); count >= admission.LightBurst {
		t.Errorf("%d attempts are open, expected under %d", count, admission.LightBurst)
	}
}

func TestSprayedKeyIsHeldWithoutARequest(t *testing.T) {
	h := newConnectedHarness(t)
	first := h.startCall(false, time.Minute)
	h.abstain(h.takeRequests(), clientwire.Abstention{Reason: certificate.ReasonOverloaded, IsKeySpecific: true})
	repeatCall := func(client string) (requestCount int) {
		h.Start(&Call{Certificate: first.Certificate, Client: client, Deadline: h.clock.Now().Add(time.Minute), Done: func(*certificate.Result, error) {}})
		requests := h.takeRequests()
		h.endorse(requests, clientwire.LoadNormal)
		return len(requests)
	}
	require.Equal(t, "the requests of the same identity, of another, and of its second call", []int{repeatCall(""), repeatCall("a"), repeatCall("a")}, []int{0, testReplicas, 0})
	h.startCall(false, time.Minute)
	h.requireVoteRequests(3, 2)
	h.advanceTime(time.Second)
	require.Equal(t, "the requests a second later", repeatCall(""), testReplicas)
}

func TestRetryGetsAVerdictOnAKeyThatItsIdentitySprays(t *testing.T) {
	h := newConnectedHarness(t)
	first := h.startCall(false, time.Minute)
	sprayHold := clientwire.Abstention{Reason: certificate.ReasonOverloaded, IsKeySpecific: true}
	h.abstain(h.takeRequests(), sprayHold)
	valid := &testCall{Call: Call{Certificate: first.Certificate, Deadline: h.clock.Now().Add(time.Minute), Retries: true}}
	valid.Done = func(*certificate.Result, error) { valid.isDone = true }
	h.Start(&valid.Call)
	for range 900 {
		h.Start(&Call{Certificate: first.Certificate, Deadline: h.clock.Now().Add(time.Minute), Done: func(*certificate.Result, error) {}})
		h.advanceTime(time.Millisecond)
		if requests := h.takeRequests(); len(requests) > 0 {
			require.Equal(t, "IsRetry", requests[0].message.(*clientwire.VoteRequest).IsRetry, true)
			h.endorse(requests, clientwire.LoadNormal)
		}
	}
	h.requireReason(valid, certificate.ReasonQuorumMet)
}

func TestHeldForgeryStopsOnlyTheForgeriesOfItsIdentity(t *testing.T) {
	h := newConnectedHarness(t)
	first := h.startCall(false, time.Minute)
	h.abstain(h.takeRequests(), clientwire.Abstention{Reason: certificate.ReasonOverloaded, IsKeySpecific: true, Load: clientwire.Load{IsForgeryHeld: true}})
	h.requireReason(first, certificate.ReasonOverloaded)
	countRequests := func(client string, isForgery bool) int {
		call := &Call{Certificate: first.Certificate, Client: client, Deadline: h.clock.Now().Add(time.Minute), Done: func(*certificate.Result, error) {}}
		call.IsForgery = isForgery && h.NeedsForgeryCheck(call)
		h.Start(call)
		requests := h.takeRequests()
		h.endorse(requests, clientwire.LoadNormal)
		return len(requests)
	}
	require.Equal(t, "the requests of a forgery, a valid call, and another identity's forgery",
		[]int{countRequests("", true), countRequests("", false), countRequests("other", true)}, []int{0, testReplicas, testReplicas})
	h.advanceTime(3 * admission.ForgeryBackoff / 2)
	require.Equal(t, "the requests of a later forgery", countRequests("", true), testReplicas)
}

func TestOneOwnerCannotMakeACallAForgery(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.abstain(requests[:1], clientwire.Abstention{Reason: certificate.ReasonOverloaded, IsKeySpecific: true, Load: clientwire.Load{IsForgeryHeld: true}})
	h.abstain(requests[1:], noMajority)
	require.Equal(t, "isDone and IsForgery", []bool{call.isDone, call.IsForgery}, []bool{true, false})
}
