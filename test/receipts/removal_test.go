package receipts

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// Machines that keep running after their replacement, and a caller that reaches no other node, cannot know of it.
func TestReplacedMachinesThatKeepRunningSignNoValidReceipt(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, oldClient := mesh.RegisterCommittee("eur"), filepath.Join(t.TempDir(), "client")
	clientDirectory := meshdirectory.GetClientDirectory(mesh.Directory)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(oldClient, clientDirectory))
	saveReceipt := func(signed *certificate.Certificate) (path string) {
		path = filepath.Join(t.TempDir(), "receipt.json")
		mesh.RunCommand(exitSuccess, "verify", meshtest.WriteFile(t, "certificate.json", formatCertificate(signed)),
			"--receipt", path, "--client-directory", oldClient, "--timeout", meshtest.Timeout.String())
		return path
	}
	earlierPath := saveReceipt(meshtest.SignFirst(committee, 1))

	// The revocations reach the mesh directory's files, and none of the running nodes.
	files, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)
	for _, id := range mesh.ListOwners(0) {
		meshtest.RequireNoError(t, files.RevokeNode(id))
	}
	laterPath := saveReceipt(meshtest.SignFirst(committee, 2))

	revokedPath := filepath.Join(clientDirectory, credentials.RevokedNodesFile)
	for _, flags := range [][]string{
		{"--ca", getCAPath(mesh)},
		{"--ca", filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "ca.pem")},
		{"--ca", filepath.Join(oldClient, "ca.pem"), "--revoked-nodes", revokedPath},
	} {
		meshtest.RunCommand(t, exitSuccess, append([]string{"receipt", "verify", earlierPath}, flags...)...).RequireText("4 of 6 owners")
		meshtest.RunCommand(t, exitNegative, append([]string{"receipt", "verify", laterPath}, flags...)...).RequireText("was revoked, replaced or retired at")
	}
	meshtest.RunCommand(t, exitError, "receipt", "verify", earlierPath, "--ca", getCAPath(mesh), "--revoked-nodes", revokedPath+".missing")

	informed, err := client.New(loadClientConfig(t, mesh))
	meshtest.RequireNoError(t, err)
	defer informed.Close()
	if result, err := informed.VerifyAt(meshtest.NewContext(t), loadClientConfig(t, mesh).Endpoints[0], meshtest.SignFirst(committee, 3)); err == nil {
		t.Errorf("a client with the revocations got %+v, expected an error", result)
	}

	meshtest.RequireNoError(t, os.WriteFile(revokedPath, []byte("{"), 0o600))
	meshtest.RunCommand(t, exitError, "receipt", "verify", earlierPath, "--ca", getCAPath(mesh)).RequireText(credentials.RevokedNodesFile)
}
