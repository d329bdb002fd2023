package keys

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func (b backup) countNodes() int {
	loaded, err := meshdirectory.LoadMesh(b.directory)
	require.NoError(b.t, err)
	return len(loaded.AddressBook.Nodes)
}

// adoptAddedGroup lets the mesh's admin directory add group 1, and returns an earlier copy that has adopted it in a topology change.
func adoptAddedGroup(t *testing.T) (*meshtest.Mesh, backup) {
	mesh := meshtest.StartMesh(t, 5)
	owner := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.KillNodes(4)
	owner.runCommand(exitSuccess, "topology", "replace", "node-4")
	return mesh, owner
}

func TestRotationDropsAnAdoptedGroup(t *testing.T) {
	t.Parallel()
	_, owner := adoptAddedGroup(t)
	owner.runCommand(exitSuccess, "authority", "rotate", "--recovery-key", owner.recoveryPath)
	owner.rotateAuthority(exitError).RequireText("removes the nodes of groups [1]", "--yes")
	require.Equal(t, "node count without a confirmation", owner.countNodes(), 10)
	owner.rotateAuthority(exitSuccess, "--yes")
	require.Equal(t, "node count", owner.countNodes(), 5)
	require.Equal(t, "revocation of node-4", owner.readKeys(4).IsRevoked(0), true)
	owner.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	owner.rotateAuthority(exitSuccess)
	require.Equal(t, "node count with the copy's own group", owner.countNodes(), 10)
}

func TestRotationRevokesAnAdoptedGroupBeforeAnOwnOne(t *testing.T) {
	t.Parallel()
	_, owner := adoptAddedGroup(t)
	owner.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	owner.rotateAuthority(exitSuccess, "--yes")
	require.Equal(t, "node count", owner.countNodes(), 15)
	require.Equal(t, "revocations of node-9 and node-10", []bool{owner.readKeys(9).IsRevoked(0), owner.readKeys(10).IsRevoked(0)}, []bool{true, false})
}

func TestRotationRetiresAnAdoptedGroupWithoutRecords(t *testing.T) {
	t.Parallel()
	mesh, owner := adoptAddedGroup(t)
	mesh.ApplyUpdate(&registry.Update{GroupCount: 2})
	owner.rotateAuthority(exitError).RequireText("removes the nodes of groups [1]", "--yes")
	owner.rotateAuthority(exitSuccess, "--yes").RequireText("groups [1]", "are retired")
	require.Equal(t, "retirement of group 1", owner.readKeys(5).MinGeneration.IsRetired(), true)
}

func TestRotationKeepsAnAdoptedGroupWithRecords(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	owner := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	owner.runCommand(exitSuccess, "topology", "activate")
	mesh.RegisterCommittee("eur")
	owner.rotateAuthority(exitError).RequireText("groups [1] stay", "--yes")
	owner.rotateAuthority(exitSuccess, "--yes")
	owner.rotateAuthority(exitSuccess)
	require.Equal(t, "node count", owner.countNodes(), 10)
	require.Equal(t, "revocation of node-5", owner.readKeys(5).IsRevoked(0), false)
}
