package upgrade

import (
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// requireStoreIsRefused starts node id of meshDirectory on the released store of
// node owner, and then moves both stores back.
func (f *fixture) requireStoreIsRefused(meshDirectory string, id, owner topology.NodeID, expectedText string) {
	f.t.Helper()
	target, source := config.GetDataDirectory(meshDirectory, id), config.GetDataDirectory(f.Directory, owner)
	meshtest.RequireNoError(f.t, os.Rename(target, target+".own"))
	meshtest.RequireNoError(f.t, os.Rename(source, target))
	meshtest.RunCommand(f.t, exitError, "node", "--directory", meshDirectory, "--id", id.String()).RequireText(expectedText)
	meshtest.RequireNoError(f.t, os.Rename(target, source))
	meshtest.RequireNoError(f.t, os.Rename(target+".own", target))
}

func TestReleasedStoreOfAnotherNodeIsRefusedAndStaysUsable(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		for _, id := range allNodes {
			const replicas = meshdirectory.PreviousDefaultReplicas
			peer, sameSlot := id-id%replicas+(id+1)%replicas, (id+replicas)%(2*replicas)
			peerText, groupText := "belongs to "+id.String(), "belongs to "+id.String()
			if mesh.release == firstRelease {
				// This store does not name its node, so the node must judge it by its contents.
				peerText, groupText = "belongs to the node at index", "group"
			}
			mesh.requireStoreIsRefused(mesh.Directory, peer, id, peerText)
			mesh.requireStoreIsRefused(mesh.Directory, sameSlot, id, groupText)
		}

		ports, err := supervisor.ReservePorts(len(allNodes))
		meshtest.RequireNoError(t, err)
		defer ports.Release()
		otherMeshDirectory := t.TempDir()
		meshtest.RequireNoError(t, meshdirectory.Init(meshdirectory.Options{Directory: otherMeshDirectory, NodeCount: len(allNodes), BasePort: ports.BasePort}))
		for _, id := range allNodes {
			expectedText := "belongs to " + id.String() + " of another mesh"
			if mesh.release == firstRelease {
				expectedText = "belongs to another mesh"
			}
			mesh.requireStoreIsRefused(otherMeshDirectory, id, id, expectedText)
		}

		mesh.upgradeNodes(allNodes...)
		mesh.requireReleasedFacts()
		mesh.requireConflictIsRefused()
	})
}
