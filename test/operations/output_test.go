package operations

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	return string(content)
}

func generateKeyFile(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "signer.pem")
	publicKey := strings.TrimSpace(meshtest.RunCommand(t, exitSuccess, "keygen", "--output", path).Stdout)
	meshtest.RunCommand(t, exitError, "keygen", "--output", path).RequireText(publicKey)
	return path
}

func listSignArguments(keyPath, round string) []string {
	return []string{"sign", keyPath, "--committee=eur", "--epoch=1", "--message=release", "--round", round, "--output"}
}

func TestOutputsNeverReplaceAnotherKindOfFile(t *testing.T) {
	t.Parallel()
	mesh, keyPath := meshtest.StartMesh(t, 5), generateKeyFile(t)
	linkPath := filepath.Join(t.TempDir(), "link")
	meshtest.RequireNoError(t, os.Symlink(keyPath, linkPath))
	adminDirectory := meshdirectory.GetAdminDirectory(mesh.Directory)
	for _, path := range []string{keyPath, linkPath, filepath.Join(adminDirectory, "config.json"), filepath.Join(adminDirectory, "address-book.bin"), meshtest.WriteFile(t, "empty.json", "{}")} {
		expected := readText(t, path)
		for _, arguments := range [][]string{listSignArguments(keyPath, "1"), {"evidence", "export", "--output"}, {"load", "--history"}} {
			mesh.RunCommand(exitError, append(arguments, path)...).RequireText("refusing to overwrite " + path)
			meshtest.RequireEqual(t, "content of "+path, readText(t, path), expected)
		}
	}
}

func TestSignReplacesItsOwnOutputAndLosesNoConcurrentSignature(t *testing.T) {
	t.Parallel()
	keyPath, path := generateKeyFile(t), meshtest.WriteFile(t, "release.json", "")
	for _, round := range []string{"1", "2"} {
		meshtest.RunCommand(t, exitSuccess, append(listSignArguments(keyPath, round), path)...)
	}
	meshtest.RunCommand(t, exitSuccess, append(listSignArguments(keyPath, "2"), "/dev/stdout")...).RequireText(`"round": "2"`)
	const signerCount = 8
	var signers sync.WaitGroup
	for range signerCount {
		otherKeyPath := generateKeyFile(t)
		signers.Go(func() {
			t.Run("signer", func(t *testing.T) {
				meshtest.RunCommand(t, exitSuccess, "sign", "--certificate", path, "--output", path, otherKeyPath)
			})
		})
	}
	signers.Wait()
	signed, err := apiconvert.ReadCertificate(path)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "round", signed.Round, 2)
	meshtest.RequireEqual(t, "signature count", len(signed.Signatures), 1+signerCount)
}

func TestExportKeepsTheProofsOfItsFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "evidence.json")
	export := func(mesh *meshtest.Mesh, expectedCount int) {
		t.Helper()
		mesh.RunCommand(exitSuccess, "evidence", "export", "--output", path)
		proofs, err := apiconvert.ReadEvidence(path)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "proof count", len(proofs), expectedCount)
	}
	// The second mesh lacks the first one's proofs, as a rolled-back mesh would.
	for _, earlierCount := range []int{0, 3} {
		mesh := meshtest.StartMesh(t, 5)
		export(mesh, earlierCount)
		committee := mesh.RegisterCommittee("eur")
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
		quarantineSharedMembers(t, mesh, committee, 1)
		export(mesh, earlierCount+3)
		export(mesh, earlierCount+3)
	}
}
