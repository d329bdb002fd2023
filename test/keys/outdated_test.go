package keys

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func (b backup) readAddressBook() []byte {
	return readFile(b.t, filepath.Join(meshdirectory.GetAdminDirectory(b.directory), config.AddressBookFile))
}

// replaceNode gives the mesh, whose nodes are stopped, the directory that the copy writes.
func (b backup) replaceNode(mesh *meshtest.Mesh, id topology.NodeID) meshtest.Output {
	output := b.runCommand(exitSuccess, "topology", "replace", id.String(), "--without-quorum")
	require.NoError(b.t, meshdirectory.ReplaceDirectory(config.GetNodeDirectory(mesh.Directory, id), config.GetNodeDirectory(b.directory, id)))
	return output
}

func TestOfflineRotationRestoresNoKey(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, current := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(3)
	current.replaceWithFastClock(3)
	current.runCommand(exitSuccess, "identity", "revoke", "node-3", "--force")
	mesh.KillNodes(meshtest.ListOwners(0)...)
	before := old.readAddressBook()
	old.rotateAuthority(exitError, "--yes", "--timeout", "1s").RequireText("0 nodes of group 0 answer")
	old.rotateAuthority(exitError, "--without-quorum", "--reinstate", "node-0,node-1,node-2,node-3").RequireText("revokes all of their keys", "--yes")
	require.Equal(t, "address book", old.readAddressBook(), before)
	old.rotateOffline(mesh, 0, 1, 2, 3).RequireText("[node-4] get no new key")
	require.Equal(t, "nodes with a revoked key", old.listRevokedOwners(0), meshtest.ListOwners(0))
	require.Equal(t, "nodes without a key", old.listKeylessOwners(0), []topology.NodeID{4})
	require.Equal(t, "revocation of the other copy's keys", old.readKeys(3).IsRevoked(current.readKeys(3).MinGeneration), true)
}

func TestOfflineReplacementRevokesTheKeyFromAnotherCopy(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, current := backup{t: t, directory: copyAdminDirectory(t, mesh)}, backup{t: t, directory: mesh.Directory}
	mesh.KillNodes(3)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-3")
	mesh.KillNodes(0, 1, 2, 4)
	old.runCommand(exitSuccess, "topology", "replace", "node-3", "--without-quorum")
	require.Equal(t, "revocation of the other copy's key", old.readKeys(3).IsRevoked(current.readKeys(3).MinGeneration), true)
}

func TestOfflineAdditionDoesNotReturnActiveNodes(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.KillNodes(meshtest.ListOwners(0, 1)...)
	writeFile(t, getAdminPath(mesh, "pending-addition.json"), []byte(`{"formatVersion": 1, "firstNode": 5, "nodeCount": 5}`))
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5", "--without-quorum").RequireText("node-10")
}

func TestOutdatedCopyDoesNotMoveAnAddedGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.KillNodes(meshtest.ListOwners(0)...)
	old.runCommand(exitSuccess, "topology", "add", "--nodes", "5", "--without-quorum", "--hosts", meshtest.WriteFile(t, "hosts", "127.0.1.1\n127.0.1.2\n127.0.1.3\n127.0.1.4\n127.0.1.5\n"))
	old.runCommand(exitSuccess, "topology", "replace", "node-9", "--without-quorum")
	mesh.StartNodes(meshtest.ListOwners(0, 1)...)
	old.runCommand(exitError, "topology", "activate", "--timeout", "10s").RequireText("out of date")
}

func TestNodeFromAnOutdatedCopyLearnsRevocations(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(4)
	stolen := t.TempDir()
	require.NoError(t, os.CopyFS(stolen, os.DirFS(config.GetNodeDirectory(mesh.Directory, 4))))
	writeFile(t, filepath.Join(stolen, config.SettingsFile), readFile(t, filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), config.SettingsFile)))
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	old.replaceNode(mesh, 3)
	require.NoError(t, mesh.Start(3))
	operator, endpoints := mesh.OpenClient()
	thief, _ := meshtest.OpenClient(t, stolen)
	ctx, request := meshtest.NewContext(t), new(qcmeshv1.GetStatusRequest)
	meshtest.WaitUntil(t, func() error {
		_, err := operator.Service(endpoints[3]).GetStatus(ctx, request)
		return err
	})
	_, err := thief.Service(endpoints[3]).GetStatus(ctx, request)
	require.Equal(t, "code without peers", connect.CodeOf(err), connect.CodeUnavailable)
	require.NoError(t, mesh.Start(0, 1, 2, 4))
	require.NoError(t, mesh.WaitUntilReady(ctx, meshtest.ListOwners(0)...))
	meshtest.WaitUntil(t, func() error {
		if _, err := thief.Service(endpoints[3]).GetStatus(ctx, request); connect.CodeOf(err) != connect.CodePermissionDenied {
			return errors.Join(errors.New("node-3 does not reject the revoked key"), err)
		}
		return nil
	})
	// The peers have taken the copy's revocation of node-3 too, which the next key must exceed.
	mesh.KillNodes(3)
	require.NoError(t, os.RemoveAll(config.GetNodeDirectory(mesh.Directory, 3)))
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-3")
	current := backup{t: t, directory: mesh.Directory}
	require.Equal(t, "revocation of the copy's key", current.readKeys(3).IsRevoked(old.readKeys(3).MinGeneration), true)
	mesh.StartNodes(3)
}

func TestCommandsThatChangeNoTopologySaveNoAddressBook(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old, current := backup{t: t, directory: copyAdminDirectory(t, mesh)}, backup{t: t, directory: mesh.Directory}
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.StartNodes(4)
	requireUnchanged := func(operator backup, name string) {
		before := operator.readAddressBook()
		for _, arguments := range [][]string{{"identity", "revoke", name, "--force"}, {"restore", "--all", "--dry-run"}} {
			operator.runCommand(exitSuccess, arguments...)
			require.Equal(t, fmt.Sprint("an unchanged address book after ", arguments), slices.Equal(operator.readAddressBook(), before), true)
		}
	}
	requireUnchanged(old, "bank-7/payments")
	mesh.KillNodes(meshtest.ListOwners(0)...)
	old.replaceNode(mesh, 3)
	mesh.StartNodes(meshtest.ListOwners(0)...)
	requireUnchanged(current, "bank-8/payments")
}
