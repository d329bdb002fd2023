package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// copyMachine returns a mesh directory with a copy of the stopped node id.
func copyMachine(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) string {
	t.Helper()
	directory := t.TempDir()
	meshtest.RequireNoError(t, os.CopyFS(config.GetNodeDirectory(directory, id), os.DirFS(config.GetNodeDirectory(mesh.Directory, id))))
	return directory
}

func TestRevokedNodeStopsAndItsReplacementServes(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitError, "identity", "revoke", "node-5", "--force").RequireText("does not exist")
	for range 2 {
		mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force").RequireText("qcmesh topology replace node-4")
	}
	mesh.RunCommand(exitSuccess, "status").RequireText("4 of 5 ready", "its key is revoked; run `qcmesh topology replace node-4`")

	// An observer without the admin directory learns the revocation from the nodes.
	observer := t.TempDir()
	meshtest.RequireNoError(t, os.CopyFS(meshdirectory.GetClientDirectory(observer), os.DirFS(meshdirectory.GetClientDirectory(mesh.Directory))))
	var status meshclient.Status
	meshtest.RunCommand(t, exitSuccess, "status", "--directory", observer, "--json").DecodeJSON(&status)
	meshtest.RequireEqual(t, "revoked", status.Groups[0].Nodes[4].Revoked, true)

	mesh.KillNodes(3, 4)
	mesh.RunCommand(exitNegative, "status", "--safe-to-stop", "node-2").RequireText("not ready: node-3, node-4")
	mesh.RunCommand(exitSuperseded, "node", "--id", "node-4").RequireText("the key of node-4 is revoked")

	// No peer runs to hear of the replacement, and a cold start needs all five.
	mesh.StopAll()
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4", "--without-quorum")
	mesh.StartNodes(meshtest.ListOwners(0)...)
	mesh.KillNodes(0, 1)
	mesh.RequireConflictRefused(committee, 1)
}

func TestGroupWithARevokedNodeStartsAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-5", "--force").RequireText("lacks an owner, and so tolerates one failure fewer, until")
	mesh.KillNodes(0, 1, 2, 3, 4, 5)
	mesh.StartNodes(0, 1, 2, 3, 4)
	mesh.RequireConflictRefused(committee, 1)
}

func TestRevocationWithoutQuorumSpreadsAndSurvivesOldDisks(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	mesh.KillNodes(8, 9)
	oldPeer, oldMachine := copyMachine(t, mesh, 8), copyMachine(t, mesh, 9)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	mesh.RunCommand(exitError, "identity", "revoke", "node-9", "--force", "--without-quorum").RequireText("is not confirmed")

	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetNodeDirectory(mesh.Directory, 8), config.GetNodeDirectory(oldPeer, 8)))
	mesh.StartNodes(8)
	verifier, endpoints := mesh.OpenClient()
	response, err := verifier.Service(endpoints[8]).GetTopology(t.Context(), &qcmeshv1.GetTopologyRequest{})
	meshtest.RequireNoError(t, err)
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "revocation of the first key", loaded.AddressBook.GetKeys(9).IsRevoked(0), true)
	meshtest.RequireEqual(t, "minKeyGeneration at the rolled-back node", response.Nodes[9].MinKeyGeneration, uint64(loaded.AddressBook.GetKeys(9).MinGeneration))

	// A renewed certificate is for the same key.
	mesh.RunCommand(exitError, "identity", "renew", config.GetNodeDirectory(oldMachine, 9)).RequireText("is revoked")
	_, err = loaded.CA.Renew(config.GetNodeDirectory(oldMachine, 9))
	meshtest.RequireNoError(t, err)
	meshtest.RunCommand(t, exitSuperseded, "node", "--directory", oldMachine, "--id", "node-9").RequireText("the key of node-9 is revoked")
}

func TestReplacementOnTheSameHostRevokesTheOldKey(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(1)
	oldMachine := copyMachine(t, mesh, 1)
	// What a replacement leaves if it is killed before it writes the address book.
	meshtest.RequireNoError(t, os.MkdirAll(filepath.Join(config.GetNodeDirectory(mesh.Directory, 1)+".replaced-2", "data"), 0o700))
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-1")
	meshtest.RunCommand(t, exitSuperseded, "node", "--directory", oldMachine, "--id", "node-1").RequireText("generation 0 in this directory is revoked")
	mesh.StartNodes(1)
}

func TestRestoreRequiresConfirmationThatAReplacedMajorityIsOff(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	mesh.KillNodes(7, 8, 9)
	for _, name := range []string{"node-7", "node-8", "node-9"} {
		mesh.RunCommand(exitSuccess, "topology", "replace", name, "--yes")
	}
	meshtest.RequireNoError(t, mesh.Start(7, 8, 9))
	waitForAnswers(t, mesh)
	for _, flags := range [][]string{nil, {"--dry-run"}, {"--confirm-stopped", "node-4,node-6"}} {
		mesh.RunCommand(exitError, append([]string{"restore", "--group", "1"}, flags...)...).RequireText("--confirm-stopped node-7,node-8,node-9")
	}
	confirmed := []string{"restore", "--group", "1", "--confirm-stopped", "node-7,node-8,node-9"}
	mesh.RunCommand(exitSuccess, append(confirmed, "--dry-run")...)
	mesh.RunCommand(exitError, "restore", "--group", "1").RequireText("--confirm-stopped")
	mesh.RunCommand(exitSuccess, confirmed...)
	mesh.RunCommand(exitSuccess, "status").RequireText("10 of 10 ready")
	mesh.RunCommand(exitSuccess, "restore", "--group", "1", "--dry-run")
}

// waitForAnswers waits until every node answers, ready or not.
func waitForAnswers(t *testing.T, mesh *meshtest.Mesh) {
	t.Helper()
	verifier, endpoints := mesh.OpenClient()
	for _, endpoint := range endpoints {
		meshtest.WaitUntil(t, func() error {
			_, err := verifier.Service(endpoint).GetStatus(t.Context(), &qcmeshv1.GetStatusRequest{})
			return err
		})
	}
}
