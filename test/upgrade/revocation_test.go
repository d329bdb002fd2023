package upgrade

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// The first release revoked a node by its name, which excluded its replacements too.
func TestReleasedNodeRevocationCoversTheOldKeyAndNoReplacement(t *testing.T) {
	const revoked topology.NodeID = 8
	runOnFixtures(t, []string{"revoked-node"}, func(t *testing.T, mesh *fixture) {
		mesh.upgradeNodes(slices.DeleteFunc(slices.Clone(allNodes), func(id topology.NodeID) bool { return id == revoked })...)

		mesh.RunCommand(exitSuperseded, "node", "--id", revoked.String()).RequireText("the key of node-8 is revoked")

		// With an empty disk, the node does not know of its revocation, and its peers must reject it.
		meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, revoked)))
		meshtest.RequireNoError(t, mesh.Start(revoked))
		process := mesh.GetProcess(revoked)
		meshtest.WaitUntil(t, func() error {
			content, err := os.ReadFile(process.LogPath)
			if err == nil && !process.HasExited() && !strings.Contains(string(content), "bad certificate") {
				return fmt.Errorf("%s shows no rejected handshake", process.LogPath)
			}
			return err
		})
		meshtest.RequireEqual(t, "readiness of the revoked node", process.CheckReady(t.Context()) == nil, false)
		mesh.RunCommand(exitSuccess, "status").RequireText("degraded", "qcmesh topology replace node-8")

		mesh.KillNodes(revoked)
		mesh.RunCommand(exitSuccess, "topology", "replace", revoked.String())
		meshtest.RequireNoError(t, mesh.Start(revoked))
		meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
		mesh.KillNodes(5, 6)
		mesh.requireReleasedFacts()
		mesh.requireConflictIsRefused()
	})
}
