package verdicts

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// waitForQuarantine waits for valid, stored proofs against exactly these signers.
func (m *testMesh) waitForQuarantine(expectedIDs []string) (page *qcmeshv1.ListEvidenceResponse) {
	m.t.Helper()
	slices.Sort(expectedIDs)
	meshtest.WaitUntil(m.t, func() error {
		page = m.listEvidence(0, "")
		var ids []string
		for _, message := range page.Evidence {
			proof, err := apiconvert.EvidenceFromProto(message)
			meshtest.RequireNoError(m.t, err)
			meshtest.RequireNoError(m.t, proof.Verify())
			if ids = append(ids, message.Id); message.State != qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED {
				return fmt.Errorf("evidence against %s has state %s", message.Id, message.State)
			}
		}
		if slices.Sort(ids); !slices.Equal(ids, expectedIDs) {
			return fmt.Errorf("quarantined signers are %v, expected %v", ids, expectedIDs)
		}
		return nil
	})
	return page
}

func TestConflictQuarantinesTheSharedSignersInEveryCommittee(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 15)
	committee := mesh.RegisterCommittee("eur")
	other := mesh.registerSameMembers(committee, "usd")
	first := meshtest.SignFirst(committee, 1)
	mesh.requireDecision(3, first, certificate.ReasonQuorumMet, 7)
	refusal := mesh.requireConflictRefused(12, committee, 1)
	accused := listSignerIDs(refusal, certificate.SignerStatusQuarantined, certificate.SignerStatusEvidencePending)
	meshtest.RequireEqual(t, "signers with evidence", accused, listSharedIDs(committee))
	if listSignerIDs(refusal, certificate.SignerStatusEvidencePending) != nil {
		mesh.waitForQuarantine(accused) // the barrier took longer than the refusal waits
	}

	for _, node := range mesh.nodes {
		mesh.requireDecision(node, meshtest.SignFirst(other, uint64(node)), certificate.ReasonBelowThreshold, 4)
		result := mesh.requireDecision(node, other.SignRelease(100+uint64(node), "release", 0, demo.MemberCount), certificate.ReasonQuorumMet, 8)
		meshtest.RequireEqual(t, "quarantined signers", listSignerIDs(result, certificate.SignerStatusQuarantined), accused)
	}
	evidence := mesh.waitForQuarantine(accused)
	for _, node := range mesh.nodes {
		if page := mesh.listEvidence(node, ""); !proto.Equal(page, evidence) {
			t.Fatalf("evidence at %s is %v, expected %v", node, page, evidence)
		}
		result := mesh.requireDecision(node, first, certificate.ReasonQuorumLost, 4)
		meshtest.RequireEqual(t, "NeedsReconciliation", result.NeedsReconciliation(), true)
		record := mesh.getRecord(node, first.Key)
		meshtest.RequireEqual(t, "statement count", len(record.Statements), 14)
		if !slices.ContainsFunc(record.Marks, func(mark *qcmeshv1.Mark) bool {
			return certificate.Digest(mark.HeadDigest) == first.HeadDigest && mark.Client == "client"
		}) {
			t.Fatalf("marks at %s are %v, expected one for %s with the client's identity", node, record.Marks, first.HeadDigest)
		}
	}
}

func TestConcurrentConflictsAreNeverBothAccepted(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 10)
	var sharedIDs []string
	for index := range 30 {
		committee := mesh.RegisterCommittee(fmt.Sprint("committee-", index))
		sharedIDs = append(sharedIDs, listSharedIDs(committee)...)
		signed := [2]*certificate.Certificate{meshtest.SignFirst(committee, 1), meshtest.SignConflict(committee, 1)}
		var verifiers [2]verifyFunc
		for side := range verifiers {
			verifiers[side] = connectGoClient(t, mesh, mesh.nodes[(index+side*(1+index/4))%len(mesh.nodes)])
			// Otherwise a registry sync would delay one side.
			retryHolds(t, verifiers[side], meshtest.SignFirst(committee, 0))
		}
		var results [2]*certificate.Result
		var race errgroup.Group
		for side, verify := range verifiers {
			race.Go(func() (err error) {
				results[side], err = verify(signed[side])
				return err
			})
		}
		meshtest.RequireNoError(t, race.Wait())
		if results[0].Verdict == certificate.VerdictAccept && results[1].Verdict == certificate.VerdictAccept {
			t.Fatalf("%s: both digests were accepted", signed[0].Key)
		}
		for side, result := range results {
			opposite := retryHolds(t, verifiers[side], signed[1-side])
			if result.Verdict == certificate.VerdictAccept && (opposite.Verdict != certificate.VerdictRefuse || !slices.Contains(opposite.PossiblyAcceptedDigests, signed[side].HeadDigest)) {
				t.Fatalf("result is %+v, expected a refusal that lists the accepted digest %s", opposite, signed[side].HeadDigest)
			}
		}
	}
	mesh.waitForQuarantine(sharedIDs)
}
