package collector

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const queueDelay = 100 * time.Millisecond

// startCongestedCall starts a call that gets three votes after queueDelay. The other three links lose their packets.
func (h *harness) startCongestedCall() (call *testCall, unanswered []request) {
	call = h.startCall(true, time.Minute)
	requests := h.takeRequests()
	h.advanceTime(queueDelay)
	h.endorse(requests[:3], clientwire.LoadNormal)
	for _, to := range requests[3:] {
		h.stalledLinks = append(h.stalledLinks, to.link)
	}
	return call, requests[3:]
}

func TestOwnersThatAreLateTogetherGetNoPings(t *testing.T) {
	h := newThreeSiteHarness(t)
	h.runSiteCall()
	h.advanceTime(time.Second)
	require.Equal(t, "the number of pings", len(h.pings), 0)
}

func TestCongestedPathGetsNoFurtherPackets(t *testing.T) {
	h := newThreeSiteHarness(t)
	call, unanswered := h.startCongestedCall()
	h.advanceTime(linkpool.LinkTimeout / 2)
	require.Equal(t, "the numbers of pings, further requests and dials", []int{len(h.pings), len(h.takeRequests()), len(h.links)}, []int{0, 0, 6})
	h.endorse(unanswered[:1], clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestStalledLinksOfACongestedPathAreReplacedAfterTheLinkTimeout(t *testing.T) {
	h := newThreeSiteHarness(t)
	call, _ := h.startCongestedCall()
	h.resumingLinks = h.stalledLinks
	// The first three owners stay slow, and only a new link reaches the others.
	for deadline := h.clock.Now().Add(linkpool.LinkTimeout + 2*time.Second); !call.isDone && h.clock.Now().Before(deadline); {
		requests := h.takeRequests()
		h.advanceTime(queueDelay)
		for _, to := range requests {
			if to.link.IsOpen() && !slices.Contains(h.stalledLinks, to.link) {
				h.endorse([]request{to}, clientwire.LoadNormal)
			}
		}
	}
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestEarlyPingsPauseUntilVotesAreOnTime(t *testing.T) {
	h := newThreeSiteHarness(t)
	h.runSiteCall(2, 3)
	runCall := func(firstVoteDelay time.Duration) (pingCount int) {
		h.advanceTime(time.Second)
		h.pings = nil
		h.startCall(false, time.Minute)
		requests := h.takeRequests()
		h.advanceTime(firstVoteDelay)
		h.endorse(requests[:2], clientwire.LoadNormal)
		h.advanceTime(remoteRoundTrip)
		h.endorse(requests[2:4], clientwire.LoadNormal)
		return len(h.pings)
	}
	runCall(queueDelay)
	require.Equal(t, "the numbers of pings in a late call and two timely ones", []int{runCall(queueDelay), runCall(0), runCall(0)}, []int{0, 0, 2})
}

func TestCallDoesNotAwaitHandshakesIfARetryNeedsNone(t *testing.T) {
	h := newThreeSiteHarness(t)
	for _, link := range h.Connect(0)[4:] {
		h.HandleClose(link, syscall.EPIPE)
	}
	h.advanceTime(2 * time.Second)
	call := h.startCall(true, time.Minute)
	requests := h.takeRequests()
	require.Equal(t, "the number of requests", len(requests), 6)
	h.endorse(requests[:3], clientwire.LoadNormal)
	h.abstain(requests[3:4], clientwire.Abstention{Reason: certificate.ReasonOverloaded})
	h.advanceTime(2 * AttemptTimeout)
	require.Equal(t, "the call was repeated", call.retryCount > 0, true)
}
