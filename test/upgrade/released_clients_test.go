package upgrade

import (
	"bytes"
	"context"
	"flag"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

var releasedPath = flag.String("released", "", "absolute `path` of the previous release's binary")

// startReleasedGateway returns a function that asks that gateway in JSON.
func startReleasedGateway(t *testing.T, mesh *meshtest.Mesh) func(*certificate.Certificate) *qcmeshv1.VerifyResponse {
	socket := meshtest.NewSocketPath(t)
	command := exec.CommandContext(t.Context(), *releasedPath, "gateway", "--client-directory", meshdirectory.GetClientDirectory(mesh.Directory), "--listen", "unix:"+socket)
	meshtest.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	caller := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }}}
	return func(signed *certificate.Certificate) *qcmeshv1.VerifyResponse {
		request, result := protojson.Format(&qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed)}), new(qcmeshv1.VerifyResponse)
		meshtest.WaitUntil(t, func() error {
			response, err := caller.Post("http://localhost/qcmesh.v1.VerifierService/Verify", "application/json", strings.NewReader(request))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			meshtest.RequireNoError(t, err)
			meshtest.RequireNoError(t, protojson.Unmarshal(body, result))
			return nil
		})
		return result
	}
}

func TestReleasedClientsGetVerdictsAfterRevocation(t *testing.T) {
	if *releasedPath == "" {
		t.Skip("-released is not set")
	}
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee, askGateway := mesh.RegisterCommittee("eur"), startReleasedGateway(t, mesh)
	runReleased := func(expectedStatus int, signed *certificate.Certificate, arguments ...string) {
		t.Helper()
		command := exec.CommandContext(meshtest.NewContext(t), *releasedPath, append(arguments, "--directory", mesh.Directory)...)
		command.Stdin = strings.NewReader(protojson.Format(apiconvert.CertificateToProto(signed)))
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedStatus {
			t.Fatalf("%s: %s, expected status %d:\n%s", command, command.ProcessState, expectedStatus, bytes.TrimSpace(output))
		}
	}
	accepted, spare := meshtest.SignFirst(committee, 1000), committee.SignRelease(1001, "spare", 0, demo.Threshold+1)
	meshtest.RequireEqual(t, "reason before the revocation", askGateway(accepted).Reason, qcmeshv1.Reason_REASON_QUORUM_MET)
	mesh.ApplyUpdate(&registry.Update{RevokedSigners: []string{committee.GetMemberID(0)}})

	meshtest.RequireEqual(t, "reason of the earlier acceptance", askGateway(accepted).Reason, qcmeshv1.Reason_REASON_QUORUM_LOST)
	result := askGateway(spare)
	meshtest.RequireEqual(t, "reason with a spare signer", result.Reason, qcmeshv1.Reason_REASON_QUORUM_MET)
	meshtest.RequireEqual(t, "status of the first signer", result.Signers[0].Status, qcmeshv1.SignerStatus_SIGNER_STATUS_REVOKED)
	const exitRefuse, exitHold, exitReconcile = 1, 3, 4
	receiptPath := filepath.Join(t.TempDir(), "receipt.json")
	runReleased(exitRefuse, meshtest.SignFirst(committee, 1002), "verify", "-")
	runReleased(exitReconcile, accepted, "verify", "-", "--json")
	runReleased(exitSuccess, spare, "verify", "-", "--receipt", receiptPath)
	runReleased(exitSuccess, spare, "receipt", "verify", receiptPath, "--ca", filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), "ca.pem"))

	pending := committee.SignRelease(mesh.FindRound(committee, 0), "pending", 1, demo.Threshold+1)
	mesh.KillNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitError, "registry", "apply", "--timeout=2s", meshtest.WriteFile(t, "revoke.jsonl", `{"revoke": {"signer": "eur/signer-01"}}`))
	runReleased(exitHold, pending, "verify", "-", "--timeout=3s")
	meshtest.RequireEqual(t, "reason during the barrier", askGateway(pending).Reason, qcmeshv1.Reason_REASON_EVIDENCE_PENDING)
}
