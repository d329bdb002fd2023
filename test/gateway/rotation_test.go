package gateway

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// startWatch returns once `qcmesh evidence watch` has read the mesh in directory.
func startWatch(t *testing.T, directory string) (requireProof func()) {
	resumePath := filepath.Join(t.TempDir(), "resume.json")
	command := exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), "evidence", "watch", "--directory", directory, "--resume-file", resumePath)
	output, err := command.StdoutPipe()
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	meshtest.WaitUntil(t, func() error {
		_, err := os.Stat(resumePath)
		return err
	})
	return func() {
		t.Helper()
		if line, err := bufio.NewReader(output).ReadString('\n'); !strings.Contains(line, "eur/signer") {
			t.Errorf("the watch in %s printed %q with error %v, expected a proof", directory, line, err)
		}
	}
}

func equivocate(mesh *meshtest.Mesh) {
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
}

func TestWatchAndGatewayReadsFollowARotationOfTheCA(t *testing.T) {
	t.Parallel()
	mesh, clientOnly := meshtest.StartMesh(t, 5), t.TempDir()
	meshtest.RequireNoError(t, os.Symlink(meshdirectory.GetClientDirectory(mesh.Directory), meshdirectory.GetClientDirectory(clientOnly)))
	conn, requireAdminProof, requireClientProof := dialGateway(t, startGateway(t, mesh)), startWatch(t, mesh.Directory), startWatch(t, clientOnly)
	for _, command := range []string{"ca add", "ca activate", "identity renew", "ca retire --force"} {
		mesh.RunCommand(0, strings.Fields(command)...)
	}
	mesh.KillNodes(meshtest.ListOwners(0)...) // no connection from before the rotation remains
	mesh.StartNodes(meshtest.ListOwners(0)...)
	equivocate(mesh)
	requireAdminProof()
	requireClientProof()
	waitForRead(t, conn, qcmeshv1connect.VerifierServiceListEvidenceProcedure, new(qcmeshv1.ListEvidenceRequest), new(qcmeshv1.ListEvidenceResponse))
}

func TestWatchAndGatewayReadsFollowTheReplacementOfAllNodes(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("usd"), 1)
	conn, requireProof := dialGateway(t, startGateway(t, mesh)), startWatch(t, mesh.Directory)
	for _, node := range meshtest.ListOwners(0) {
		mesh.KillNodes(node)
		mesh.RunCommand(0, "topology", "replace", node.String(), "--host", "127.0.0.2")
		mesh.StartNodes(node)
		waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
	}
	// The gateway has a verdict from the new addresses, so its first read must use them too.
	meshtest.RequireNoError(t, conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetStatusProcedure, new(qcmeshv1.GetStatusRequest), new(qcmeshv1.GetStatusResponse)))
	equivocate(mesh)
	requireProof()
}
