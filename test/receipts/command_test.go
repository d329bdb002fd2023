package receipts

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	exitSuccess = iota
	exitNegative
	exitError
	exitReconcile = 4
)

func formatCertificate(signed *certificate.Certificate) string {
	return protojson.Format(apiconvert.CertificateToProto(signed))
}

// saveJSONResponse returns a file with a verifier's whole response, as curl would write it.
func saveJSONResponse(t *testing.T, mesh *meshtest.Mesh, signed *certificate.Certificate) (path string) {
	config := loadClientConfig(t, mesh)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS, DisableKeepAlives: true}}
	meshtest.WaitUntil(t, func() error {
		body := strings.NewReader(`{"includeReceipt": true, "certificate": ` + formatCertificate(signed) + "}")
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+config.Endpoints[0]+qcmeshv1connect.VerifierServiceVerifyProcedure, body)
		meshtest.RequireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := httpClient.Do(request)
		meshtest.RequireNoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		meshtest.RequireNoError(t, err)
		if strings.Contains(string(content), "VERDICT_HOLD") {
			return fmt.Errorf("response is %s", content)
		}
		path = meshtest.WriteFile(t, "response.json", string(content))
		return nil
	})
	return path
}

func TestReceiptsOutliveRenewalPruningReplacementAndTheMesh(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	signed, receiptPath := meshtest.SignFirst(committee, 1), filepath.Join(t.TempDir(), "receipt.json")
	certificatePath := meshtest.WriteFile(t, "certificate.json", formatCertificate(signed))
	for range 2 {
		mesh.RunCommand(exitSuccess, "verify", certificatePath, "--receipt", receiptPath)
	}
	saved, responsePath := readFile(t, receiptPath), saveJSONResponse(t, mesh, signed)

	otherPath := meshtest.WriteFile(t, "other.json", formatCertificate(meshtest.SignFirst(committee, 2)))
	mesh.RunCommand(exitError, "verify", otherPath, "--receipt", receiptPath).RequireText("refusing to overwrite", "round 1")
	mesh.RunCommand(exitError, "verify", otherPath, "--receipt", otherPath).RequireText("refusing to overwrite")
	mesh.RunCommand(exitError, "verify", otherPath, "--receipt", "").RequireText("expected the path of a file")

	mesh.RunCommand(exitSuccess, "identity", "renew")
	const prunedRange = `{"committee": "eur", "epoch": 1, "throughRound": 9}`
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", meshtest.WriteFile(t, "prune.jsonl", fmt.Sprintf("{\"seal\": %s}\n{\"prune\": %[1]s}\n", prunedRange)))
	mesh.RunCommand(exitReconcile, "verify", certificatePath, "--receipt", receiptPath)
	meshtest.RequireEqual(t, "receipt after a refusal", readFile(t, receiptPath), saved)

	mesh.KillNodes(2)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-2")
	mesh.StartNodes(2)
	mesh.KillNodes(0, 1)
	laterPath := filepath.Join(t.TempDir(), "later.json")
	laterCertificatePath := meshtest.WriteFile(t, "certificate.json", formatCertificate(meshtest.SignFirst(committee, 10)))
	mesh.RunCommand(exitSuccess, "verify", laterCertificatePath, "--receipt", laterPath, "--timeout", meshtest.Timeout.String())
	mesh.StopAll()
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)

	caPath := meshtest.WriteFile(t, "ca.pem", readFile(t, getCAPath(mesh)))
	revoked := readFile(t, filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), "revoked-nodes.json"))
	meshtest.RequireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(caPath), "revoked-nodes.json"), []byte(revoked), 0o600))
	windowsPath := meshtest.WriteFile(t, "windows.json", "\uFEFF"+strings.ReplaceAll(saved, "\n", "\r\n"))
	meshtest.RunCommand(t, exitSuccess, "receipt", "verify", receiptPath, responsePath, windowsPath, laterPath, "--ca", caPath).RequireText(
		`valid: mesh "local" accepted committee "eur" epoch 1 round 1 Head digest `+signed.HeadDigest.String(), "Requested by client",
		fmt.Sprintf("3 of 5 owners: node-2 (key generation %d), node-3, node-4", loaded.AddressBook.GetKeys(2).MinGeneration), signed.Signatures[6].PublicKey.String())

	tamperedPath := meshtest.WriteFile(t, "tampered.json", strings.Replace(saved, `"round": "1"`, `"round": "2"`, 1))
	for _, invalidPath := range []string{tamperedPath, certificatePath, meshtest.WriteFile(t, "truncated.json", saved[:len(saved)/2]), "missing.json"} {
		var report struct {
			Valid    bool
			Receipts []struct {
				Valid      bool
				Acceptance *struct{ Round string }
			}
		}
		meshtest.RunCommand(t, exitNegative, "receipt", "verify", invalidPath, receiptPath, "--ca", caPath, "--json").DecodeJSON(&report)
		if invalid, valid := report.Receipts[0], report.Receipts[1]; report.Valid || invalid.Valid || invalid.Acceptance != nil || !valid.Valid || valid.Acceptance.Round != "1" {
			t.Errorf("report for %s is %+v, expected only the second receipt to be valid", invalidPath, report)
		}
	}
	meshtest.RunCommand(t, exitNegative, "receipt", "verify", receiptPath, "--ca", "../../receipt/testdata/ca.pem").RequireText("another mesh")
	meshtest.RunCommand(t, exitError, "receipt", "verify", receiptPath, "--ca", receiptPath).RequireText("expected a PEM block")
}

func TestGroupOfThreeNeedsOnlyTheCAFile(t *testing.T) {
	t.Parallel()
	temporary, err := supervisor.StartTemporaryMesh(meshtest.NewContext(t), meshtest.GetExecutable(t), meshdirectory.Options{NodeCount: 3, Replicas: 3})
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { meshtest.RequireNoError(t, temporary.Close()) })
	mesh := meshtest.OpenMesh(t, temporary.Directory)
	certificatePath := meshtest.WriteFile(t, "certificate.json", formatCertificate(meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)))
	receiptPath := filepath.Join(t.TempDir(), "receipt.json")
	mesh.RunCommand(exitSuccess, "verify", certificatePath, "--receipt", receiptPath)
	mesh.RunCommand(exitSuccess, "receipt", "verify", receiptPath, "--ca", getCAPath(mesh)).RequireText("2 of 3 owners")
}
