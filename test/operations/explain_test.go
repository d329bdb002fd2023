package operations

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/explain"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func waitForExplanation(t *testing.T, mesh *meshtest.Mesh, signed *certificate.Certificate, expected certificate.Reason, fragments ...string) (explanation explain.Explanation) {
	t.Helper()
	path := writeCertificate(t, signed)
	meshtest.WaitUntil(t, func() error {
		explanation = explain.Explanation{}
		if mesh.RunCommand(exitSuccess, "explain", path, "--json").DecodeJSON(&explanation); explanation.ExpectedReason != expected.String() {
			return fmt.Errorf("explanation is %+v, expected the reason %s", explanation, expected)
		}
		text := mesh.RunCommand(exitSuccess, "explain", path).Stdout
		for _, fragment := range fragments {
			if !strings.Contains(text, fragment) {
				return fmt.Errorf("explanation lacks %q:\n%s", fragment, text)
			}
		}
		return nil
	})
	return explanation
}

// requirePrediction explains signed, and then compares the explanation with the mesh's verdict.
func requirePrediction(t *testing.T, mesh *meshtest.Mesh, signed *certificate.Certificate, expected certificate.Reason, fragments ...string) {
	t.Helper()
	explanation := waitForExplanation(t, mesh, signed, expected, fragments...)
	result := mesh.RequireReason(signed, expected)
	meshtest.RequireEqual(t, "verdict", explanation.ExpectedVerdict, result.Verdict.String())
	meshtest.RequireEqual(t, "weight", *explanation.Weight, result.Weight)
	for index, signer := range result.Signers {
		meshtest.RequireEqual(t, fmt.Sprint("status of signature ", index), explanation.Signers[index].Status, signer.Status.String())
	}
}

func TestExplainPredictsEachVerdict(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	eur := mesh.RegisterCommittee("eur")
	requirePrediction(t, mesh, meshtest.SignFirst(eur, 1), certificate.ReasonQuorumMet, "would accept", "This is no verdict")
	mesh.WaitForMarks(meshtest.SignFirst(eur, 1))

	faulty, outsider := eur.SignRelease(2, "faulty", 0, demo.Threshold), demo.NewCommittee(eur.Mesh, "eur")
	faulty.Signatures[0].Signature[0]++
	faulty.Signatures = append(faulty.Signatures, faulty.Signatures[1], outsider.SignRelease(2, "faulty", 0, 1).Signatures[0])
	requirePrediction(t, mesh, faulty, certificate.ReasonBelowThreshold, "invalid_signature: The signature is not over", "duplicate: ",
		"not_member: This key is not registered", "The weight must rise by 1. Get signatures from "+eur.GetMemberID(0)+", "+eur.GetMemberID(7))

	clones := demo.NewCommittee(eur.Mesh, "usd")
	clones.Parent = "snapshot"
	mesh.ApplyUpdate(clones.BuildUpdate())
	requirePrediction(t, mesh, meshtest.SignFirst(clones, 1), certificate.ReasonBelowThreshold, "descend from snapshot, so they count once", "Register a new epoch")
	mesh.ApplyUpdate(&registry.Update{RevokedSigners: []string{"snapshot", eur.GetMemberID(0)}})
	requirePrediction(t, mesh, meshtest.SignFirst(clones, 1), certificate.ReasonBelowThreshold, "revoked: The authority has revoked its ancestor snapshot")
	requirePrediction(t, mesh, meshtest.SignFirst(eur, 1), certificate.ReasonQuorumLost,
		"revoked: The authority has revoked it.", "Do not pay", "record --committee eur --epoch 1 --round 1", "signer show "+eur.GetMemberID(0))

	mesh.RequireConflictRefused(eur, 1)
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.StoredEvidenceCount == 3 }, mesh.ListOwners(0)...)
	requirePrediction(t, mesh, meshtest.SignFirst(eur, 3), certificate.ReasonBelowThreshold, "quarantined: It signed two digests for committee eur, epoch 1, round 1")

	mesh.ApplyUpdate(&registry.Update{Seals: []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: 9}}})
	requirePrediction(t, mesh, meshtest.SignFirst(eur, 4), certificate.ReasonSealed, "sealed this epoch through round 9")
	mesh.ApplyUpdate(&registry.Update{Prunes: []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: 9}}})
	requirePrediction(t, mesh, meshtest.SignFirst(eur, 1), certificate.ReasonSealed, "pruned or restored", "Do not pay")

	outsider.Epoch = 2
	waitForExplanation(t, mesh, meshtest.SignFirst(outsider, 1), certificate.ReasonUnknownCommittee, "has no epoch 2. Its highest registered epochs are [1]", "registry apply")
	outsider.Name = "EUR"
	waitForExplanation(t, mesh, meshtest.SignFirst(outsider, 1), certificate.ReasonUnknownCommittee, "case-sensitive, and it has eur")
}

func readFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	meshtest.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func TestExplainWritesNothing(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	eur, observer := mesh.RegisterCommittee("eur"), mesh.OpenAdmin()
	mesh.RequireReason(meshtest.SignFirst(eur, 1), certificate.ReasonQuorumMet)
	mesh.WaitForMarks(meshtest.SignFirst(eur, 1))
	// Any other read of the registry would write the journal again.
	adminDirectory := meshdirectory.GetAdminDirectory(mesh.Directory)
	meshtest.RequireNoError(t, os.RemoveAll(filepath.Join(adminDirectory, "journal")))
	before := readFiles(t, adminDirectory)

	waitForExplanation(t, mesh, meshtest.SignFirst(eur, 2), certificate.ReasonQuorumMet)
	waitForExplanation(t, mesh, meshtest.SignConflict(eur, 1), certificate.ReasonBelowThreshold,
		"Submitting it permanently quarantines "+eur.GetMemberID(4), "Another digest", "Do not pay")
	meshtest.RequireEqual(t, "admin directory", readFiles(t, adminDirectory), before)
	for round, expectedCount := range map[uint64]int{1: demo.Threshold, 2: 0} {
		record, err := observer.FetchRecord(t.Context(), meshtest.SignFirst(eur, round).Key)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, fmt.Sprint("statement count of round ", round), len(record.Statements), expectedCount)
	}
	proofs, err := observer.FetchEvidence(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "proof count", len(proofs.Evidence), 0)
}

// A signer's machine has no admin directory, and so no default for the mesh's name.
func TestExplainPrintsASignCommandThatASignerCanRun(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMeshWith(t, meshdirectory.Options{Mesh: "production", NodeCount: 3, Replicas: 3})
	eur, directory := mesh.RegisterCommittee("eur"), t.TempDir()
	replacements := map[string]string{"NEW_FILE": filepath.Join(directory, "new.json"), "KEY_FILE": filepath.Join(directory, "key.pem")}
	meshtest.RunCommand(t, exitSuccess, "keygen", "--output", replacements["KEY_FILE"], "--id", "signer")
	for round, meshName := range []string{"production", "local", "staging"} {
		eur.Mesh = meshName
		signed := eur.SignRelease(uint64(round), "release", 0, demo.Threshold-1)
		replacements[explain.CertificatePlaceholder] = writeCertificate(t, signed)
		arguments := waitForExplanation(t, mesh, signed, certificate.ReasonBelowThreshold).Steps[0].Arguments
		for index, argument := range arguments {
			arguments[index] = cmp.Or(replacements[argument], argument)
		}
		meshtest.RunCommand(t, exitSuccess, append(arguments, "--directory", directory)...).
			RequireText(fmt.Sprintf(`Signed digest %s for mesh "production", %s`, signed.HeadDigest, signed.Key))
	}
}

func TestExplainRejectsAMalformedFileWithoutAMesh(t *testing.T) {
	t.Parallel()
	path := meshtest.WriteFile(t, "certificate.json", `{"committee": "eur"}`)
	meshtest.RunCommand(t, exitError, "explain", path, "--directory", t.TempDir()).RequireText(path)
}
