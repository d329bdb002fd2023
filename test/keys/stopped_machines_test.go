package keys

import (
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestAnotherCopysClaimThatAMachineHasStoppedNeedsAdoption(t *testing.T) {
	t.Parallel()
	mesh, copied := meshtest.StartMesh(t, 5), t.TempDir()
	mesh.StopNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
	require.NoError(t, os.CopyFS(meshdirectory.GetAdminDirectory(copied), os.DirFS(meshdirectory.GetAdminDirectory(mesh.Directory))))
	other, err := meshdirectory.LoadMesh(copied)
	require.NoError(t, err)
	require.NoError(t, other.ConfirmStopped([]topology.NodeID{4}))
	meshtest.RunCommand(t, exitSuccess, "--directory", copied, "topology", "activate")

	mesh.RunCommand(exitError, "restore", "--all").RequireText("confirmed stopped", "--adopt node-4")
	require.Equal(t, "MayStillRun", mesh.LoadAddressBook().GetKeys(4).MayStillRun, true)
	mesh.RunCommand(exitSuccess, "topology", "activate", "--adopt", "node-4")
}
