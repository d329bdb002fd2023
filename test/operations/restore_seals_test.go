package operations

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestRestoreReplaysAPruneWhoseSealCameFromALostRestore(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee, rollBack := mesh.RegisterCommittee("eur"), mesh.BackUpDisks(meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	prune := registry.Range{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds}
	committee.Epoch++
	update := committee.BuildUpdate()
	update.Prunes = []registry.Range{prune}
	mesh.ApplyUpdate(update)
	rollBack()
	waitForAnswers(t, mesh)
	var result restore.Result
	mesh.RunCommand(exitSuccess, "restore", "--all", "--json").DecodeJSON(&result)
	meshtest.RequireEqual(t, "lost updates", result.LostUpdates, nil)
	meshtest.RequireEqual(t, "sealed epochs", result.SealedEpochs, []meshclient.EpochName{{Committee: committee.Name, Epoch: committee.Epoch}})
}

func TestRestoreReplaysRetentionsPruneWhoseSealCameFromALostRestore(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee, rollBack := mesh.RegisterCommittee("eur"), mesh.BackUpDisks(meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	registerNextEpoch(mesh, committee)
	mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than", "0")
	rollBack()
	waitForAnswers(t, mesh)
	var result restore.Result
	mesh.RunCommand(exitSuccess, "restore", "--all", "--json").DecodeJSON(&result)
	meshtest.RequireEqual(t, "replayed prune count", result.ReplayedPruneCount, 1)
}

func TestRestoreIsCompleteForACopyThatMissedARetirement(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	oldCopy := copyAdminDirectory(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1")
	mesh.KillNodes(meshtest.ListOwners(1)...)
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0)...)
	path := writeRegistryFile(t, demo.NewCommittee(meshdirectory.DefaultMesh, "eur").BuildUpdate())
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "registry", "apply", path)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore", "--all", confirmRegistryOwners)
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "registry", "apply", path)
}

func TestRestoreSealsARetiredGroupsEpochWhosePruneIsUnknown(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 10), meshtest.ListOwners(0)
	committee := demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	update := committee.BuildUpdate()
	update.Committees[0].StripeCount = 1
	update.Committees = append(update.Committees, update.Committees[0])
	update.Committees[1].Epoch++
	mesh.ApplyUpdate(update) // Each group gets one epoch.
	rollBack := mesh.BackUpDisks(owners...)
	mesh.RunCommand(exitSuccess, "topology", "drain", "1")
	pruneEpoch(mesh, committee)
	committee.Epoch++
	pruneEpoch(mesh, committee)
	mesh.RunCommand(exitSuccess, "topology", "retire", "1")
	mesh.KillNodes(meshtest.ListOwners(1)...)
	meshtest.RequireNoError(t, os.RemoveAll(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal")))
	removeReceivedFiles(t, mesh)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
	mesh.RunCommand(exitSuccess, "restore", "--all", confirmRegistryOwners).RequireText("seal 2 epochs")

	// Nothing shows that the epoch was ever pruned, so only the operator deletes its records.
	mesh.RunCommand(exitSuccess, "registry", "apply", getSuccessorPath(mesh)).RequireText("have keys on a retired group")
	meshtest.RequireEqual(t, "unpruned epochs of the retired group", fetchRegistry(t, mesh).Groups.GetUsage(1).UnprunedEpochCount, 1)
	pruneEpoch(mesh, committee)
	committee.Epoch--
	pruneEpoch(mesh, committee)
	meshtest.RequireEqual(t, "unpruned epochs after the prune lines", fetchRegistry(t, mesh).Groups.GetUsage(1).UnprunedEpochCount, 0)
}

func TestEndOfACommitteeReachesACopyWithoutTheJournal(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(mesh.ListOwners(0)...)
	writeSeal := func(committee *demo.Committee) string {
		return writeRegistryFile(t, &registry.Update{Seals: []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds}}})
	}
	mesh.RegisterCommittee("continued")
	mesh.RunCommand(exitSuccess, "registry", "apply", writeSeal(mesh.RegisterCommittee("ended-before")))
	sealPath := writeSeal(mesh.RegisterCommittee("ended-after"))
	rollBack()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	mesh.RunCommand(exitSuccess, "registry", "apply", sealPath).RequireText("The file seals")
	updateCount := len(listJournalFiles(t, mesh, "*.update"))
	mesh.RunCommand(exitSuccess, "registry", "apply", sealPath)
	meshtest.RequireEqual(t, "count of updates after a repetition", len(listJournalFiles(t, mesh, "*.update")), updateCount)

	path := filepath.Join(t.TempDir(), "next.jsonl")
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "registry", "successors", "--output", path)
	meshtest.RequireEqual(t, "continued committees", slices.Sorted(maps.Keys(readSuccessorEpochs(t, path))), []string{"continued"})
}
