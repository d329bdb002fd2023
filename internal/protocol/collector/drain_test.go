package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestDrainEndsWithTheLastVoteOrAfterItsTimeout(t *testing.T) {
	h := newConnectedHarness(t)
	decide := func() (unanswered []request) {
		call := h.startCall(true, time.Minute)
		requests := h.takeRequests()
		h.endorse(requests[:3], clientwire.LoadNormal)
		h.requireReason(call, certificate.ReasonQuorumMet)
		require.Equal(t, "IsDraining after three votes", h.IsDraining(), true)
		return requests[3:]
	}
	h.endorse(decide(), clientwire.LoadNormal)
	require.Equal(t, "IsDraining after five votes", h.IsDraining(), false)
	decide()
	h.advanceTime(maxDrainTime)
	require.Equal(t, "IsDraining after maxDrainTime", h.IsDraining(), false)
}
