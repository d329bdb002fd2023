package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func writeRevokeFile(t *testing.T, id string) string {
	return meshtest.WriteFile(t, "revoke.jsonl", fmt.Sprintf(`{"revoke": {"signer": %q}}`, id))
}

// declareMachine makes the first member of each committee a descendant of "machine".
func declareMachine(mesh *meshtest.Mesh, committees ...*demo.Committee) {
	update := &registry.Update{Lineage: []registry.Declaration{{ID: "machine"}, {ID: "snapshot", Parents: []string{"machine"}}}}
	for _, committee := range committees {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: committee.GetMemberID(0), Parents: []string{"snapshot"}})
	}
	mesh.ApplyUpdate(update)
}

func TestRevokedAncestorStopsItsDescendantsAndShowsInReports(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	eur, usd := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd")
	declareMachine(mesh, eur, usd)
	paid := meshtest.SignFirst(eur, mesh.FindRound(eur, 1))
	mesh.RequireReason(paid, certificate.ReasonQuorumMet)

	mesh.RunCommand(exitError, "registry", "apply", writeRevokeFile(t, "typo")).RequireText(`revoke.jsonl:1: revoke.signer "typo" is not declared`)
	path := writeRevokeFile(t, "machine")
	mesh.RunCommand(exitSuccess, "registry", "apply", "--dry-run", path).RequireText(`Would revoke "machine"`, "2 signers (eur/signer-00, usd/signer-00)")
	mesh.RunCommand(exitSuccess, "signer", "show", "machine").RequireText("active", "Descendant signers: 2", "eur/signer-00 (counted)")
	mesh.RunCommand(exitSuccess, "registry", "apply", path).RequireText("will have weight 10", "because revocations exclude 1", "1 revoke,")
	mesh.RequireReason(paid, certificate.ReasonQuorumLost)
	mesh.RequireReason(meshtest.SignFirst(usd, 1), certificate.ReasonBelowThreshold)
	meshtest.RequireEqual(t, "weight", mesh.RequireReason(usd.SignRelease(2, "all members", 0, demo.MemberCount), certificate.ReasonQuorumMet).Weight, 10)

	// The release that all members signed after the revocation has not relied on the revoked one.
	for _, selection := range []string{"--all", "--signer=machine", "--signer=eur/signer-00"} {
		var exposure reports.Exposure
		mesh.RunCommand(exitSuccess, "evidence", "exposure", "--json", selection).DecodeJSON(&exposure)
		meshtest.RequireEqual(t, "release count for "+selection, len(exposure.Releases), 1)
		meshtest.RequireEqual(t, "remaining weight for "+selection, exposure.Releases[0].RemainingWeight, 6)
	}
	mesh.RunCommand(exitSuccess, "evidence", "exposure", "--signer=eur/signer-01", "--quorum-lost", "--json").RequireText(`"remainingWeight": 5`)

	clone := registry.Declaration{ID: "clone", Parents: []string{"snapshot"}, PublicKey: registrytest.DerivePublicKey("clone")}
	path = writeRegistryFile(t, &registry.Update{
		Lineage: []registry.Declaration{clone}, Committees: []registry.Committee{{Name: "gbp", Epoch: 1, Threshold: 1, Members: []string{clone.ID}}},
	})
	mesh.RunCommand(exitError, "registry", "apply", path).RequireText(`descendants of the revoked "machine"`, `committee "gbp" epoch 1 with weight 0`, "needs --yes")
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", path)
	mesh.RunCommand(exitSuccess, "registry", "apply", path).RequireText("cannot reach its threshold")

	mesh.RunCommand(exitSuccess, "status").RequireText("3 stored, 0 pending", `committee "gbp" epoch 1 has attainable weight 0, below its threshold of 1`)
	mesh.RunCommand(exitSuccess, "committee", "usd").RequireText("revoked")
	mesh.RunCommand(exitSuccess, "evidence", "list").RequireText("REVOKED", "machine", "clone", "usd/signer-00")
	if export := mesh.RunCommand(exitSuccess, "evidence", "export").Stdout; strings.Contains(export, "revocation") {
		t.Fatalf("the export is %s, expected only the fields that earlier releases read", export)
	}

	jpy := mesh.RegisterCommittee("jpy")
	quarantineSharedMembers(t, mesh, jpy, 3)
	mesh.RunCommand(exitSuccess, "evidence", "verify", meshtest.WriteFile(t, "list.json", mesh.RunCommand(exitSuccess, "evidence", "list", "--json").Stdout))
	auditorDirectory := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", filepath.Join(auditorDirectory, "client"))
	showSigner := func(name string) (report reports.SignerReport) {
		meshtest.RunCommand(t, exitSuccess, "--directory", auditorDirectory, "signer", "show", "--json", name).DecodeJSON(&report)
		return report
	}
	revoked, quarantined := showSigner(clone.PublicKey.String()), showSigner(jpy.GetMemberID(4))
	meshtest.RequireEqual(t, "signer", revoked.LineageNode, reports.LineageNode{
		ID: clone.ID, PublicKey: clone.PublicKey.String(), Status: reports.LineageRevoked, Parents: clone.Parents, RevokedID: "machine",
	})
	meshtest.RequireEqual(t, "ancestors", []string{revoked.Ancestors[0].ID, revoked.Ancestors[1].ID}, []string{"snapshot", "machine"})
	meshtest.RequireEqual(t, "epoch state", revoked.Epochs[0].State, reports.CommitteeDisabled)
	meshtest.RequireEqual(t, "status", quarantined.Status, reports.LineageQuarantined)
	meshtest.RequireEqual(t, "round of the proof", quarantined.Proofs[0].Round, 3)
	meshtest.RequireEqual(t, "weight if revoked", showSigner(usd.GetMemberID(10)).Epochs[0].WeightIfRevoked, 9)
	mesh.RunCommand(exitError, "signer", "show", "typo").RequireText(`signer "typo" is neither`)
}

