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

// A released store does not name its node, so the node must judge it by its contents.
func TestReleasedStoreOfAnotherNodeIsRefusedAndStaysUsable(t *testing.T) {
	t.Parallel()
	mesh := openFixture(t, "mesh.tar.gz")
	for _, id := range allNodes {
		const replicas = meshdirectory.DefaultReplicas
		peer, sameSlot := id-id%replicas+(id+1)%replicas, (id+replicas)%(2*replicas)
		mesh.requireStoreIsRefused(mesh.Directory, peer, id, "belongs to the node at index")
		mesh.requireStoreIsRefused(mesh.Directory, sameSlot, id, "group")
	}

	ports, err := supervisor.ReservePorts(len(allNodes))
	meshtest.RequireNoError(t, err)
	defer ports.Release()
	otherMeshDirectory := t.TempDir()
	meshtest.RequireNoError(t, meshdirectory.Init(meshdirectory.Options{Directory: otherMeshDirectory, NodeCount: len(allNodes), BasePort: ports.BasePort}))
	for _, id := range allNodes {
		mesh.requireStoreIsRefused(otherMeshDirectory, id, id, "belongs to another mesh")
	}

	mesh.StartNodes(allNodes...)
	mesh.requireReleasedFacts()
	mesh.requireConflictIsRefused()
}
