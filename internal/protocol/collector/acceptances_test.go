package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestSecondDigestOfARolledBackGroupIsHeld(t *testing.T) {
	h := newConnectedHarness(t)
	h.RemembersAcceptances = true
	for _, step := range []struct {
		digest   byte
		expected certificate.Reason
	}{{1, certificate.ReasonQuorumMet}, {2, certificate.ReasonRollbackDetected}, {1, certificate.ReasonQuorumMet}, {2, certificate.ReasonRollbackDetected}} {
		call := h.startCall(true, time.Minute)
		call.Certificate.Round, call.Certificate.HeadDigest[0] = 7, step.digest
		h.endorse(h.takeRequests(), clientwire.LoadNormal)
		h.requireReason(call, step.expected)
	}
}

func buildRoundCertificate(round int, digest byte) *certificate.Certificate {
	return &certificate.Certificate{Key: certificate.Key{Committee: "payments", Round: uint64(round)}, HeadDigest: certificate.Digest{digest}}
}

func TestRecentAcceptancesAreBoundedAndKeepTheLatest(t *testing.T) {
	var recent recentAcceptances
	for round := range 3 * minRememberedAcceptanceCount {
		oldest := max(0, round+1-minRememberedAcceptanceCount)
		if !recent.addAcceptance(buildRoundCertificate(round, 1)) || recent.addAcceptance(buildRoundCertificate(oldest, 2)) {
			t.Fatalf("round %d was rejected, or round %d got a second digest", round, oldest)
		}
	}
	require.Equal(t, "the count is bounded", len(recent.current)+len(recent.previous) <= 2*minRememberedAcceptanceCount, true)
}

func BenchmarkAddAcceptance(b *testing.B) {
	var recent recentAcceptances
	for signed := buildRoundCertificate(0, 1); b.Loop(); signed.Round++ {
		recent.addAcceptance(signed)
	}
}
