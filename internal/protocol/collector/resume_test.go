package collector

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestUnresponsiveOwnerGetsOnlyTheRequestsThatNeedIt(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.endorse(requests[:3], clientwire.LoadNormal)
	h.advanceTime(timing.AttemptTimeout)

	call := h.startCall(false, time.Minute)
	requests = h.takeRequests()
	require.Equal(t, "the number of requests", len(requests), 3)
	h.abstain(requests[:1], noMajority)
	further := h.takeRequests()
	require.Equal(t, "the number of further requests", len(further), 1)
	h.endorse(append(requests[1:], further...), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestSpareOwnersAreDialedForOneSlowOwnerButNotForASlowGroup(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.closeLinks(requests[3:])
	h.endorse(requests[:3], clientwire.LoadNormal)

	h.startCall(false, time.Minute)
	requests = h.takeRequests()
	h.advanceTime(10 * linkpool.MinStallCheckDelay)
	require.Equal(t, "the number of further requests before any vote", len(h.takeRequests()), 0)
	h.endorse(requests[:2], clientwire.LoadNormal)
	h.advanceTime(20 * linkpool.MinStallCheckDelay)
	require.Equal(t, "whether a further owner is asked after two votes", len(h.takeRequests()) > 0, true)
}

func TestSpareOwnersAreDialedSoonAfterAVerdictAtTheUsualLatency(t *testing.T) {
	for latency, isExpected := range map[time.Duration]bool{0: true, 2 * linkpool.MinStallCheckDelay: false} {
		h := newConnectedHarness(t)
		h.startCall(false, time.Minute)
		requests := h.takeRequests()
		h.endorse(requests, clientwire.LoadNormal)
		h.closeLinks(requests)
		for range 2 { // The first call dials a majority.
			h.startCall(false, time.Minute)
			h.advanceTime(latency)
			h.endorse(h.takeRequests(), clientwire.LoadNormal)
		}
		h.advanceTime(linkpool.MinSpareDialDelay)
		h.startCall(false, time.Minute)
		require.Equal(t, "whether all owners are asked", h.groups[0].GetOpenSlots() == h.groups[0].GetAllSlots(), isExpected)
	}
}

func TestLinkOutlastsTheDelayOfItsRepliesAfterAPartition(t *testing.T) {
	h := newConnectedHarness(t)
	h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.endorse(requests[1:], clientwire.LoadNormal)
	link := requests[0].link
	for _, h.stalledLinks = range [][]*Link{{link}, {link}, nil} {
		h.advanceTime(linkpool.LinkTimeout)
		h.startCall(false, time.Minute)
		h.endorse(h.takeRequests(), clientwire.LoadNormal)
	}
	require.Equal(t, "whether the link is open", link.IsOpen(), true)
}

func TestClientThatIsCutOffDialsLessOftenOverTime(t *testing.T) {
	h := newConnectedHarness(t)
	countDials := func(duration time.Duration) int {
		initialCount := len(h.links)
		for range duration / (50 * time.Millisecond) {
			h.stalledLinks = h.links
			h.advanceTime(50 * time.Millisecond)
		}
		return len(slices.DeleteFunc(slices.Clone(h.links[initialCount:]), func(link *Link) bool { return link.Node != 0 }))
	}
	h.startCall(true, time.Minute)
	if count := countDials(time.Second); count < 2 {
		t.Errorf("an owner is dialed %d times in the first second, expected at least 2", count)
	}
	// Only in this period do attempts wait and run stall checks. Later ones fail at once, after MaxStalledLag requests.
	if count := countDials(5 * time.Second); count < 4 || count > 10 {
		t.Errorf("an owner is dialed %d times in the next 5 s, expected 4 to 10", count)
	}
	if count := countDials(30 * time.Second); count < 15 || count > 40 {
		t.Errorf("an owner is dialed %d times in 30 s, expected 15 to 40", count)
	}
}

func TestRetriesDoNotAccumulateOnAStalledLink(t *testing.T) {
	h := newConnectedHarness(t)
	h.stalledLinks = h.listOpenLinks()
	call := h.startCall(true, time.Hour)
	h.advanceTime(3 * time.Minute)
	requests := selectRequests[*clientwire.VoteRequest](h.takeRequests())
	if maxCount := testReplicas * (linkpool.MaxStalledLag + 1); len(requests) > maxCount {
		t.Fatalf("%d requests wait for the end of the partition, expected at most %d", len(requests), maxCount)
	}
	h.stalledLinks = nil
	h.endorse(requests, clientwire.LoadNormal)
	h.advanceTime(2 * timing.MaxRetryDelay)
	h.endorse(selectRequests[*clientwire.VoteRequest](h.takeRequests()), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}
