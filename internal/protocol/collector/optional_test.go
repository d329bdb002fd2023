package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var decline = clientwire.Abstention{IsDeclined: true}

// takeVoteRequests returns the requests for votes that were sent, by kind.
func (h *harness) takeVoteRequests() (required, optional []request) {
	for _, sent := range selectRequests[*clientwire.VoteRequest](h.takeRequests()) {
		if sent.message.(*clientwire.VoteRequest).IsOptional {
			optional = append(optional, sent)
		} else {
			required = append(required, sent)
		}
	}
	return required, optional
}

func (h *harness) requireVoteRequests(requiredCount, optionalCount int) (required, optional []request) {
	h.t.Helper()
	required, optional = h.takeVoteRequests()
	require.Equal(h.t, "the numbers of required and optional requests", []int{len(required), len(optional)}, []int{requiredCount, optionalCount})
	return required, optional
}

// startDeclinedCall returns a call without retries whose optional requests were declined.
func (h *harness) startDeclinedCall() (call *testCall, required []request) {
	call = h.startCall(false, time.Minute)
	required, optional := h.requireVoteRequests(3, 2)
	h.abstain(optional, decline)
	return call, required
}

func TestDeclinedRequestsAreNotRepeatedWhileAllOwnersAreEquallySlow(t *testing.T) {
	h := newConnectedHarness(t)
	call, required := h.startDeclinedCall()
	h.advanceTime(4 * admission.FallbackDelay)
	h.endorse(required[:1], clientwire.LoadNormal)
	h.advanceTime(3 * admission.FallbackDelay)
	h.endorse(required[1:], clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
	h.requireVoteRequests(0, 0)
	require.Equal(t, "whether the window has shrunk", h.getFlowStatus().WindowSize < admission.InitialWindow, false)
}

func TestDeclinedRequestsAreRepeatedWhenNeeded(t *testing.T) {
	// Each case leaves the first required owner's endorsement as the only usable vote.
	for name, failOwners := range map[string]func(*harness, []request){
		"unresponsive": func(h *harness, _ []request) { h.advanceTime(admission.FallbackDelay) },
		"disconnected": (*harness).closeLinks,
		"recovering": func(h *harness, requests []request) {
			h.abstain(requests, clientwire.Abstention{Reason: certificate.ReasonNoMajority})
		},
		"false decline": func(h *harness, requests []request) { h.abstain(requests, decline) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			call, required := h.startDeclinedCall()
			h.endorse(required[:1], clientwire.LoadNormal)
			failOwners(h, required[1:])
			repeated, _ := h.requireVoteRequests(2, 0)
			h.endorse(repeated, clientwire.LoadNormal)
			h.requireReason(call, certificate.ReasonQuorumMet)
		})
	}
}

func TestDeclinedOwnersResolveADisagreement(t *testing.T) {
	h := newConnectedHarness(t)
	call, required := h.startDeclinedCall()
	falseVote := h.buildEndorsement(required[0])
	falseVote.Threshold++
	h.reply(required[0], falseVote)
	h.endorse(required[1:], clientwire.LoadNormal)
	repeated, _ := h.requireVoteRequests(2, 0)
	h.endorse(repeated[:1], clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestAttemptKeepsItsDeadlineAfterTheFallback(t *testing.T) {
	h := newConnectedHarness(t)
	call, required := h.startDeclinedCall()
	h.endorse(required[:1], clientwire.LoadNormal)
	h.advanceTime(AttemptTimeout - 1)
	require.Equal(t, "isDone before the deadline", call.isDone, false)
	h.advanceTime(1)
	h.requireReason(call, certificate.ReasonNoMajority)
}

func TestUnresponsiveOwnersGetOnlyOptionalRequests(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	h.endorse(h.takeRequests()[2:], clientwire.LoadNormal)
	for range 20 {
		call := h.startCall(false, time.Minute)
		required, optional := h.requireVoteRequests(3, 2)
		require.Equal(t, "the optional owners", []string{optional[0].link.Endpoint, optional[1].link.Endpoint}, []string{"node-0", "node-1"})
		h.endorse(required, clientwire.LoadNormal)
		h.requireReason(call, certificate.ReasonQuorumMet)
	}
}
