package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// busyLoad paces a client with a gap of 100 ms.
var busyLoad = clientwire.Load{QueueTime: 100 * time.Millisecond, FairGap: 100 * time.Millisecond, IsHeavy: true}

// newPacedHarness returns a collector whose last call was declined by two owners, and decided by three busy ones.
func newPacedHarness(t *testing.T) *harness {
	h := newConnectedHarness(t)
	_, required := h.startDeclinedCall()
	h.endorse(required, busyLoad)
	return h
}

func TestPacedBacklogSendsABatchToOneMajority(t *testing.T) {
	h := newPacedHarness(t)
	h.startCalls(100)
	h.advanceTime(4*busyLoad.FairGap - 1)
	h.requireVoteRequests(0, 0)
	h.advanceTime(1)
	required, _ := h.takeVoteRequests()
	counts := make(map[*Link]int)
	for _, sent := range required {
		counts[sent.link]++
		require.Equal(t, "IsBacklogged", sent.message.(*clientwire.VoteRequest).IsBacklogged, true)
	}
	require.Equal(t, "the numbers of required requests and of their owners", []int{len(required), len(counts)}, []int{4 * 3, 3})
}

func TestOmittedOwnerReplacesOneThatFails(t *testing.T) {
	h := newPacedHarness(t)
	call := h.startCall(false, time.Minute)
	h.advanceTime(busyLoad.FairGap)
	required, _ := h.requireVoteRequests(3, 0)
	h.abstain(required[:1], noMajority)
	replacement, _ := h.requireVoteRequests(1, 0)
	h.endorse(append(replacement, required[1:]...), busyLoad)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestPacedCallWaitsLongerForABusyOwner(t *testing.T) {
	h := newPacedHarness(t)
	h.startCall(false, time.Minute)
	h.advanceTime(busyLoad.FairGap)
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
	h.requireVoteRequests(0, 0)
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
