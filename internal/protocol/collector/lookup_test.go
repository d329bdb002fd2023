package collector

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/lookup"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestCallsShareALookupThatEndsAtItsFirstReply(t *testing.T) {
	h := newHarness(t, 0, testReplicas)
	h.startCalls(10)
	lookups := h.takeRequests()
	require.Equal(t, "the number of lookup requests", len(lookups), lookup.FanOut)
	h.answerLookups(lookups[2:])
	require.Equal(t, "the number of open attempts", h.CountOpenAttempts(), 10)
}

func TestLookupFindsTheOneVerifierThatAnswers(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCallInEpoch(2, true, time.Minute)
	for h.CountOpenAttempts() == 0 {
		// Node 7 is no seed, and has never been asked.
		h.answerLookups(slices.DeleteFunc(h.waitForRequests(), func(to request) bool { return h.getNode(to.link) != 7 }))
	}
	h.answerRounds(1, clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestUnknownCommitteeIsAHoldAtOnce(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCallInEpoch(2, false, time.Minute)
	h.abstain(h.takeRequests()[:1], clientwire.Abstention{Reason: certificate.ReasonUnknownCommittee})
	h.requireReason(call, certificate.ReasonUnknownCommittee)
}

func TestRejectedLookupIsReportedAlthoughASeedIsDown(t *testing.T) {
	h := newHarness(t, testReplicas, testReplicas)
	call := h.startCall(true, time.Minute)
	lookups := h.takeRequests()
	h.abstain(lookups[:2], rejection)
	h.closeLinks(lookups[2:])
	requireError(t, call, ErrRejected)
}

func TestOneRejectedLookupDoesNotEndACall(t *testing.T) {
	h := newHarness(t, testReplicas, testReplicas)
	call := h.startCall(false, time.Minute)
	lookups := h.takeRequests()
	h.abstain(lookups[:2], noMajority)
	h.abstain(lookups[2:], rejection)
	h.requireReason(call, certificate.ReasonNoMajority)
}

func TestGroupSizeOtherThanFiveNeedsACertificate(t *testing.T) {
	for _, replicas := range []int{1, 3, 6} {
		h := newHarness(t, 0, testReplicas)
		h.replicas = replicas
		call := h.startCall(false, time.Minute)
		h.answerLookups(h.takeRequests())
		require.ErrorContains(t, call.err, "identity renew")
	}
}

func TestFalseGroupSizeDoesNotMakeThreeOfSixVotesAVerdict(t *testing.T) {
	h := newHarness(t, 0, 6)
	call := h.startCall(false, time.Minute)
	h.answerLookups(h.takeRequests()[:1])
	require.Equal(t, "the assumed size", h.Directory.GetLayout().Replicas, 5)
	h.replicas = 6
	h.endorse(h.takeRequests(), clientwire.LoadNormal)
	require.ErrorContains(t, call.err, "invalid vote")
}

func TestMisroutedCallLooksItsEpochUpAgain(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(true, time.Minute)
	h.abstain(h.takeRequests(), clientwire.Abstention{IsMisrouted: true})
	for _, to := range h.waitForRequests() {
		reply := h.buildLookupReply(to)
		reply.Placements[0].Stripes = topology.Stripes{1}
		h.reply(to, reply)
	}
	requests := h.waitForRequests()
	require.Equal(t, "the first owner", requests[0].link.Node, testReplicas)
	h.endorse(requests, clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestRefreshReadsAllPages(t *testing.T) {
	h := newHarness(t, testReplicas, testReplicas)
	outcome := errors.New("done was not called")
	h.Refresh(func(err error) { outcome = err })
	for page := range uint32(3) {
		to := h.takeRequests()[0]
		require.Equal(t, "FirstEpochID", to.message.(*clientwire.Lookup).FirstEpochID, page)
		reply := h.buildLookupReply(to)
		reply.NextEpochID, reply.EpochCount = page+1, 3
		h.reply(to, reply)
	}
	h.requireNoError(outcome)
}

// A revoked node that still runs answers first, and hides the address book that revokes it.
func TestRevokedNodeCannotHideItsRevocation(t *testing.T) {
	for _, isCoordinated := range []bool{false, true} {
		for revoked := range topology.NodeID(testReplicas) {
			h := newHarnessWithSeeds(t, testReplicas, revoked.String())
			h.IsCoordinated = isCoordinated
			interval := directory.MinRefreshInterval
			if isCoordinated {
				interval = directory.MaxRefreshInterval // a coordinator's response has no address book version
			}
			for range 10 {
				h.startCall(false, time.Minute)
				h.answerAsMeshThatRevoked(revoked)
				h.advanceTime(interval)
			}
			if h.Directory.CheckKey(revoked, 0) == nil {
				t.Fatalf("isCoordinated %t: the client still trusts %s after 10 refresh intervals", isCoordinated, revoked)
			}
			h.startCall(false, time.Minute)
			h.startCallInEpoch(2, false, time.Minute)
			for _, to := range h.takeRequests() {
				if to.link.IsConnected() && to.link.Node == revoked {
					t.Errorf("isCoordinated %t: %T went to %s on the connection with its revoked key", isCoordinated, to.message, revoked)
				}
			}
		}
	}
}

func (h *harness) answerAsMeshThatRevoked(revoked topology.NodeID) {
	for len(h.requests) > 0 {
		requests := h.takeRequests()
		if index := slices.IndexFunc(requests, func(to request) bool { return h.getNode(to.link) == revoked }); index > 0 {
			requests[0], requests[index] = requests[index], requests[0]
		}
		for _, to := range requests {
			h.addressBookVersion, h.minKeyGenerations = 2, map[topology.NodeID]topology.KeyGeneration{revoked: 2}
			if h.getNode(to.link) == revoked {
				h.addressBookVersion, h.minKeyGenerations = 1, nil
			}
			switch _, isLookup := to.message.(*clientwire.Lookup); {
			case h.Directory.CheckKey(h.getNode(to.link), 0) != nil:
				h.closeLinks([]request{to})
			case isLookup:
				h.answerLookups([]request{to})
			case to.message == nil:
				h.deliverFrame(to.link, codec.Append(nil, &clientwire.Response{ID: to.id, Result: &certificate.Result{Verdict: certificate.VerdictAccept}}))
			default:
				h.endorse([]request{to}, clientwire.LoadNormal)
			}
		}
	}
}

func TestCoordinatedClientRefreshesOnceAfterALookupLinkCloses(t *testing.T) {
	h := newHarness(t, testReplicas, testReplicas)
	h.IsCoordinated = true
	h.Refresh(func(error) {})
	lookups := h.takeRequests()
	h.answerLookups(lookups)
	countLookups := func() int {
		h.advanceTime(directory.MinRefreshInterval)
		call, to := h.startCall(false, time.Minute), h.takeRequests()[0]
		result := &certificate.Result{Verdict: certificate.VerdictAccept, Reason: certificate.ReasonQuorumMet}
		h.deliverFrame(to.link, codec.Append(nil, &clientwire.Response{ID: to.id, Result: result}))
		h.requireReason(call, certificate.ReasonQuorumMet)
		sent := h.takeRequests()
		h.answerLookups(sent)
		return len(sent)
	}
	require.Equal(t, "lookups while all links are open", countLookups(), 0)
	h.closeLinks(lookups[:1])
	require.Equal(t, "lookups after a link has closed", countLookups(), 1)
	require.Equal(t, "lookups after that refresh", countLookups(), 0)
}

// startCallsAfterAnUnansweredLookup starts calls for count unknown epochs.
func (h *harness) startCallsAfterAnUnansweredLookup(count int) (calls []*testCall) {
	h.startCallInEpoch(2, false, time.Minute)
	h.advanceTime(AttemptTimeout)
	h.takeRequests()
	for index := range count {
		calls = append(calls, h.startCallInEpoch(uint64(3+index), true, time.Minute))
	}
	return calls
}

func countLookups(requests []request) int {
	ids := make(map[clientwire.RequestID]bool)
	for _, to := range selectRequests[*clientwire.Lookup](requests) {
		ids[to.id] = true
	}
	return len(ids)
}

func TestUnansweredLookupsRunOneAtATime(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCallsAfterAnUnansweredLookup(100)
	h.advanceTime(10*AttemptTimeout - time.Millisecond)
	require.Equal(t, "the number of lookups in ten timeouts", countLookups(h.takeRequests()), 10)
}

func TestAnyAnswerStartsTheLookupsThatWait(t *testing.T) {
	for name, answer := range map[string]func(*harness, []request){
		"a placement": (*harness).answerLookups,
		"a hold":      func(h *harness, requests []request) { h.abstain(requests, noMajority) },
		"a vote": func(h *harness, _ []request) {
			h.startCall(false, time.Minute)
			h.endorse(h.takeRequests()[:1], clientwire.LoadNormal)
		},
	} {
		h := newConnectedHarness(t)
		h.startCallsAfterAnUnansweredLookup(100)
		answer(h, h.takeRequests())
		require.Equal(t, "the number of lookups after "+name, countLookups(h.takeRequests()), 99)
	}
}

func TestOverduePageSparesTheLookupsOfItsEpochs(t *testing.T) {
	h := newConnectedHarness(t)
	h.Refresh(func(error) {})
	h.endEvent()
	to := h.takeRequests()[0]
	h.advanceTime(2 * AttemptTimeout)
	h.takeRequests()
	page := h.buildLookupReply(to)
	page.Placements = []clientwire.Placement{{Committee: h.startCall(true, 0).Certificate.Committee, Epoch: 2, Stripes: topology.Stripes{0}}}
	page.NextEpochID, page.EpochCount = 2, 2
	h.reply(to, page)
	h.startCallInEpoch(2, true, time.Minute)
	require.Equal(t, "the number of lookups and attempts", []int{countLookups(h.takeRequests()), h.CountOpenAttempts()}, []int{0, 1})
	require.Equal(t, "the first epoch ID of the next page", h.Directory.BuildPageRequest().FirstEpochID, 2)
}

func TestLookupTargetsAreListedOnlyAfterAChange(t *testing.T) {
	h := newConnectedHarness(t)
	unchanged := []clientwire.Node{h.Directory.GetNode(0)}
	require.Equal(t, "the allocations after a report without a change", testing.AllocsPerRun(10, func() {
		h.Directory.SetNodes(h.Directory.GetAddressBookVersion(0), unchanged)
		h.Directory.ListLookupTargets()
	}), 0)
	h.Directory.SetReloadedSeeds([]string{"added:1"})
	_, seeds := h.Directory.ListLookupTargets()
	require.Equal(t, "the seeds after a reload", seeds, []string{"added:1"})
	h.Directory.SetNodes(100, []clientwire.Node{{ID: 100, Endpoint: "added:1"}})
	_, seeds = h.Directory.ListLookupTargets()
	require.Equal(t, "the number of seeds that no node has", len(seeds), 0)
}
