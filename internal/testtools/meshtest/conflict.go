package meshtest

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
)

// RequireConflictRefused submits SignConflict with the Go client, after SignFirst was
// accepted for round, and checks the result with RequireConflictRefusal.
func (m *Mesh) RequireConflictRefused(committee *demo.Committee, round uint64) *certificate.Result {
	m.t.Helper()
	verifier, _ := m.OpenClient()
	result, err := verifier.Verify(NewContext(m.t), SignConflict(committee, round))
	RequireNoError(m.t, err)
	RequireConflictRefusal(m.t, result, committee, round)
	return result
}

// RequireConflictRefusal ends the test unless result refuses SignConflict and lists the
// digest of SignFirst. An acceptance needs only a majority, so another owner may receive
// the conflict first and endorse it. Only then is the conflict's digest listed too, and
// the reason ReasonQuorumLost.
func RequireConflictRefusal(t testing.TB, result *certificate.Result, committee *demo.Committee, round uint64) {
	t.Helper()
	accepted, conflict := SignFirst(committee, round).HeadDigest, SignConflict(committee, round).HeadDigest
	reason, digestCount := certificate.ReasonBelowThreshold, 1
	if slices.Contains(result.PossiblyAcceptedDigests, conflict) {
		reason, digestCount = certificate.ReasonQuorumLost, 2
	}
	listsAccepted := len(result.PossiblyAcceptedDigests) == digestCount && slices.Contains(result.PossiblyAcceptedDigests, accepted)
	if result.Verdict != certificate.VerdictRefuse || result.Reason != reason || !listsAccepted {
		t.Fatalf("result is %+v, expected a refusal (%s) with %d possibly accepted digests, including %s", result, reason, digestCount, accepted)
	}
}
