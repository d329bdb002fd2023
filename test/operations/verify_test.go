package operations

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestKeygenRegistryApplySignAndVerify(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	firstKey, secondKey, release := filepath.Join(directory, "a.pem"), filepath.Join(directory, "b.pem"), filepath.Join(directory, "release.json")
	lines := `{"committee": {"name": "pair", "epoch": 0, "threshold": 2, "members": ["a", "b"]}}` + "\r\n\r\n" +
		mesh.RunCommand(exitSuccess, "keygen", "--output", firstKey, "--id", "a").Stdout +
		mesh.RunCommand(exitSuccess, "keygen", "--output", secondKey, "--id", "b", "--parent", "hsm").Stdout
	mesh.RunCommand(exitError, "keygen", "--output", firstKey).RequireText("file exists")

	mesh.RunCommand(exitError, "registry", "apply", meshtest.WriteFile(t, "registry.jsonl", lines)).RequireText("registry.jsonl:4", "parents[0]")
	mesh.RunCommand(exitError, "lineage", "a", "a").RequireText("not declared")
	registryPath := meshtest.WriteFile(t, "registry.jsonl", "\uFEFF"+lines+`{"lineage": {"id": "hsm"}}`)
	for range 2 {
		mesh.RunCommand(exitSuccess, "registry", "apply", registryPath).RequireText("3 lineage, 1 committee")
	}

	sign := []string{"sign", "--committee", "pair", "--epoch", "0", "--round", "010", firstKey}
	digest := sha256.Sum256([]byte("pay"))
	partial := mesh.RunCommand(exitSuccess, append(sign, "--message", "pay")...)
	partial.RequireText(`"round": "10"`)
	for flag, value := range map[string]string{"--digest": base64.StdEncoding.EncodeToString(digest[:]), "--payload": meshtest.WriteFile(t, "payload", "pay")} {
		meshtest.RequireEqual(t, "certificate from "+flag, mesh.RunCommand(exitSuccess, append(sign, flag, value)...).Stdout, partial.Stdout)
	}
	mesh.RunCommand(exitError, append(sign, "--digest", hex.EncodeToString(digest[:]))...).RequireText("--digest", "hex instead of base64")
	mesh.RunCommand(exitError, sign...)

	partialPath := meshtest.WriteFile(t, "partial.json", `{"certificate": `+partial.Stdout+"}")
	mesh.RunCommand(exitNegative, "verify", "--timeout", "60s", partialPath).RequireText("refuse (below_threshold)")
	mesh.RunCommand(exitSuccess, "sign", "--certificate", partialPath, "--output", release, secondKey)
	mesh.RunCommand(exitSuccess, "verify", "--timeout", "60s", "--json", release).RequireText(`"verdict": "VERDICT_ACCEPT"`, `"weight": 2`)
}

func TestVerifyExitStatuses(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	first := writeCertificate(t, meshtest.SignFirst(committee, 1))
	mesh.RunCommand(exitSuccess, "verify", "--timeout", "60s", first)
	mesh.RunCommand(exitReconcile, "verify", "--timeout", "60s", writeCertificate(t, meshtest.SignConflict(committee, 1))).
		RequireText("Possibly accepted earlier: " + meshtest.SignFirst(committee, 1).HeadDigest.String())
	mesh.RunCommand(exitHold, "verify", "--timeout", "300ms", writeCertificate(t, meshtest.SignFirst(demo.NewCommittee(meshdirectory.DefaultMesh, "unknown"), 1)))
	mesh.RunCommand(exitError, "verify", meshtest.WriteFile(t, "typo.json", "{\n\"rounds\": 1}")).RequireText("typo.json:2", `"rounds"`)
	for _, arguments := range [][]string{{"verify"}, {"verify", "--no-such-flag", first}, {"verfiy", first}, {"registry", "aply", first}, {"evidence"}} {
		mesh.RunCommand(exitError, arguments...)
	}
	mesh.StopAll()
	mesh.RunCommand(exitHold, "verify", "--timeout", "300ms", "--json", first).RequireText("VERDICT_HOLD")
}
