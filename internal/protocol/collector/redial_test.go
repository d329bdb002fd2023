package collector

import (
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func (h *harness) resetLinks(requests []request) {
	for _, to := range requests {
		h.HandleClose(to.link, syscall.ECONNRESET)
		h.endEvent()
	}
}

func (h *harness) connectLinks(requests []request) {
	for _, to := range requests {
		h.requireNoError(h.HandleConnect(to.link, to.link.Node, 0))
		h.endEvent()
	}
}

// Four machines are back after a power loss, and two stay silent.
func TestResetLinksAreDialedAgainAtOnce(t *testing.T) {
	h := connectHarness(t, 6)
	call := h.startCall(false, time.Minute)
	h.resetLinks(h.takeRequests()[:4])
	h.endorse(h.takeRequests(), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestSecondResetWithoutAReplyCausesNoDial(t *testing.T) {
	h := connectHarness(t, 6)
	h.startCall(false, time.Minute)
	h.resetLinks(h.takeRequests()[:1])
	repeated := h.takeRequests()
	require.Equal(t, "requests after the first reset", len(repeated), 1)
	h.connectLinks(repeated)
	h.resetLinks(repeated)
	require.Equal(t, "requests after the second reset", len(h.takeRequests()), 0)
}

func TestOverdueCallAsksARecoveringOwnerAgain(t *testing.T) {
	h := connectHarness(t, 6)
	call := h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.endorse(requests[:3], clientwire.LoadNormal)
	h.abstain(requests[3:4], noMajority)
	h.advanceTime(progressCheckInterval)
	h.endorse(selectRequests[*clientwire.VoteRequest](h.takeRequests()), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestPauseEndsWhenAMajorityOfSlowHandshakesCompletes(t *testing.T) {
	h := connectHarness(t, 6)
	for _, link := range h.Connect(0) {
		h.HandleClose(link, syscall.EPIPE)
	}
	h.startCall(false, time.Minute)
	dials := h.takeRequests()
	h.advanceTime(AttemptTimeout)
	call := h.startCall(false, time.Minute)
	h.connectLinks(dials[:3])
	require.Equal(t, "requests with three links", len(selectRequests[*clientwire.VoteRequest](h.takeRequests())), 0)
	h.connectLinks(dials[3:4])
	h.endorse(selectRequests[*clientwire.VoteRequest](h.takeRequests()), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}

func TestCallIsNotRepeatedWhileItsHandshakesAreSlow(t *testing.T) {
	for name, isStalled := range map[string]bool{"busy verifiers": false, "lost packets": true} {
		t.Run(name, func(t *testing.T) {
			h := connectHarness(t, 6)
			for _, link := range h.Connect(0) {
				h.HandleClose(link, syscall.EPIPE)
			}
			call := h.startCall(true, time.Minute)
			dials := h.takeRequests()
			for elapsed := time.Duration(0); elapsed < 3*AttemptTimeout; elapsed += progressCheckInterval {
				if isStalled {
					h.stalledLinks = h.links
				}
				h.advanceTime(progressCheckInterval)
			}
			require.Equal(t, "the call was repeated", call.retryCount > 0, isStalled)
			if !isStalled {
				require.Equal(t, "further requests for votes", len(selectRequests[*clientwire.VoteRequest](h.takeRequests())), 0)
				h.connectLinks(dials[:4])
				h.advanceTime(2 * progressCheckInterval)
				h.endorse(dials[:4], clientwire.LoadNormal)
				h.requireReason(call, certificate.ReasonQuorumMet)
			}
		})
	}
}

func TestLinkOfACallWithAnEndpointClosesWhenIdle(t *testing.T) {
	h := newConnectedHarness(t)
	voteLinks := h.Connect(0)
	h.Start(&Call{
		Certificate: &certificate.Certificate{Key: certificate.Key{Committee: "payments"}}, Endpoint: "node-0",
		Deadline: h.clock.Now().Add(time.Minute), Done: func(*certificate.Result, error) {},
	})
	sent := h.takeRequests()[0]
	h.advanceTime(linkpool.IdleTimeout * 3 / 2)
	require.Equal(t, "the link with an open request is open", sent.link.IsOpen(), true)
	h.deliverFrame(sent.link, codec.Append(nil, &clientwire.Response{ID: sent.id, Result: new(certificate.NewHold(certificate.ReasonOverloaded))}))
	h.advanceTime(linkpool.IdleTimeout - 1)
	require.Equal(t, "the link is open just before its timeout", sent.link.IsOpen(), true)
	h.advanceTime(1)
	require.Equal(t, "the idle link is open", sent.link.IsOpen(), false)
	require.Equal(t, "the link for votes is open", voteLinks[0].IsOpen(), true)
}

func TestRefusalOutranksTheHoldOfAMinority(t *testing.T) {
	h := connectHarness(t, 6)
	call := h.startCall(false, time.Minute)
	requests := h.takeRequests()
	h.endorse(requests[:3], clientwire.LoadNormal)
	for _, to := range requests[3:] {
		h.HandleClose(to.link, clientwire.ParseRefusal(clientwire.AppendRefusal(nil, "its limit is reached")))
		h.endEvent()
	}
	require.ErrorContains(t, call.err, "refused the connection: its limit is reached")
}

func TestOwnerThatRefusesConnectionsIsDialedAgainSoon(t *testing.T) {
	h := connectHarness(t, 6)
	for range 20 {
		h.startCall(false, time.Minute)
		requests := h.takeRequests()
		require.Equal(t, "the number of requests", len(requests), 6)
		h.HandleClose(requests[5].link, syscall.ECONNREFUSED)
		h.endorse(requests[:5], clientwire.LoadNormal)
		h.advanceTime(600 * time.Millisecond)
	}
}

func TestOwnersBeyondAMajorityAreSpareAndOptional(t *testing.T) {
	h := connectHarness(t, 6)
	h.startCall(false, time.Minute)
	h.closeLinks(h.takeRequests())
	h.advanceTime(time.Minute)
	h.takeRequests()
	h.startCall(false, time.Minute)
	required, optional := h.requireVoteRequests(4, 2)
	for index, sent := range append(required, optional...) {
		require.Equal(t, "IsSpare", sent.link.IsSpare, index >= 4)
	}
}