func TestRevocationIsPendingWhileAnAffectedGroupIsDown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	path, signed := writeRevokeFile(t, committee.GetMemberID(0)), meshtest.SignFirst(committee, mesh.FindRound(committee, 1))
	mesh.KillNodes(mesh.ListOwners(1)...)
	meshtest.WaitUntil(t, func() error { // The command's timeout may precede the delivery of its update.
		mesh.RequireTimeoutText("is not confirmed", "registry", "apply", path)
		if summary := mesh.OpenAdmin().FetchStatus(t.Context()).RegistrySummary; summary == nil || summary.PendingRevokedSignerCount != 1 {
			return fmt.Errorf("the summary is %+v, expected one pending revocation", summary)
		}
		return nil
	})
	mesh.RunCommand(exitSuccess, "signer", "show", committee.GetMemberID(0)).RequireText("revocation_pending")
	mesh.StartNodes(mesh.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "registry", "apply", path)
	mesh.RequireReason(signed, certificate.ReasonBelowThreshold)
}

func TestListOfRevocationsSpansPages(t *testing.T) {
	t.Parallel()
	const idCount = 4500
	mesh, update := meshtest.StartMesh(t, 5), new(registry.Update)
	for index := range idCount {
		id := fmt.Sprint("machine-", index)
		update.Lineage, update.RevokedSigners = append(update.Lineage, registry.Declaration{ID: id}), append(update.RevokedSigners, id)
	}
	mesh.ApplyUpdate(update)
	revocations, err := mesh.OpenAdmin().FetchRevocations(t.Context())
	meshtest.RequireNoError(t, err)
	var ids []string
	for _, revocation := range revocations {
		ids = append(ids, revocation.Id)
	}
	meshtest.RequireEqual(t, "revoked IDs", ids, update.RevokedSigners)
}

func TestRevocationSurvivesARestoreFromAnOldAdminDirectoryAndRetention(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	declareMachine(mesh, committee)
	oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(mesh.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "registry", "apply", writeRevokeFile(t, "machine"))
	waitForReceivedItems(t, mesh, 3)
	rollBack()
	waitForAnswers(t, mesh)
	// Only received-updates/ has the revocation.
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all", confirmRegistryOwners).RequireText("replayed 1 updates")

	next := registerNextEpoch(mesh, committee)
	mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than", "0", "--yes")
	mesh.StopNodes(mesh.ListOwners(0)...)
	mesh.StartNodes(mesh.ListOwners(0)...)
	result := mesh.RequireReason(meshtest.SignFirst(next, 1), certificate.ReasonBelowThreshold)
	meshtest.RequireEqual(t, "status", result.Signers[0].Status, certificate.SignerStatusRevoked)
}

func TestRestoreReplaysTheRevocationOfAConflictingUpdate(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	declareSpare := func(keyName string) []registry.Declaration {
		return []registry.Declaration{{ID: "spare", PublicKey: registrytest.DerivePublicKey(keyName)}}
	}
	oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(mesh.ListOwners(0)...)
	mesh.ApplyUpdate(&registry.Update{Lineage: declareSpare("first"), RevokedSigners: []string{committee.GetMemberID(0)}})
	waitForReceivedItems(t, mesh, 2)
	removeReceivedFiles(t, mesh)
	rollBack()
	waitForAnswers(t, mesh)
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all")
	committee.Epoch++
	update := committee.BuildUpdate()
	update.Lineage = append(update.Lineage, declareSpare("second")...)
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "registry", "apply", assumeUnusedFlag, writeRegistryFile(t, update))
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	// The next change from the copy that has the lost update replays what it can.
	committee.Epoch++
	mesh.RunCommand(exitError, "registry", "apply", assumeUnusedFlag, writeRegistryFile(t, committee.BuildUpdate())).RequireText("no epoch can be registered")
	committee.Epoch--
	mesh.RequireReason(meshtest.SignFirst(committee, 2), certificate.ReasonBelowThreshold)
	facts, err := os.ReadFile(listJournalFiles(t, mesh, "*.jsonl")[0])
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "the saved facts have the revocation", strings.Contains(string(facts), `{"revoke":{"signer":"eur/signer-00"}}`), true)
}
