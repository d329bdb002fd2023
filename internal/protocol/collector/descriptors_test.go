package collector

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestCallTakesTheDescriptorsOfAnotherGroup(t *testing.T) {
	h := newConnectedHarness(t)
	for _, link := range h.Connect(1) {
		h.requireNoError(h.HandleConnect(link, link.Node, 0))
	}
	for _, link := range h.Connect(0) {
		h.HandleClose(link, io.EOF)
	}
	h.advanceTime(time.Second)
	h.takeRequests()
	call := h.startCall(false, time.Minute)
	for _, to := range h.takeRequests() {
		h.HandleClose(to.link, syscall.EMFILE)
		h.endEvent()
	}
	require.Equal(t, "open links of the other group", h.pool.GetGroup(1).CountOpenLinks(), 2)
	h.endorse(h.waitForRequests()[:3], clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}
