package isolation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// requireHold checks the first answer of the verifier at endpoint.
func requireHold(t *testing.T, verifier *client.Client, endpoint string, signed *certificate.Certificate, reason certificate.Reason) {
	t.Helper()
	var result *certificate.Result
	meshtest.WaitUntil(t, func() (err error) {
		result, err = verifier.VerifyAt(t.Context(), endpoint, signed)
		return err
	})
	if result.Verdict != certificate.VerdictHold || result.Reason != reason || result.RetryAfter <= 0 {
		t.Fatalf("result of %s is %+v, expected hold (%s) with a retry delay", endpoint, result, reason)
	}
}

func waitForAcceptance(t *testing.T, verifier *client.Client, endpoint string, signed *certificate.Certificate, weight int) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		result, err := verifier.VerifyAt(t.Context(), endpoint, signed)
		if err == nil && (result.Verdict != certificate.VerdictAccept || result.Weight != weight) {
			err = fmt.Errorf("result of %s is %+v, expected an acceptance with weight %d", endpoint, result, weight)
			if result.Verdict == certificate.VerdictRefuse {
				t.Fatal(err)
			}
		}
		return err
	})
}

func TestFirstAnswerNamesAnUnknownCommittee(t *testing.T) {
	mesh := meshtest.StartMesh(t, 10)
	verifier, endpoints := mesh.OpenClient()
	committee := demo.NewCommittee("local", "eur")
	for _, node := range []int{0, 9} {
		requireHold(t, verifier, endpoints[node], meshtest.SignConflict(committee, 1), certificate.ReasonUnknownCommittee)
	}
	mesh.ApplyUpdate(committee.BuildUpdate())
	waitForAcceptance(t, verifier, endpoints[9], meshtest.SignFirst(committee, 1), 7)
	committee.Epoch++
	requireHold(t, verifier, endpoints[9], meshtest.SignFirst(committee, 1), certificate.ReasonUnknownCommittee)
}

func TestFirstAnswerNamesPendingEvidenceWithoutTheRegistryGroup(t *testing.T) {
	mesh := meshtest.StartMesh(t, 15)
	verifier, endpoints := mesh.OpenClient()
	committee := mesh.RegisterCommittee("eur")
	update, other := committee.BuildUpdate(), *committee
	update.Committees[0].Name, other.Name = "usd", "usd"
	mesh.ApplyUpdate(update)
	round, otherRound := mesh.FindRound(committee, 1), mesh.FindRound(&other, 2)
	for _, endpoint := range endpoints {
		meshtest.WaitUntil(t, func() error { // brings the node's registry up to date
			_, err := verifier.Service(endpoint).ListEvidence(t.Context(), new(qcmeshv1.ListEvidenceRequest))
			return err
		})
	}
	mesh.KillNodes(meshtest.ListOwners(0)...)

	waitForAcceptance(t, verifier, endpoints[5], meshtest.SignFirst(committee, round), 7)
	meshtest.WaitUntil(t, func() error {
		result, err := verifier.VerifyAt(t.Context(), endpoints[14], meshtest.SignConflict(committee, round))
		if err == nil && result.Verdict != certificate.VerdictRefuse {
			return fmt.Errorf("result is %+v, expected a refusal", result)
		}
		return err
	})
	unanimous := other.SignRelease(otherRound, "first", 0, demo.MemberCount)
	for _, node := range meshtest.ListOwners(2) {
		waitForAcceptance(t, verifier, endpoints[node], unanimous, 8)
	}
	requireHold(t, verifier, endpoints[10], meshtest.SignFirst(&other, otherRound), certificate.ReasonEvidencePending)
}
