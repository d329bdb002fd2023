package keys

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// backup is a copy of the admin directory that discards the mesh's later address books.
type backup struct {
	t                       *testing.T
	recoveryPath, directory string
}

func takeBackup(t *testing.T, mesh *meshtest.Mesh) backup {
	return backup{t, enrollRecoveryKey(t, mesh), copyAdminDirectory(t, mesh)}
}

func (b backup) rotateAuthority(expectedStatus int, options ...string) meshtest.Output {
	b.t.Helper()
	arguments := []string{"--directory", b.directory, "authority", "rotate", "--recovery-key", b.recoveryPath, "--discard-address-book"}
	return meshtest.RunCommand(b.t, expectedStatus, append(arguments, options...)...)
}

func (b backup) readKeys(node topology.NodeID) topology.KeyState {
	loaded, err := meshdirectory.LoadMesh(b.directory)
	require.NoError(b.t, err)
	return loaded.AddressBook.GetKeys(node)
}

func TestDiscardedBookKeepsItsRevocations(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.KillNodes(3, 4)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-3", "--force")
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force")
	old.rotateAuthority(exitError).RequireText("[node-3 node-4] stay revoked", "--yes")
	old.rotateAuthority(exitSuccess, "--reinstate", "node-3", "--yes")
	require.Equal(t, "nodes with a revoked key", old.listRevokedOwners(0), []topology.NodeID{3, 4})
	require.Equal(t, "nodes without a key", old.listKeylessOwners(0), []topology.NodeID{4})
}

func TestMeshStartsAfterABookWithRetiredAndUnusedGroupsIsDiscarded(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	mesh.KillNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes")
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.ApplyUpdate(&registry.Update{GroupCount: 3})
	old.rotateAuthority(exitSuccess).RequireText("groups [2]", "are retired")
	require.Equal(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), true)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	require.NoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetAdminDirectory(mesh.Directory), meshdirectory.GetAdminDirectory(old.directory)))
	mesh.StartNodes(meshtest.ListOwners(0)...)
}

func TestDiscardedBookKeepsAGroupWithEpochs(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.RegisterCommittee("eur")
	old.rotateAuthority(exitError, "--adopt", secondGroup).RequireText("groups [1] stay", "--yes")
	old.rotateAuthority(exitSuccess, "--yes", "--adopt", secondGroup)
	var result membership.Topology
	meshtest.RunCommand(t, exitSuccess, "--directory", old.directory, "topology", "--json").DecodeJSON(&result)
	require.Equal(t, "state of group 1", result.Groups[1].State, membership.GroupActive)
}
