package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/lookup"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var unknownCommittee = clientwire.Abstention{Reason: certificate.ReasonUnknownCommittee}

func TestFailureOfOneKeyDoesNotPauseItsGroup(t *testing.T) {
	for _, abstention := range []clientwire.Abstention{{IsMisrouted: true}, {Reason: certificate.ReasonNoMajority, IsKeySpecific: true}} {
		h := newConnectedHarness(t)
		h.startCall(false, time.Minute)
		h.abstain(h.takeRequests(), abstention)
		require.Equal(t, "the flow's failure", h.getFlowStatus().PauseCause, outcome.Outcome{})
	}
}

func TestMisroutedCallWithoutRetriesGetsAVerdict(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	h.abstain(h.takeRequests(), clientwire.Abstention{IsMisrouted: true})
	h.answerLookups(h.takeRequests())
	h.endorse(h.takeRequests(), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestCallThatReachedOwnersDoesNotReportAnUnknownCommittee(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCallInEpoch(2, true, time.Second)
	h.abstain(h.takeRequests(), unknownCommittee)
	h.answerLookups(h.waitForRequests())
	h.endorse(h.takeRequests()[:2], clientwire.LoadNormal)
	h.advanceTime(time.Second)
	h.requireReason(call, certificate.ReasonNoMajority)
}

func TestUnknownCommitteeAnswersOnlyCallsFromBeforeTheLookup(t *testing.T) {
	h := newConnectedHarness(t)
	early, late := h.startCallInEpoch(2, false, time.Minute), h.startCallInEpoch(2, false, time.Minute)
	h.abstain(h.takeRequests(), unknownCommittee)
	h.requireReason(early, certificate.ReasonUnknownCommittee)
	h.answerLookups(h.takeRequests())
	h.endorse(h.takeRequests(), clientwire.LoadNormal)
	h.requireReason(late, certificate.ReasonQuorumMet)
}

func TestSilentGroupDoesNotBlockALookup(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCallInEpoch(2, false, time.Minute)
	h.advanceTime(lookup.HedgeDelay)
	h.answerLookups(slices.DeleteFunc(h.takeRequests(), func(to request) bool { return h.getNode(to.link) < testReplicas }))
	require.Equal(t, "the number of open attempts", h.CountOpenAttempts(), 1)
}

func TestRefreshContinuesAfterItsFirstSeedsFail(t *testing.T) {
	h, isRefreshed := newHarness(t, testReplicas, testReplicas), false
	h.Refresh(func(err error) { isRefreshed = err == nil })
	h.closeLinks(h.takeRequests())
	h.answerLookups(h.takeRequests())
	require.Equal(t, "isRefreshed", isRefreshed, true)
}

func TestLinksToSeedsBecomeOwnersLinks(t *testing.T) {
	require.Equal(t, "the number of links", len(newConnectedHarness(t).links), testReplicas)
}

func TestOneVoteLeadsToTheMovedOwners(t *testing.T) {
	h := newConnectedHarness(t)
	for id := topology.NodeID(1); id < testReplicas; id++ {
		h.Directory.SetNodes(h.addressBookVersion, []clientwire.Node{{ID: id, Endpoint: "old-" + id.String()}})
	}
	h.addressBookVersion++
	call := h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.closeLinks(requests[3:]) // The other old addresses are silent.
	h.endorse(requests[:1], clientwire.LoadNormal)
	h.answerLookups(h.takeRequests())
	requests = h.takeRequests()
	require.Equal(t, "the number of repeated requests", len(requests), testReplicas-1)
	h.endorse(requests, clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestTimeoutAtTheCallersDeadlineRefreshesTheAddresses(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, AttemptTimeout)
	h.advanceTime(AttemptTimeout)
	require.Equal(t, "the number of lookups", len(selectRequests[*clientwire.Lookup](h.takeRequests())), 1)
}

func TestVoteDoesNotCountBesideOnesThatKnowItsRevocation(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.endorse(requests[:1], clientwire.LoadNormal)
	h.addressBookVersion, h.minKeyGenerations = 2, map[topology.NodeID]topology.KeyGeneration{0: 2}
	h.endorse(requests[1:3], clientwire.LoadNormal)
	h.answerLookups(h.takeRequests())
	h.advanceTime(AttemptTimeout)
	h.requireReason(call, certificate.ReasonNoMajority)
}

func TestCertifiedGroupSizeNeedsNoFurtherEndpoint(t *testing.T) {
	h := newHarness(t, 0, 6)
	h.startCall(false, time.Minute)
	to := h.takeRequests()[0]
	reply := h.buildLookupReply(to)
	reply.Replicas = 2
	h.requireNoError(h.Directory.GroupSize.AddCertified(h.getNode(to.link), topology.Layout{Replicas: reply.Replicas}))
	h.reply(to, reply)
	require.Equal(t, "the number of open attempts", h.CountOpenAttempts(), 1)
}

func TestAnnouncementLeadsToTheReplacedOwners(t *testing.T) {
	h := newConnectedHarness(t)
	for id := topology.NodeID(1); id < testReplicas; id++ {
		h.Directory.SetNodes(h.addressBookVersion, []clientwire.Node{{ID: id, Endpoint: "old-" + id.String()}})
	}
	h.addressBookVersion++
	h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.closeLinks(requests[3:]) // The other old addresses are silent.
	announcement := h.buildLookupReply(request{id: clientwire.AnnouncementID, message: new(clientwire.Lookup)})
	h.reply(requests[0], announcement)
	h.endorse(requests[:1], clientwire.LoadNormal)
	require.Equal(t, "the number of repeated requests", len(selectRequests[*clientwire.VoteRequest](h.takeRequests())), testReplicas-1)
}
