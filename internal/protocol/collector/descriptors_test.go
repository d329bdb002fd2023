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

func TestRecheckAuditTakesTheDescriptorsOfAnotherGroup(t *testing.T) {
	h := newConnectedHarness(t)
	for _, link := range h.Connect(1) {
		h.requireNoError(h.HandleConnect(link, link.Node, 0))
	}
	for _, link := range h.Connect(0) {
		h.HandleClose(link, io.EOF)
	}
	h.advanceTime(time.Second)
	h.takeRequests()
	accepted := h.groups[0].audit.acceptances[0]
	call := &testCall{Call: Call{Certificate: &certificate.Certificate{Key: accepted.Key, Signatures: make([]certificate.Signature, 1)}, Deadline: h.now.Add(time.Minute)}}
	call.Done = func(*certificate.Result, error) { call.isDone = true }
	h.Start(&call.Call)
	for _, to := range h.takeRequests() {
		h.HandleClose(to.link, syscall.EMFILE)
		h.endEvent()
	}
	require.Equal(t, "open links of the other group", h.groups[1].countOpenLinks(), 2)
	for _, to := range h.waitForRequests()[:3] {
		_, isAudit := to.message.(*clientwire.AuditRequest)
		require.Equal(t, "an audit precedes the votes", isAudit, true)
		h.reply(to, &clientwire.AuditReply{ID: to.id, Confirmed: 1<<clientwire.MaxAuditedAcceptances - 1})
	}
	h.endorse(h.takeRequests(), clientwire.LoadNormal)
	h.requireReason(call, certificate.ReasonQuorumMet)
}
