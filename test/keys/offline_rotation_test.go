package keys

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestOfflineRotationUndoesNoRetirementAndDisablesTheOldKey(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	mesh.KillNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes")
	mesh.RegisterCommittee("eur") // This commits the earlier writes.
	superseded := copyAdminDirectory(t, mesh)
	mesh.KillNodes(nodes...)
	old.rotateOffline(mesh, meshtest.ListOwners(0, 1)...)
	old.copyAddressBook(mesh, nodes...)
	mesh.StartNodes(nodes...)
	for _, node := range nodes {
		requireOldKeyRejected(t, superseded, node)
	}
	old.rotateAuthority(exitSuccess, "--yes").RequireText("Generation: 3")
	meshtest.RequireEqual(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), true)
}

// The rotation lacks group 1, whose nodes get it only from their peers.
func TestKeyOfARejectedRotationSurvivesAnOldDisk(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.RegisterCommittee("eur") // This commits the earlier writes.
	superseded, nodes := copyAdminDirectory(t, mesh), append(meshtest.ListOwners(0), meshtest.ListOwners(1)...)
	rollBack := mesh.BackUpDisks(7)
	mesh.KillNodes(nodes...)
	old.rotateOffline(mesh, meshtest.ListOwners(0)...)
	old.copyAddressBook(mesh, meshtest.ListOwners(0)...)
	mesh.StartNodes(nodes...)
	meshtest.WaitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(config.GetNodeDirectory(mesh.Directory, 7), "unadopted-address-book.bin"))
		return err
	})
	mesh.KillNodes(nodes...)
	rollBack()
	requireOldKeyRejected(t, superseded, 7)
}

// The first rotation reads the log of an unready node without the old key.
func TestRotationBeforeReadinessUndoesNoRetirement(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 10)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	mesh.KillNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes")
	mesh.RegisterCommittee("eur") // This commits the earlier writes.
	mesh.KillNodes(meshtest.ListOwners(0)...)
	meshtest.RequireNoError(t, mesh.Start(0, 1, 2, 3))
	loaded, err := meshdirectory.LoadMesh(old.directory)
	meshtest.RequireNoError(t, err)
	for _, node := range meshtest.ListOwners(0)[:4] {
		waitForNodeStatus(t, loaded, node)
	}
	meshtest.RequireNoError(t, os.Remove(filepath.Join(meshdirectory.GetAdminDirectory(old.directory), "authority-key.pem")))
	old.rotateAuthority(exitError, "--yes", "--timeout", "3s").RequireText("generation 2")
	meshtest.RequireEqual(t, "retirement of group 1 after the first rotation", old.readKeys(5).MinGeneration.IsRetired(), true)
	old.rotateAuthority(exitError, "--yes", "--timeout", "3s").RequireText("generation 3")
	meshtest.RequireEqual(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), true)
}

func TestUnreadyNodeRejectsTheAddressesOfARotationWithoutItsRetirement(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 10)
	old := takeBackup(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	mesh.KillNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1", "--yes")
	mesh.RegisterCommittee("eur") // This commits the earlier writes.
	mesh.KillNodes(meshtest.ListOwners(0)...)
	old.rotateOffline(mesh, meshtest.ListOwners(0, 1)...).
		RequireText("node-0 has not confirmed generation 2", "before it starts: unavailable") // The warning has the node's error.
	meshtest.RequireNoError(t, mesh.Start(0, 1, 2, 3))
	loaded, err := meshdirectory.LoadMesh(old.directory)
	meshtest.RequireNoError(t, err)
	for _, node := range meshtest.ListOwners(0)[:4] {
		httpClient, url, _ := waitForNodeStatus(t, loaded, node)
		request := &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: old.readAddressBook()}
		_, err := qcmeshv1connect.NewAdminServiceClient(httpClient, url).InstallAddressBook(t.Context(), request)
		if err == nil || !strings.Contains(err.Error(), "took only the authority key") {
			t.Fatalf("%s answered %v, expected a partial adoption", node, err)
		}
	}
	old.rotateAuthority(exitError, "--yes", "--timeout", "3s").RequireText("generation 3")
	meshtest.RequireEqual(t, "retirement of group 1", old.readKeys(5).MinGeneration.IsRetired(), true)
}

func TestReinstatedNodeKeepsItsDiskAndLosesItsKey(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	owner, thief := takeBackup(t, mesh), backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.KillNodes(4)
	thief.runCommand(exitSuccess, "identity", "revoke", "node-4", "--force")
	thief.runCommand(exitSuccess, "topology", "replace", "node-4")
	owner.rotateAuthority(exitSuccess, "--reinstate", "node-4").RequireText("[node-4] have new keys")
	for _, directory := range []string{mesh.Directory, thief.directory} {
		requireNodeKeyRejected(t, mesh, config.GetNodeDirectory(directory, 4))
	}
	owner.copyKeys(mesh, 4)
	mesh.StartNodes(4)
}
