package collector

import (
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestHoldNamesItsGroupAndTheUnreachableOwners(t *testing.T) {
	for name, test := range map[string]struct {
		answer   func(*harness, []request)
		expected []string
	}{
		"refused connections, and a vote on its way": {func(h *harness, requests []request) {
			h.endorse(requests[:1], clientwire.LoadNormal)
			h.closeLinks(requests[2:])
		}, []string{"node-2", "node-3", "node-4"}},
		"silent owners, and one that cannot vote": {func(h *harness, requests []request) {
			h.endorse(requests[:2], clientwire.LoadNormal)
			h.abstain(requests[2:3], noMajority)
			for range AttemptTimeout / progressCheckInterval {
				h.advanceTime(progressCheckInterval)
				h.abstain(selectRequests[*clientwire.VoteRequest](h.takeRequests()), noMajority)
			}
			h.advanceTime(AttemptTimeout % progressCheckInterval)
		}, []string{"node-3", "node-4"}},
		"owners that cannot vote": {func(h *harness, requests []request) { h.abstain(requests, noMajority) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			call := h.startCall(false, time.Minute)
			test.answer(h, h.takeRequests())
			paused := h.startCall(false, time.Millisecond)
			h.advanceTime(time.Millisecond)
			for _, held := range []*testCall{call, paused} {
				h.requireReason(held, certificate.ReasonNoMajority)
				require.Equal(t, "Group", held.result.Group, &certificate.Group{UnreachableOwners: test.expected})
				if message := held.result.Message(); !strings.Contains(message, "group 0") || !strings.Contains(message, strings.Join(test.expected, ", ")) {
					t.Errorf("the message is %q, expected it to name group 0 and %v", message, test.expected)
				}
			}
		})
	}
}

func TestErrorWithoutAnyAnswerNamesTheOwners(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(false, time.Minute)
	h.closeLinks(h.takeRequests())
	require.ErrorContains(t, call.err, "connection refused (group 0; unreachable: node-0, node-1, node-2, node-3, node-4)")
	require.Equal(t, "the number of unreachable owners in the hold", len(ConvertToHold(call.err).Group.UnreachableOwners), testReplicas)
}
