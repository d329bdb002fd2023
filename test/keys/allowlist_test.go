package keys

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const exitSuperseded = 78

func TestSecondKeyFromTheCAStopsItsNode(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(4)
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	require.NoError(t, err)
	directory := config.GetNodeDirectory(mesh.Directory, 4)
	require.NoError(t, os.Remove(filepath.Join(directory, credentials.KeyFile)))
	require.NoError(t, loaded.CA.Issue(directory, credentials.FromName("node-4"), meshdirectory.LoopbackHost))
	mesh.RunCommand(exitSuperseded, "node", "--id", "node-4").RequireText("does not list the key")
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
}
