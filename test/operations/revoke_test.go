package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func writeRevokeFile(t *testing.T, committee *demo.Committee, memberIndexes ...int) string {
	t.Helper()
	var lines strings.Builder
	for _, index := range memberIndexes {
		fmt.Fprintf(&lines, `{"revoke": {"signer": %q}}`+"\n", committee.GetMemberID(index))
	}
	return meshtest.WriteFile(t, "revoke.jsonl", lines.String())
}

func requireRevokedAt(t *testing.T, verifier *client.Client, endpoint string, signed *certificate.Certificate) {
	t.Helper()
	result, err := verifier.VerifyAt(meshtest.NewContext(t), endpoint, signed)
	if err != nil || result.Verdict != certificate.VerdictRefuse || result.Signers[0].Status != certificate.SignerStatusRevoked {
		t.Fatalf("%s: result is %+v and error is %v, expected a refusal with a revoked first signer", endpoint, result, err)
	}
}

func TestRevokedSignerCountsNowhere(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	eur := mesh.RegisterCommittee("eur")
	usd := *eur
	usd.Name = "usd"
	mesh.ApplyUpdate(&registry.Update{Committees: []registry.Committee{{Name: usd.Name, Epoch: 1, Threshold: demo.Threshold, Members: eur.BuildUpdate().Committees[0].Members}}})
	mesh.RequireReason(meshtest.SignFirst(eur, 0), certificate.ReasonQuorumMet)

	mesh.RunCommand(exitError, "identity", "revoke", eur.GetMemberID(0)).RequireText(`apply the registry line {"revoke": {"signer": "eur/signer-00"}}`)
	path := writeRevokeFile(t, eur, 0)
	mesh.RunCommand(exitSuccess, "registry", "apply", "--dry-run", path).RequireText("eur 1 11 11 10 7", "usd 1 11 11 10 7", `Would revoke signer "eur/signer-00"`)
	mesh.RunCommand(exitSuccess, "registry", "apply", path).RequireText(`weight 10 against threshold 7, because "eur/signer-00" is revoked`, "Stored: 1 revoke")
	verifier, endpoints := mesh.OpenClient()
	for index, endpoint := range endpoints {
		requireRevokedAt(t, verifier, endpoint, meshtest.SignFirst(&usd, uint64(index)))
	}
	mesh.RequireReason(meshtest.SignFirst(eur, 0), certificate.ReasonQuorumLost)
	mesh.RunCommand(exitSuccess, "verify", "--json", writeCertificate(t, eur.SignRelease(1, "first", 0, demo.Threshold+1))).RequireText("SIGNER_STATUS_REVOKED")
	mesh.RunCommand(exitSuccess, "committee", "eur").RequireText("eur 1 11 10 7 active", "revoked")

	drasticPath := writeRevokeFile(t, eur, 0, 1, 2, 3, 4)
	mesh.RunCommand(exitError, "registry", "apply", drasticPath).RequireText(`leaves committee "usd" epoch 1 with weight 6`, "needs --yes")
	mesh.RunCommand(exitError, "registry", "apply", meshtest.WriteFile(t, "typo.jsonl", `{"revoke": {"signer": "eur/signer-99"}}`)).RequireText("typo.jsonl:1", "revoke.signer", "not declared")
	mesh.RunCommand(exitSuccess, "committee").RequireText("eur 1 11 10 7 active")
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", drasticPath)
	mesh.RunCommand(exitSuccess, "committee").RequireText("eur 1 11 6 7 disabled", "usd 1 11 6 7 disabled")
}

func TestRevocationIsPendingWhileGroupIsDown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	signed, path := meshtest.SignFirst(committee, mesh.FindRound(committee, 0)), writeRevokeFile(t, committee, 0)
	verifier, endpoints := mesh.OpenClient()
	mesh.KillNodes(meshtest.ListOwners(1)...)
	meshtest.WaitUntil(t, func() error {
		if output := mesh.RunCommand(exitError, "registry", "apply", "--timeout=1s", path); !strings.Contains(output.Stderr, "a majority of each affected group") {
			return fmt.Errorf("the error does not name the missing majority:\n%s", output.Stderr)
		}
		if output := mesh.RunCommand(exitSuccess, "committee", "eur"); !strings.Contains(output.Stdout, "evidence_pending") {
			return fmt.Errorf("no member is evidence_pending:\n%s", output.Stdout)
		}
		return nil
	})
	result, err := verifier.VerifyAt(meshtest.NewContext(t), endpoints[0], signed)
	if err != nil || result.Reason != certificate.ReasonEvidencePending || result.Signers[0].Status != certificate.SignerStatusEvidencePending {
		t.Fatalf("result is %+v and error is %v, expected a hold with a pending first signer", result, err)
	}
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "registry", "apply", path)
	mesh.RequireReason(signed, certificate.ReasonBelowThreshold)
}

func TestRestoreReplaysRevocation(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(owners...)
	mesh.RunCommand(exitSuccess, "registry", "apply", writeRevokeFile(t, committee, 0))
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
	mesh.RunCommand(exitSuccess, "restore", "--dry-run").RequireText("It would revoke 1 signers again")
	mesh.RunCommand(exitSuccess, "restore").RequireText("replayed 1 updates")
	result := mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, committee), 1), certificate.ReasonBelowThreshold)
	meshtest.RequireEqual(t, "status of the first signer", result.Signers[0].Status, certificate.SignerStatusRevoked)
}
