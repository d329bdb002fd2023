package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/flow"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func newDeclinedHarness(t *testing.T) *harness {
	h := newConnectedHarness(t)
	_, required := h.startDeclinedCall()
	h.endorse(required, clientwire.LoadNormal)
	return h
}

func TestBusyOwnersGetNoOptionalRequestsForSomeAttempts(t *testing.T) {
	h := newDeclinedHarness(t)
	for range flow.DeclineAttemptCount {
		call := h.startCall(false, time.Minute)
		required, _ := h.requireVoteRequests(3, 0)
		h.endorse(required, clientwire.LoadNormal)
		h.requireReason(call, certificate.ReasonQuorumMet)
	}
	h.startCall(false, time.Minute)
	h.requireVoteRequests(3, 2)
}

func TestDeclineExpires(t *testing.T) {
	h := newDeclinedHarness(t)
	h.advanceTime(flow.DeclineRetention)
	h.startCall(false, time.Minute)
	h.requireVoteRequests(3, 2)
}

func TestSkippedOwnersReplaceUnresponsiveOnes(t *testing.T) {
	for name, voteCount := range map[string]int{"two are unresponsive": 1, "one is unresponsive": 2} {
		t.Run(name, func(t *testing.T) {
			h := newDeclinedHarness(t)
			call := h.startCall(false, time.Minute)
			required, _ := h.requireVoteRequests(3, 0)
			h.endorse(required[:voteCount], clientwire.LoadNormal)
			h.advanceTime(minHedgeDelay)
			further, _ := h.requireVoteRequests(3-voteCount, 0)
			h.endorse(further, clientwire.LoadNormal)
			h.requireReason(call, certificate.ReasonQuorumMet)
		})
	}
}

