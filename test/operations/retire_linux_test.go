package operations

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// Each kill is followed by another attempt on what it left, and the last attempt completes.
func TestRetireRunsAgainAfterAKill(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		runAndKill("--directory", mesh.Directory, "topology", "retire", "1")
	})
	waitForGroupExit(t, mesh, 1)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "1").RequireText("Retired groups [1]")
	mesh.RunCommand(exitSuccess, "status").RequireText("5 of 5 ready")
	ids, err := meshdirectory.ListNodes(mesh.Directory, "")
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "nodes to start", ids, meshtest.ListOwners(0))
}
