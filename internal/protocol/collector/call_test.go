package collector

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var (
	noMajority = clientwire.Abstention{Reason: certificate.ReasonNoMajority}
	rejection  = clientwire.Abstention{Rejection: "the identity is revoked"}
)

func requireError(t *testing.T, call *testCall, expected error) {
	t.Helper()
	if !call.isDone || call.result != nil || !errors.Is(call.err, expected) {
		t.Fatalf("the call has isDone %t, result %+v and error %v, expected the error %v", call.isDone, call.result, call.err, expected)
	}
}

func TestVerdictNeedsThreeDistinctOwners(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(true, time.Minute)
	requests := h.takeRequests()
	h.endorse([]request{requests[0], requests[0], requests[4], requests[4]}, clientwire.LoadNormal)
	require.Equal(t, "isDone after two owners have each voted twice", call.isDone, false)
	h.endorse(requests[2:3], clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
	_, hasTimer := h.GetNextTick()
	require.Equal(t, "hasTimer of an idle collector", hasTimer, false)
}

func TestVotesOfAnEndedAttemptDoNotCountInTheNext(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(true, time.Minute)
	first := h.takeRequests()
	h.advanceTime(AttemptTimeout)
	h.answerLookups(h.takeRequests())
	h.endorse(h.waitForRequests()[:2], clientwire.LoadNormal)
	h.endorse(first, clientwire.LoadNormal)
	require.Equal(t, "isDone", call.isDone, false)
}

func TestCallEndsExactlyAtItsDeadline(t *testing.T) {
	for _, timeout := range []time.Duration{time.Millisecond, AttemptTimeout, AttemptTimeout + time.Millisecond, time.Minute} {
		for _, isCoordinated := range []bool{false, true} {
			h := newConnectedHarness(t)
			h.IsCoordinated = isCoordinated
			call := h.startCall(true, timeout)
			h.advanceTime(timeout - 1)
			require.Equal(t, "isDone before the deadline", call.isDone, false)
			h.advanceTime(1)
			requireError(t, call, context.DeadlineExceeded)
			cause, _, _ := strings.Cut(call.err.Error(), " (group 0; unreachable: ")
			require.Equal(t, "the error", cause, context.DeadlineExceeded.Error())
		}
	}
}

func TestDeadlineReportsTheLastHoldOrError(t *testing.T) {
	h := newConnectedHarness(t)
	held := h.startCall(true, time.Second)
	h.abstain(h.takeRequests(), clientwire.Abstention{Reason: certificate.ReasonOverloaded})
	h.advanceTime(time.Second)
	h.requireReason(held, certificate.ReasonOverloaded)

	h = newConnectedHarness(t)
	failed := h.startCall(true, time.Second)
	h.closeLinks(h.takeRequests())
	h.advanceTime(time.Second) // the second attempt gets no answer
	if requireError(t, failed, context.DeadlineExceeded); !strings.Contains(failed.err.Error(), "connection refused") {
		t.Errorf("the error is %q, expected it to name the refused connection", failed.err)
	}
}

func TestExpiredCallSendsNothing(t *testing.T) {
	h := newConnectedHarness(t)
	requireError(t, h.startCall(true, 0), context.DeadlineExceeded)
	require.Equal(t, "the number of requests", len(h.requests), 0)
}

func TestCancelAndCloseEndACallOnceInEveryState(t *testing.T) {
	for state, start := range map[string]func(*harness) *testCall{
		"lookup":  func(h *harness) *testCall { return h.startCallInEpoch(2, true, time.Minute) },
		"attempt": func(h *harness) *testCall { return h.startCall(true, time.Minute) },
		"retry delay": func(h *harness) *testCall {
			call := h.startCall(true, time.Minute)
			h.closeLinks(h.takeRequests())
			return call
		},
		"backlog": func(h *harness) *testCall {
			h.startCall(false, time.Minute)
			h.closeLinks(h.takeRequests())
			return h.startCall(true, time.Minute)
		},
	} {
		for _, cause := range []error{context.Canceled, net.ErrClosed} {
			t.Run(state+"/"+cause.Error(), func(t *testing.T) {
				h := newConnectedHarness(t)
				call := start(h)
				if errors.Is(cause, net.ErrClosed) {
					h.Close()
				}
				h.Cancel(&call.Call, context.Canceled)
				h.endEvent()
				requireError(t, call, cause)
				call.Certificate = nil // any later use panics
				requests := h.takeRequests()
				h.answerLookups(selectRequests[*clientwire.Lookup](requests))
				h.endorse(selectRequests[*clientwire.VoteRequest](requests), clientwire.LoadNormal)
				h.advanceTime(time.Hour)
				require.Equal(t, "the number of later requests", len(h.requests), 0)
				require.Equal(t, "the number of timers and attempts", len(h.clock.ListHandlers())+len(h.attempts.byID), 0)
			})
		}
	}
}

func TestRejectionIsFinalUnlessOtherOwnersServeTheCall(t *testing.T) {
	h := newConnectedHarness(t)
	rejected := h.startCall(true, time.Minute)
	requests := h.takeRequests()
	h.endorse(requests[:2], clientwire.LoadNormal)
	h.abstain(requests[2:], rejection)
	requireError(t, rejected, ErrRejected)

	retried := h.startCall(true, time.Minute)
	requests = h.takeRequests()
	h.abstain(requests[:1], rejection)
	h.abstain(requests[1:3], noMajority)
	require.Equal(t, "isDone after one owner's rejection", retried.isDone, false)
	h.answerLookups(h.takeRequests())
	h.endorse(h.waitForRequests(), clientwire.LoadNormal)
	h.requireReason(retried, certificate.ReasonQuorumMet)

	alone := h.startCall(true, time.Minute)
	requests = h.takeRequests()
	h.closeLinks(requests[1:])
	h.abstain(requests[:1], rejection)
	requireError(t, alone, ErrRejected)
}

func TestFalseVotesCannotProlongARepair(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	requests, sentCount := h.takeRequests(), 0
	h.closeLinks(requests[3:])
	for requests = requests[:3]; len(requests) > 0; requests = h.takeRequests() {
		for _, to := range requests {
			vote := h.buildEndorsement(to)
			if sentCount++; to.link.Node == 0 {
				vote.Threshold, vote.Checkpoint.Size = 2, 1<<60
			}
			h.reply(to, vote)
		}
	}
	h.requireReason(call, certificate.ReasonNoMajority)
	require.Equal(t, "the number of requests", sentCount, 1+2*clientwire.MaxRequestsPerAttempt)
}

func TestCoordinatorIsAbandonedOnlyWhenUnresponsive(t *testing.T) {
	h := newConnectedHarness(t)
	h.IsCoordinated = true
	slow := h.startCall(false, time.Minute)
	require.Equal(t, "the number of requests", len(h.takeRequests()), 1)
	for range 3 {
		h.advanceTime(linkpool.CoordinatorTimeout / 2)
		h.startCall(false, time.Minute)
		to := h.takeRequests()[0]
		h.deliverFrame(to.link, codec.Append(nil, &clientwire.Response{ID: to.id, Result: new(certificate.NewHold(certificate.ReasonOverloaded))}))
	}
	lastAnswerAt := h.clock.Now()
	h.endorse(h.waitForRequests(), clientwire.LoadNormal)
	h.requireReason(slow, certificate.ReasonQuorumMet)
	if elapsed := h.clock.Now().Sub(lastAnswerAt); elapsed < linkpool.CoordinatorTimeout || elapsed >= 2*linkpool.CoordinatorTimeout {
		t.Errorf("the call asked for votes after %v without an answer, expected %v to %v", elapsed, linkpool.CoordinatorTimeout, 2*linkpool.CoordinatorTimeout)
	}
}
