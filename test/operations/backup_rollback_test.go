package operations

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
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
	directory, unattended := createBackup(t, mesh), createBackup(t, mesh)

	mesh.StopNodes(owners[:5]...)
	copyDirectories(mesh.Directory, snapshot)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	// The import adopts no abandoned book, whether or not the backup has noticed the rollback.
	mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("address book version 1", "revokes for [node-5] are valid again")
	mesh.RunCommand(exitSuccess, "backup", "create", directory).RequireText("was rolled back", "revokes for [node-5] are valid again")
	mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("address book version 1")
	mesh.StopNodes(4)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")

	mesh.RunCommand(exitSuccess, "backup", "create", directory)
	mesh.RunCommand(exitSuccess, "backup", "create", unattended).RequireText("was rolled back", "revokes for [node-5] are valid again")
	saved, err := topology.OpenAddressBook(mesh.LoadNode(4).Genesis.Anchor, nil, []byte(readText(t, filepath.Join(unattended, config.AddressBookFile))))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "minimum key generation of node-4", saved.Nodes[4].Keys.MinGeneration, mesh.LoadNode(4).AddressBook.Nodes[4].Keys.MinGeneration)

	meshtest.RunCommand(t, exitNegative, "backup", "verify", directory).RequireText("revokes for [node-5] are valid again")
	mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("revokes for [node-5] are valid again")
	mesh.StartNodes(4)
	mesh.StopNodes(5)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-5")
	mesh.RunCommand(exitSuccess, "backup", "create", directory)
	verifyBackup(t, directory)
}

func TestLateImportTakesEffectOrNamesTheNextStep(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	rollBackAndRestore := backUpMesh(t, mesh)
	quarantineSharedMembers(t, mesh, committee, 1)
	applyRevocation(mesh, committee.GetMemberID(0))
	directory := createBackup(t, mesh)
	rollBackAndRestore()
	committee.Epoch = rollEpochs(t, mesh)["eur"]
	mesh.RunCommand(exitSuccess, "backup", "create", directory)
	meshtest.RunCommand(t, exitNegative, "backup", "verify", directory).RequireText("lacks 4 facts of", "registry-1.jsonl", "qcmesh backup import")

	mesh.StopNodes(owners...)
	mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("The import is not complete", "this command again")
	mesh.StartNodes(owners...)
	mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("The mesh has the backup's updates and proofs")
	meshtest.RequireEqual(t, "weight", mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonBelowThreshold).Weight, 3)
	mesh.RunCommand(exitSuccess, "backup", "create", directory)
	verifyBackup(t, directory)
}

func TestLateImportCorrectsTheSuccessorEpochs(t *testing.T) {
	t.Parallel()
	for name, isApplied := range map[string]bool{"before their registration": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 6)
			changed, ended := mesh.RegisterCommittee("changed"), mesh.RegisterCommittee("ended")
			mesh.RegisterCommittee("unchanged")
			rollBackAndRestore := backUpMesh(t, mesh)
			next := changed.BuildUpdate().Committees[0]
			next.Epoch, next.Members = next.Epoch+1, next.Members[1:]
			mesh.ApplyUpdate(&registry.Update{Committees: []registry.Committee{next}, Seals: []registry.Range{{Committee: ended.Name, Epoch: ended.Epoch, ThroughRound: registry.AllRounds}}})
			directory := createBackup(t, mesh)
			rollBackAndRestore()
			if isApplied {
				mesh.RunCommand(exitSuccess, "registry", "apply", getSuccessorPath(mesh))
				mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText(`successor epochs of ["changed" "ended"]`)
				return
			}
			mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("has changed the successor epochs")
			mesh.RunCommand(exitSuccess, "registry", "apply", getSuccessorPath(mesh))
			epochs := readSuccessorEpochs(t, getSuccessorPath(mesh))
			meshtest.RequireEqual(t, "continued committees", slices.Sorted(maps.Keys(epochs)), []string{"changed", "unchanged"})
			meshtest.RequireEqual(t, "members", fetchRegistry(t, mesh).FindDefinition("changed", epochs["changed"]).Members, next.Members)
			mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("The mesh has the backup's updates and proofs")
		})
	}
}