func TestHedgeIsRepeatedIfItsOwnerIsUnresponsiveToo(t *testing.T) {
	h := newDeclinedHarness(t)
	call := h.startCall(false, time.Minute)
	h.endorse(h.takeRequests()[:2], clientwire.LoadNormal)
	h.advanceTime(minHedgeDelay)
	h.requireVoteRequests(1, 0)
	h.advanceTime(minHedgeDelay)
	second, _ := h.requireVoteRequests(1, 0)
	h.endorse(second, clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestHedgeFollowsTheUsualLatency(t *testing.T) {
	const latency = 40 * time.Millisecond
	h := newDeclinedHarness(t)
	h.groups[0].RecordLatency(latency)
	h.startCall(false, time.Minute)
	h.endorse(h.takeRequests()[:2], clientwire.LoadNormal)
	h.advanceTime(hedgeLatencyFactor*latency - 1)
	h.requireVoteRequests(0, 0)
	h.advanceTime(1)
	h.requireVoteRequests(1, 0)
}

func TestHedgePrecedesTheAttemptTimeoutInASlowGroup(t *testing.T) {
	for name, test := range map[string]struct{ usualLatency, voteDelay time.Duration }{
		"the usual latency is high": {usualLatency: 600 * time.Millisecond},
		"the first votes are late":  {voteDelay: 1300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			h := newDeclinedHarness(t)
			h.groups[0].RecordLatency(test.usualLatency)
			call := h.startCall(false, time.Minute)
			required, _ := h.requireVoteRequests(3, 0)
			h.advanceTime(test.voteDelay)
			h.endorse(required[:2], clientwire.LoadNormal)
			h.advanceTime((timing.AttemptTimeout-test.voteDelay)/2 - 1)
			h.requireVoteRequests(0, 0)
			h.advanceTime(1)
			hedge, _ := h.requireVoteRequests(1, 0)
			h.endorse(hedge, clientwire.LoadNormal)
			h.requireReason(call, certificate.ReasonQuorumMet)
		})
	}
}

// runSlowRounds answers each attempt after latency, and returns the time between the attempts.
func (h *harness) runSlowRounds(roundCount int, latency time.Duration, load clientwire.Load) (gapSum time.Duration) {
	for range roundCount {
		start := h.clock.Now()
		requests := selectRequests[*clientwire.VoteRequest](h.waitForRequests())
		gapSum += h.clock.Now().Sub(start)
		h.advanceTime(latency)
		h.endorse(requests, load)
	}
	return gapSum
}

func TestCongestionSeparatesAttemptsUntilItEnds(t *testing.T) {
	const latency = 100 * time.Millisecond
	h := newConnectedHarness(t)
	h.startCalls(2000)
	if gapSum := h.runSlowRounds(40, latency, clientwire.LoadCongested); gapSum < 10*time.Second {
		t.Errorf("40 congested round trips have gaps of %v, expected at least 10s", gapSum)
	}
	h.runSlowRounds(20, 0, clientwire.LoadNormal)
	require.Equal(t, "the gaps of 10 later round trips", h.runSlowRounds(10, 0, clientwire.LoadNormal), 0)
}

func TestGapStartsAtTheSecondSignalAndEndsWithTheBacklog(t *testing.T) {
	h := newConnectedHarness(t)
	runCall := func(load clientwire.Load) (gap time.Duration) {
		h.startCalls(1)
		return h.runSlowRounds(1, 500*time.Millisecond, load)
	}
	runCall(clientwire.LoadCongested)
	require.Equal(t, "the gap after one signal", runCall(clientwire.LoadCongested), 0)
	require.Equal(t, "whether two signals open a gap", runCall(clientwire.LoadNormal) > 0, true)
	require.Equal(t, "the gap after a normal verdict", runCall(clientwire.LoadNormal), 0)
}

func TestAttemptOfAnExpiredCallKeepsItsWindowSlot(t *testing.T) {
	for name, test := range map[string]struct {
		endWait       func(*harness, []request)
		expectedCount int
	}{
		"no answer":   {func(*harness, []request) {}, flow.InitialWindow - 1},
		"late signal": {func(h *harness, sent []request) { h.endorse(sent, clientwire.LoadCongested) }, 1},
		"late vote":   {func(h *harness, sent []request) { h.endorse(sent, clientwire.LoadNormal) }, flow.InitialWindow},
		"closed link": {func(h *harness, sent []request) { h.closeLinks(sent[:1]) }, flow.InitialWindow},
		"timeout":     {func(h *harness, _ []request) { h.advanceTime(timing.AttemptTimeout) }, flow.InitialWindow},
	} {
		h := newConnectedHarness(t)
		h.startCall(false, 100*time.Millisecond)
		h.advanceTime(time.Second)
		test.endWait(h, h.takeRequests())
		h.startCalls(flow.InitialWindow)
		require.Equal(t, name+": the number of open attempts", h.CountOpenAttempts(), test.expectedCount)
	}
}

func TestBusyGroupThatAnswersNothingGetsNoFurtherAttempts(t *testing.T) {
	for name, test := range map[string]struct {
		newHarness    func(*testing.T) *harness
		sendsProofs   bool
		expectedCount int
	}{
		"busy":                 {newDeclinedHarness, false, flow.MaxOverdueCount},
		"not busy":             {newConnectedHarness, false, flow.MaxOverdueCount + 10},
		"waiting for evidence": {newDeclinedHarness, true, flow.MaxOverdueCount + 10},
	} {
		h := test.newHarness(t)
		h.startCalls(flow.MaxOverdueCount)
		h.advanceTime(2 * linkpool.MinStallCheckDelay)
		h.startCalls(10)
		if first := h.takeRequests()[0]; test.sendsProofs {
			h.reply(first, &clientwire.Proofs{ID: first.id})
		}
		require.Equal(t, name+": the number of open attempts", h.CountOpenAttempts(), test.expectedCount)
	}
}

func TestCallAfterAForgeryAsksOnlyAMajority(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	for _, sent := range h.takeRequests() {
		vote := h.buildEndorsement(sent)
		vote.Verdict, vote.Reason, vote.Threshold = certificate.VerdictRefuse, certificate.ReasonBelowThreshold, 2
		h.reply(sent, vote)
	}
	h.requireReason(call, certificate.ReasonBelowThreshold)
	h.startCall(false, time.Minute)
	required, _ := h.requireVoteRequests(3, 0)
	h.endorse(required, clientwire.LoadNormal)
	h.startCall(false, time.Minute)
	h.requireVoteRequests(3, 2)
}

func TestHeldBurstOpensNoGap(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCalls(100)
	requests := h.takeRequests()
	h.endorse(requests[:flow.MaxOverdueCount*testReplicas], clientwire.LoadNormal)
	h.advanceTime(400 * time.Millisecond)
	h.abstain(requests[flow.MaxOverdueCount*testReplicas:], clientwire.Abstention{Reason: certificate.ReasonOverloaded, Load: clientwire.LoadShed})
	require.Equal(t, "the gap", h.groups[0].flows.GetStatuses()[""].Gap, 0)
}

func TestFastVerdictTakesTheSignalOnlyFromItsLastVote(t *testing.T) {
	const normal, congested = clientwire.LoadNormal, clientwire.LoadCongested
	for name, test := range map[string]struct {
		earlyLoad, lastLoad clientwire.Load
		latency             time.Duration
		isSlowed            bool
	}{
		"two owners lie and answer first": {congested, normal, time.Millisecond, false},
		"the verdict is slow":             {congested, normal, minCongestedLatency, true},
		"the slowest owner is congested":  {normal, congested, time.Millisecond, true},
	} {
		h := newConnectedHarness(t)
		for range 10 {
			h.startCalls(1)
			requests := selectRequests[*clientwire.VoteRequest](h.waitForRequests())
			h.endorse(requests[:2], test.earlyLoad)
			h.advanceTime(test.latency)
			h.endorse(requests[2:], test.lastLoad)
		}
		h.startCalls(2)
		require.Equal(t, name+": whether a call waits", h.CountOpenAttempts() < 2, test.isSlowed)
	}
}
