package keys

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestAdminDirectoryFromBeforeAnAdditionFindsTheAddedNodes(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")

	old.runCommand(exitError, "status", "--safe-to-stop", "node-10").RequireText("does not exist, expected node-0 to node-9")
	old.runCommand(exitError, "topology", "retire", "1").RequireText("drain")
	old.runCommand(exitSuccess, "restore", "--group", "1", "--dry-run", "--confirm-stopped", "node-7")
	mesh.KillNodes(7)
	old.runCommand(exitSuccess, "topology", "replace", "node-7", "--adopt", secondGroup).RequireText("has adopted version")
}
