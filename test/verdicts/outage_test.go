package verdicts

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestThreeOwnersDecideAndTwoHold(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 10)
	committee, contested := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd")
	accepted := meshtest.SignFirst(committee, mesh.FindRound(committee, 0))
	round := mesh.FindRound(contested, 0)

	mesh.KillNodes(0)
	mesh.GetProcess(1).Pause()
	for _, node := range mesh.nodes[2:] {
		mesh.requireDecision(node, accepted, certificate.ReasonQuorumMet, 7)
		mesh.RequireReason(meshtest.SignFirst(committee, 100+uint64(node)), certificate.ReasonQuorumMet)
	}
	mesh.requireDecision(2, meshtest.SignFirst(contested, round), certificate.ReasonQuorumMet, 7)
	mesh.requireConflictRefused(9, contested, round)
	meshtest.WaitUntil(t, func() error {
		result := mesh.requireConflictRefused(4, contested, round)
		if ids := listSignerIDs(result, certificate.SignerStatusQuarantined); len(ids) != 3 {
			return fmt.Errorf("quarantined signers are %v, expected 3", ids)
		}
		return nil
	})

	mesh.KillNodes(2)
	for _, node := range []topology.NodeID{3, 9} { // an owner, and a verifier that forwards
		mesh.requireNoMajority(node, accepted)
	}
	_, err := mesh.getService(3).GetRecord(t.Context(), &qcmeshv1.GetRecordRequest{Committee: "eur", Epoch: 1, Round: accepted.Round})
	requireCode(t, err, connect.CodeUnavailable, "")
	_, err = mesh.getService(9).ListEvidence(t.Context(), &qcmeshv1.ListEvidenceRequest{})
	requireCode(t, err, connect.CodeUnavailable, "")

	// node-1 was paused during every write, so only majority reads are complete. With two peers left, it needs a statement.
	mesh.GetProcess(1).Signal(syscall.SIGCONT)
	mesh.Resume()
	meshtest.RequireEqual(t, "proof count", len(mesh.listEvidence(1, "").Evidence), 3)
	meshtest.RequireEqual(t, "possiblyAcceptedDigests", mesh.getRecord(1, accepted.Key).PossiblyAcceptedDigests, [][]byte{accepted.HeadDigest[:]})
	mesh.requireDecision(3, accepted, certificate.ReasonQuorumMet, 7)
}

func TestOtherGroupsDecideAndExcludeEquivocatorsWithoutTheRegistryGroup(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 15)
	committee := mesh.RegisterCommittee("eur")
	other := mesh.registerSameMembers(committee, "usd")
	round, otherRound := mesh.FindRound(committee, 1), mesh.FindRound(other, 2)
	for _, node := range mesh.nodes {
		mesh.listEvidence(node, "") // brings the node's registry up to date
	}
	mesh.KillNodes(meshtest.ListOwners(0)...)

	mesh.requireDecision(5, meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet, 7)
	refusal := mesh.requireConflictRefused(14, committee, round)
	meshtest.RequireEqual(t, "pending signers", listSignerIDs(refusal, certificate.SignerStatusEvidencePending), listSharedIDs(committee))
	unanimous := other.SignRelease(otherRound, "first", 0, demo.MemberCount)
	for _, node := range meshtest.ListOwners(2) {
		meshtest.WaitUntil(t, func() error {
			if result := retryHolds(t, connectGoClient(t, mesh, node), unanimous); result.Weight != 8 {
				return fmt.Errorf("weight at %s is %d, expected 8", node, result.Weight)
			}
			return nil
		})
	}
	mesh.RequireReason(unanimous, certificate.ReasonQuorumMet)
	mesh.waitForHold(10, meshtest.SignFirst(other, otherRound), certificate.ReasonEvidencePending)

	mesh.StartNodes(meshtest.ListOwners(0)...)
	mesh.waitForQuarantine(listSharedIDs(committee))
	mesh.requireDecision(10, meshtest.SignFirst(other, otherRound), certificate.ReasonQuorumLost, 4)
}

func TestRecordsAndEvidenceSurviveKillingEveryNode(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 10)
	committee, contested := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd")
	mesh.requireDecision(1, meshtest.SignFirst(contested, 1), certificate.ReasonQuorumMet, 7)
	mesh.requireConflictRefused(8, contested, 1)
	mesh.waitForQuarantine(listSharedIDs(contested))
	mesh.requireDecision(2, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)

	mesh.KillNodes(mesh.nodes...)
	mesh.StartNodes(mesh.nodes...)
	for _, node := range mesh.nodes {
		mesh.requireDecision(node, meshtest.SignFirst(contested, 100+uint64(node)), certificate.ReasonBelowThreshold, 4)
		mesh.requireConflictRefused(node, committee, 1)
	}
}

func TestShutdownEndsOpenRequestsWithAConnectionError(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	request := formatRequest(t, buildRequest(meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)))
	mesh.KillNodes(0, 1, 2) // each request now stays open until its timeout
	var shutdown sync.Once
	stopCallers := startCallers(32, func() {
		response, err := mesh.http.Post("https://"+mesh.endpoints[4]+"/qcmesh.v1.VerifierService/Verify", "application/json", strings.NewReader(request))
		if err != nil {
			return
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("status is %s, expected a hold or a connection error", response.Status)
		}
		shutdown.Do(func() { time.AfterFunc(300*time.Millisecond, func() { mesh.signalNodes(syscall.SIGTERM, 4) }) })
	})
	defer stopCallers()
	meshtest.WaitUntil(t, func() error {
		if status, _ := mesh.getService(4).GetStatus(t.Context(), &qcmeshv1.GetStatusRequest{}); status != nil {
			return fmt.Errorf("%s still answers", status.NodeId)
		}
		return nil
	})
}
