package operations

import (
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// A rollback of the machines and of admin/ makes the mesh reuse an address book version that the backup has.
func TestBackupSavesANodeRevocationAfterARollbackOfTheAddressBook(t *testing.T) {
	t.Parallel()
	mesh, snapshot := meshtest.StartMesh(t, 6), t.TempDir()
	owners := mesh.ListOwners(0)
	copyDirectories := func(target, source string) {
		for _, name := range []string{"admin", "client", "nodes", "anchors"} {
			meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(filepath.Join(target, name), filepath.Join(source, name)))
		}
	}
	mesh.StopNodes(owners...)
	copyDirectories(snapshot, mesh.Directory)
	mesh.StartNodes(owners...)
	mesh.StopNodes(5)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-5")
	directory := createBackup(t, mesh)

	mesh.StopNodes(owners[:5]...)
	copyDirectories(mesh.Directory, snapshot)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	mesh.StopNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")

	mesh.RunCommand(exitSuccess, "backup", "create", directory).RequireText("was rolled back", "revokes for [node-5] are valid again")
	saved, err := topology.OpenAddressBook(mesh.LoadNode(4).Genesis.Anchor, nil, []byte(readText(t, filepath.Join(directory, config.AddressBookFile))))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "minimum key generation of node-4", saved.Nodes[4].Keys.MinGeneration, mesh.LoadNode(4).AddressBook.Nodes[4].Keys.MinGeneration)
}
