package operations

import (
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestTopologyAddActivateAndDrain(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.RunCommand(exitError, "topology", "drain", "0")
	mesh.RunCommand(exitError, "topology", "add", "--nodes", "3").RequireText("multiple of the replica count")
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5").RequireText("node-5", "node-9")
	mesh.RunCommand(exitError, "topology", "activate", "--timeout", "500ms")
	first := mesh.RegisterCommittee("before-activation")
	mesh.RequireReason(meshtest.SignFirst(first, 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "topology").RequireText("Group 0: active, 1 committee epochs", "Group 1: added, 0 committee epochs")

	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate").RequireText("Activated groups [1]")
	second := mesh.RegisterCommittee("after-activation")
	mesh.RequireReason(meshtest.SignFirst(second, mesh.FindRound(second, 1)), certificate.ReasonQuorumMet)

	mesh.RunCommand(exitError, "topology", "drain", "2")
	mesh.RunCommand(exitSuccess, "topology", "drain", "0")
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("after-drain"), 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "committee", "after-drain").RequireText("on groups [1]")
	mesh.RunCommand(exitSuccess, "topology").RequireText("Group 0: drained, 2 committee epochs", "Group 1: active, 2 committee epochs")

	mesh.StopAll()
	mesh.StartNodes(meshtest.ListOwners(0, 1)...)
	mesh.RequireConflictRefused(first, 1)
}

func TestTopologyReplaceWhileTheRegistryGroupIsDown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	round := mesh.FindRound(committee, 0)
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitError, "topology", "replace", "node-0").RequireText("node-0 is running")

	mesh.KillNodes(0, 1, 2)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-0", "--host", "127.0.0.2", "--without-quorum").RequireText("node-0 127.0.0.2:")
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-1", "--without-quorum")
	_, err := os.Stat(config.GetDataDirectory(mesh.Directory, 0))
	meshtest.RequireEqual(t, "absence of the data directory", os.IsNotExist(err), true)
	mesh.StartNodes(0, 1, 2)
	mesh.RunCommand(exitSuccess, "status").RequireText("10 of 10 ready")

	mesh.KillNodes(3, 4)
	result := mesh.RequireConflictRefused(committee, round)
	meshtest.RequireEqual(t, "possiblyAcceptedDigests", result.PossiblyAcceptedDigests, []certificate.Digest{meshtest.SignFirst(committee, round).HeadDigest})
}

func TestReplacedMachineThatBootsAgainLeavesItsReplacementRunning(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(1)
	oldMachine := t.TempDir()
	meshtest.RequireNoError(t, os.CopyFS(config.GetNodeDirectory(oldMachine, 1), os.DirFS(config.GetNodeDirectory(mesh.Directory, 1))))
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-1", "--host", "127.0.0.2")
	mesh.StartNodes(1)

	meshtest.RunCommand(t, exitSuperseded, "node", "--directory", oldMachine, "--id", "node-1").RequireText("node-1 has moved to 127.0.0.2:")
	mesh.RunCommand(exitSuccess, "status").RequireText("5 of 5 ready")
}
