package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/flow"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// congestedLoad is that of an owner whose share for each identity is one request a second.
var congestedLoad = clientwire.Load{QueueTime: time.Second, FairGap: time.Second, IsHeavy: true}

func (h *harness) startCalls(count int) (calls []*testCall) {
	for range count {
		calls = append(calls, h.startCall(true, time.Hour))
	}
	return calls
}

// answerRounds endorses all open requests, roundCount times.
func (h *harness) answerRounds(roundCount int, load clientwire.Load) {
	for range roundCount {
		h.endorse(h.takeRequests(), load)
	}
}

func TestFullWindowSendsTheOldestCallNextUnlessThatHasWaitedLong(t *testing.T) {
	for waitTime, isNewestFirst := range map[time.Duration]bool{200 * time.Millisecond: false, 300 * time.Millisecond: true} {
		h := newConnectedHarness(t)
		calls := h.startCalls(admission.InitialWindow + 10)
		require.Equal(t, "the number of open attempts", h.CountOpenAttempts(), admission.InitialWindow)
		h.advanceTime(waitTime)
		h.endorse(h.takeRequests()[:testReplicas], clientwire.LoadNormal)
		h.answerRounds(1, clientwire.LoadNormal)
		require.Equal(t, "isDone of the newest waiting call", calls[len(calls)-1].isDone, isNewestFirst)
		require.Equal(t, "isDone of the oldest waiting call", calls[admission.InitialWindow].isDone, !isNewestFirst)
	}
}

func TestWindowShrinksUnderCongestionAndGrowsAgain(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCalls(5000)
	h.answerRounds(20, congestedLoad)
	require.Equal(t, "the number of open attempts under congestion", h.CountOpenAttempts(), 0)
	h.endorse(h.waitForRequests(), clientwire.LoadNormal)
	if h.answerRounds(6, clientwire.LoadNormal); h.CountOpenAttempts() < 100 {
		t.Errorf("%d attempts are open 6 round trips after the congestion, expected at least 100", h.CountOpenAttempts())
	}
}

func TestGroupWithoutAMajorityGetsOneAttemptAtATime(t *testing.T) {
	for name, abstention := range map[string]clientwire.Abstention{
		"recovering": noMajority,
		"shedding":   {Reason: certificate.ReasonOverloaded, Load: congestedLoad},
	} {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			calls := h.startCalls(200)
			failFor := func(duration time.Duration) (attemptCount int) {
				ids := make(map[clientwire.RequestID]bool)
				for end := h.clock.Now().Add(duration); h.clock.Now().Before(end); {
					requests := h.waitForRequests()
					votes := selectRequests[*clientwire.VoteRequest](requests)
					for _, vote := range votes {
						ids[vote.id] = true
					}
					h.answerLookups(selectRequests[*clientwire.Lookup](requests))
					h.abstain(votes, abstention)
				}
				return len(ids)
			}
			failFor(5 * time.Second)
			if count := failFor(20 * time.Second); count < 13 || count > 40 {
				t.Errorf("200 calls made %d attempts in 20 s, expected 13 to 40", count)
			}
			for start := h.clock.Now(); slices.ContainsFunc(calls, func(call *testCall) bool { return !call.isDone }); {
				requests := h.waitForRequests()
				h.answerLookups(selectRequests[*clientwire.Lookup](requests))
				h.endorse(selectRequests[*clientwire.VoteRequest](requests), clientwire.LoadNormal)
				if elapsed := h.clock.Now().Sub(start); elapsed > 3*timing.MaxRetryDelay/2 {
					t.Fatalf("a call is still open %v after the group recovered", elapsed)
				}
			}
		})
	}
}

func TestOverloadedKeyDoesNotPauseItsGroup(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	h.abstain(h.takeRequests(), clientwire.Abstention{Reason: certificate.ReasonOverloaded})
	h.startCalls(10)
	require.Equal(t, "the number of open attempts", h.CountOpenAttempts(), 10)
}

func TestBacklogDropsEndedCallsAboveALongOne(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCalls(admission.InitialWindow + 1)
	for range 10_000 {
		h.startCall(true, time.Microsecond)
		h.advanceTime(time.Microsecond)
	}
	if count := h.getFlowStatus().BacklogLength; count > 100 {
		t.Errorf("the backlog has %d elements for one waiting call, expected at most 100", count)
	}
}

func TestUnresponsiveOwnerIsSkippedAndThenDialedAgain(t *testing.T) {
	h := newConnectedHarness(t)
	runCall := func() (unresponsive []request) {
		call := h.startCall(false, time.Minute)
		requests := h.takeRequests()
		h.endorse(requests[:testReplicas-1], clientwire.LoadNormal)
		h.requireReason(call, certificate.ReasonQuorumMet)
		return requests[testReplicas-1:]
	}
	var unanswered []request
	for range 2 * linkpool.MaxLag {
		unanswered = append(unanswered, runCall()...)
	}
	require.Equal(t, "the number of requests to the unresponsive owner", len(unanswered), linkpool.MaxLag+1)
	h.advanceTime(linkpool.LinkTimeout)
	require.Equal(t, "the number of requests when the link closes", len(runCall()), 0)
	h.advanceTime(timing.MaxRetryDelay)
	require.Equal(t, "whether the next request has a new link", runCall()[0].link != unanswered[0].link, true)
}

func TestOwnerThatHasJustFailedIsDialedOnlyIfNeeded(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.closeLinks(requests[3:])
	h.endorse(requests[:3], clientwire.LoadNormal)

	call := h.startCall(false, time.Minute)
	requests = h.takeRequests()
	require.Equal(t, "the number of requests", len(requests), 3)
	h.abstain(requests[:1], noMajority)
	h.endorse(slices.Concat(requests[1:], h.takeRequests()), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestVerifierForgetsTheFlowOfAnIdleClient(t *testing.T) {
	h := newConnectedHarness(t)
	call := &Call{Certificate: h.startCall(true, 0).Certificate, Client: "client/a", Deadline: h.clock.Now().Add(time.Second), Done: func(*certificate.Result, error) {}}
	h.Start(call)
	h.answerRounds(1, clientwire.LoadNormal)
	require.Equal(t, "the number of flows", h.flows.CountFlows(), 2)
	h.advanceTime(flow.Retention)
	require.Equal(t, "the number of flows later", h.flows.CountFlows(), 1)
}
