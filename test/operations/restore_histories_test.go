package operations

import (
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// backUpMesh copies group 0's machines and the admin directory. The returned function
// needs all other nodes to be stopped. It puts the copies back, and restores the mesh from them alone.
func backUpMesh(t *testing.T, mesh *meshtest.Mesh) (rollBackAndRestore func()) {
	t.Helper()
	owners := mesh.ListOwners(0)
	mesh.StopNodes(owners...)
	rollBack := backUpDirectories(t, meshdirectory.GetAdminDirectory(mesh.Directory), meshdirectory.GetClientDirectory(mesh.Directory),
		config.GetNodesDirectory(mesh.Directory), mesh.LoadNode(0).DeclaredDirectory)
	mesh.StartNodes(owners...)
	return func() {
		t.Helper()
		mesh.KillNodes(owners...)
		rollBack()
		meshtest.RequireNoError(t, mesh.Start(owners...))
		waitForAnswers(t, mesh)
		mesh.RunCommand(exitSuccess, "restore", "--all")
	}
}

// loseAllDisks restarts group 0 without its data and its anchors.
func loseAllDisks(t *testing.T, mesh *meshtest.Mesh) {
	t.Helper()
	owners := mesh.ListOwners(0)
	mesh.KillNodes(owners...)
	for _, id := range owners {
		meshtest.RequireNoError(t, os.RemoveAll(mesh.GetAnchorDirectory(id)))
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetDataDirectory(mesh.Directory, id), t.TempDir()))
	}
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForAnswers(t, mesh)
}

func mergeJournal(t *testing.T, mesh *meshtest.Mesh, otherCopy string) {
	t.Helper()
	getPath := func(directory string) string {
		return filepath.Join(meshdirectory.GetAdminDirectory(directory), "journal")
	}
	meshtest.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-Rf", getPath(otherCopy)+"/.", getPath(mesh.Directory)).Run())
}

func declareNewKey(t *testing.T, mesh *meshtest.Mesh, id string, parents ...string) certificate.PublicKey {
	t.Helper()
	publicKey, _, err := ed25519.GenerateKey(nil)
	meshtest.RequireNoError(t, err)
	mesh.ApplyUpdate(&registry.Update{Lineage: []registry.Declaration{{ID: id, Parents: parents, PublicKey: certificate.PublicKey(publicKey)}}})
	return certificate.PublicKey(publicKey)
}

func fetchRegistry(t *testing.T, mesh *meshtest.Mesh) *registry.State {
	t.Helper()
	state, err := mesh.OpenAdmin().FetchState(t.Context())
	meshtest.RequireNoError(t, err)
	return state
}

func TestAbandonedKeyNeverDisplacesTheCurrentOne(t *testing.T) {
	t.Parallel()
	for name, usesBackup := range map[string]bool{"backup that ends at the rollback": true, "merged journal": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 6)
			mesh.ApplyUpdate(&registry.Update{Lineage: []registry.Declaration{{ID: "bank/hsm"}}})
			rollBackAndRestore := backUpMesh(t, mesh)
			declareNewKey(t, mesh, "bank/new")
			otherKey := declareNewKey(t, mesh, "bank/other")
			directory, abandonedCopy := createBackup(t, mesh), copyAdminDirectory(t, mesh)
			rollBackAndRestore()
			currentKey := declareNewKey(t, mesh, "bank/new", "bank/hsm")

			loseAllDisks(t, mesh)
			if usesBackup {
				mesh.RunCommand(exitSuccess, "backup", "import", directory)
			} else {
				mergeJournal(t, mesh, abandonedCopy)
			}
			var result restore.Result
			mesh.RunCommand(exitError, "restore", "--all", "--json").DecodeJSON(&result)
			meshtest.RequireEqual(t, "count of lost updates", len(result.LostUpdates), 1)
			for expected, publicKey := range map[string]certificate.PublicKey{"bank/new": currentKey, "bank/other": otherKey} {
				id, _ := fetchRegistry(t, mesh).Signers.FindSignerID(publicKey)
				meshtest.RequireEqual(t, "ID of the key", id, expected)
			}
		})
	}
}

func TestAbandonedGroupIsNeitherActivatedNorDrained(t *testing.T) {
	t.Parallel()
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 6, AnchorDirectory: t.TempDir()}, 6)
	mesh.StartNodes(mesh.ListOwners(0)...)
	mesh.RegisterCommittee("eur")
	rollBackAndRestore := backUpMesh(t, mesh)
	addGroup := func() {
		mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "6")
		mesh.StartNodes(mesh.ListOwners(1)...)
		mesh.RunCommand(exitSuccess, "topology", "activate")
	}
	addGroup()
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	abandonedCopy := copyAdminDirectory(t, mesh)
	mesh.KillNodes(mesh.ListOwners(1)...)
	rollBackAndRestore()

	// Another group gets the same ID.
	addGroup()
	mergeJournal(t, mesh, abandonedCopy)
	rollEpochs(t, mesh)
	meshtest.RequireEqual(t, "group 1 is drained", fetchRegistry(t, mesh).Groups.IsDrained(1), false)
}
