package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// startWithRehearsedDisk returns a mesh that waits for a restore, and the committee that only a rehearsal
// has registered. node-0 has data/ and perhaps received-updates/ from that rehearsal, and the next two nodes have empty disks.
func startWithRehearsedDisk(t *testing.T, includesArchive bool) (*meshtest.Mesh, *demo.Committee) {
	t.Helper()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	mesh.RegisterCommittee("eur")
	mesh.KillNodes(nodes...)
	endRehearsal := backUpDirectories(t, append(listMachineDirectories(mesh, nodes...), meshdirectory.GetAdminDirectory(mesh.Directory))...)
	mesh.StartNodes(nodes...)
	rehearsed := mesh.RegisterCommittee("rehearsed")
	mesh.RequireReason(meshtest.SignFirst(rehearsed, 1), certificate.ReasonQuorumMet)
	waitForReceivedItems(t, mesh, 2)
	mesh.StopNodes(nodes...)
	directories := []string{config.GetDataDirectory(mesh.Directory, 0)}
	if includesArchive {
		directories = append(directories, getReceivedDirectory(mesh, 0))
	}
	installRehearsedDisk := backUpDirectories(t, directories...)
	endRehearsal()
	for range 2 { // The real group starts more often than the rehearsal's.
		meshtest.RequireNoError(t, mesh.Start(nodes...))
		mesh.Resume()
		mesh.KillNodes(nodes...)
	}
	removeDataDirectories(t, mesh, 1, 2)
	installRehearsedDisk()
	meshtest.RequireNoError(t, mesh.Start(nodes...))
	waitForRecoveryState(t, mesh, "qcmesh restore", nodes...)
	return mesh, rehearsed
}

func TestRestoreContinuesNoRehearsalsLog(t *testing.T) {
	t.Parallel()
	mesh, rehearsed := startWithRehearsedDisk(t, false)
	mesh.RunCommand(exitNegative, "status") // It copies updates to the journal.
	mesh.RunCommand(exitError, "restore", "--dry-run").RequireText("[node-0]", "rehearsal")
	mesh.RunCommand(exitError, "restore", "--confirm-log", "node-1").RequireText("[node-0]", "rehearsal")
	mesh.RunCommand(exitSuccess, "restore", "--dry-run", "--confirm-log", "node-0").RequireText(rehearsed.Name)
	errDeclined := errors.New("declined")
	_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{ConfirmedLogs: []topology.NodeID{0}, Review: func(*restore.Result) error { return errDeclined }})
	meshtest.RequireEqual(t, "the restore was declined", errors.Is(err, errDeclined), true)
	mesh.KillNodes(0)
	removeDataDirectories(t, mesh, 0)
	meshtest.RequireNoError(t, mesh.Start(0))
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("1 committees need a new epoch")
	requireUnregistered(t, mesh, rehearsed)
}

func TestRestoreContinuesAConfirmedLog(t *testing.T) {
	t.Parallel()
	mesh, committee := startWithRehearsedDisk(t, false)
	mesh.RunCommand(exitSuccess, "restore", "--confirm-log", "node-0").RequireText("2 committees need a new epoch")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
}

func TestRestoreReplaysNoRehearsalsReceivedUpdates(t *testing.T) {
	t.Parallel()
	mesh, rehearsed := startWithRehearsedDisk(t, true)
	restartWithout := func(directory string) {
		mesh.KillNodes(0)
		meshtest.RequireNoError(t, os.RemoveAll(directory))
		meshtest.RequireNoError(t, mesh.Start(0))
		waitForRecoveryState(t, mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	}
	for _, directory := range []string{config.GetDataDirectory(mesh.Directory, 0), getReceivedDirectory(mesh, 0)} {
		mesh.RunCommand(exitError, "restore").RequireText("received-updates/ of [node-0]", "rehearsal")
		mesh.RunCommand(exitError, "restore", "--confirm-log", "node-1").RequireText("received-updates/ of [node-0]")
		mesh.RunCommand(exitSuccess, "restore", "--dry-run", "--confirm-log", "node-0").RequireText(rehearsed.Name)
		errDeclined := errors.New("declined")
		_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{ConfirmedLogs: []topology.NodeID{0}, Review: func(*restore.Result) error { return errDeclined }})
		meshtest.RequireEqual(t, "the restore was declined", errors.Is(err, errDeclined), true)
		restartWithout(directory)
	}
	mesh.RunCommand(exitSuccess, "restore").RequireText("1 committees need a new epoch")
	requireUnregistered(t, mesh, rehearsed)
}

func TestRestoreReplaysConfirmedReceivedUpdates(t *testing.T) {
	t.Parallel()
	mesh, committee := startWithRehearsedDisk(t, true)
	mesh.KillNodes(0)
	removeDataDirectories(t, mesh, 0)
	meshtest.RequireNoError(t, mesh.Start(0))
	waitForRecoveryState(t, mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore", "--confirm-log", "node-0").RequireText("2 committees need a new epoch")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
}

// rehearseOnAllMachines returns a stopped mesh that is as before a rehearsal, the committee that only that has registered,
// and a function that gives node-0 the rehearsal's whole machine. The anchors are undeclared, so no disk is known to be stale.
func rehearseOnAllMachines(t *testing.T, nodeCount int) (mesh *meshtest.Mesh, rehearsed *demo.Committee, installRehearsedMachine func()) {
	t.Helper()
	mesh = meshtest.StartUndeclaredMesh(t, nodeCount)
	nodes := mesh.ListOwners(0)
	mesh.RegisterCommittee("eur")
	waitForReceivedItems(t, mesh, 1)
	mesh.KillNodes(nodes...)
	endRehearsal := backUpDirectories(t, append(listMachineDirectories(mesh, nodes...), meshdirectory.GetAdminDirectory(mesh.Directory))...)
	meshtest.RequireNoError(t, mesh.Start(nodes...))
	mesh.Resume()
	for range 3 { // No fence of the real group is then above its incarnation.
		mesh.KillNodes(0)
		mesh.StartNodes(0)
	}
	rehearsed = mesh.RegisterCommittee("rehearsed")
	waitForReceivedItems(t, mesh, 2)
	mesh.KillNodes(nodes...)
	installRehearsedMachine = backUpDirectories(t, listMachineDirectories(mesh, 0)...)
	endRehearsal()
	return mesh, rehearsed, installRehearsedMachine
}

func TestRestoreContinuesNoRehearsalThatIsNotKnownStale(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 6} {
		t.Run(fmt.Sprint(nodeCount, " owners"), func(t *testing.T) {
			t.Parallel()
			mesh, rehearsed, installRehearsedMachine := rehearseOnAllMachines(t, nodeCount)
			installRehearsedMachine()
			meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(0)...))
			waitForRecoveryState(t, mesh, "qcmesh restore", mesh.ListOwners(0)...)
			mesh.RunCommand(exitError, "restore", "--all").RequireText("received-updates/ of [node-0]", "rehearsal")
			removeReceivedMatches(t, mesh, "*", 0)
			mesh.RunCommand(exitError, "restore", "--all").RequireText("disks of [node-0]", "rehearsal")
			mesh.KillNodes(0)
			removeDataDirectories(t, mesh, 0)
			meshtest.RequireNoError(t, mesh.Start(0))
			waitForAnswers(t, mesh)
			mesh.RunCommand(exitSuccess, "restore", "--all")
			requireUnregistered(t, mesh, rehearsed)
		})
	}
}

func TestRehearsedMachineBringsNoEntryToAnActiveGroup(t *testing.T) {
	t.Parallel()
	mesh, rehearsed, installRehearsedMachine := rehearseOnAllMachines(t, 6)
	for range 2 { // Its peers then have higher incarnations than in the rehearsal.
		mesh.StopNodes(mesh.ListOwners(0)...)
		meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(0)...))
		mesh.Resume()
	}
	mesh.KillNodes(0)
	installRehearsedMachine()
	mesh.StartNodes(0)
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("usd"), 1), certificate.ReasonQuorumMet)
	requireUnregistered(t, mesh, rehearsed)
	meshtest.RequireEqual(t, "count of stores that node-0 has set aside", len(listSetAsideManifests(t, mesh, 0)), 1)
}

func TestRestoreSpreadsANewerBackupToOlderImages(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	mesh.KillNodes(nodes...)
	rollBackImages := backUpDirectories(t, listMachineDirectories(mesh, 2, 3, 4)...)
	mesh.StartNodes(nodes...)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	waitForReceivedItems(t, mesh, 1)
	mesh.StopNodes(nodes...)
	rollBackData := backUpDirectories(t, config.GetDataDirectory(mesh.Directory, 0), config.GetDataDirectory(mesh.Directory, 1))
	mesh.StartNodes(nodes...)
	mesh.KillNodes(nodes...)
	rollBackImages()
	rollBackData()
	meshtest.RequireNoError(t, mesh.Start(nodes...))
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("replayed 0 updates")
}

func TestRestoreDisputesUpdatesInArchivesWithoutEntries(t *testing.T) {
	t.Parallel()
	for name, removeFiles := range map[string]func(*testing.T, *meshtest.Mesh){
		"killed rehearsal": func(t *testing.T, mesh *meshtest.Mesh) { removeReceivedMatches(t, mesh, "*.entry", 0) },
		"upgraded mesh":    func(t *testing.T, mesh *meshtest.Mesh) { removeReceivedMatches(t, mesh, "*", 1, 2, 3, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
			mesh.RegisterCommittee("eur")
			waitForReceivedItems(t, mesh, 1)
			mesh.StopNodes(nodes...)
			directories := []string{meshdirectory.GetAdminDirectory(mesh.Directory), config.GetDataDirectory(mesh.Directory, 0)}
			for _, id := range nodes[1:] {
				directories = append(directories, config.GetDataDirectory(mesh.Directory, id), getReceivedDirectory(mesh, id))
			}
			endRehearsal := backUpDirectories(t, directories...)
			mesh.StartNodes(nodes...)
			rehearsed := mesh.RegisterCommittee("rehearsed")
			waitForReceivedItems(t, mesh, 2)
			mesh.KillNodes(nodes...)
			endRehearsal()
			removeFiles(t, mesh)
			meshtest.RequireNoError(t, mesh.Start(nodes...))
			waitForRecoveryState(t, mesh, "qcmesh restore", nodes...)
			mesh.RunCommand(exitError, "restore", "--dry-run").RequireText("received-updates/ of [node-0]", "--confirm-log node-0")
			mesh.RunCommand(exitSuccess, "restore", "--dry-run", "--confirm-log", "node-0").RequireText(rehearsed.Name)
			mesh.RunCommand(exitError, "restore").RequireText("received-updates/ of [node-0]")
			mesh.RunCommand(exitSuccess, "restore", "--confirm-log", "node-0").RequireText("2 committees need a new epoch")
			mesh.RequireReason(meshtest.SignFirst(rehearsed, 1), certificate.ReasonSealed)
		})
	}
}

func TestRestoreContinuesTheLogOfAMovedSurvivor(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"unconfirmed": nil, "confirmed": {"--confirm-log", "node-4"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
			mesh.RegisterCommittee("eur")
			waitForReceivedItems(t, mesh, 1)
			mesh.KillNodes(nodes...)
			rollBackImages := backUpDirectories(t, listMachineDirectories(mesh, nodes[:4]...)...)
			mesh.StartNodes(nodes...)
			mesh.KillNodes(4)
			mesh.RunCommand(exitSuccess, "topology", "replace", "node-4", "--host", "127.0.0.2")
			mesh.StartNodes(4)
			rollBackJournal := backUpDirectories(t, filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal"))
			committee := mesh.RegisterCommittee("usd")
			waitForReceivedItems(t, mesh, 2)
			mesh.KillNodes(nodes...)
			rollBackImages()
			rollBackJournal()
			meshtest.RequireNoError(t, mesh.Start(nodes...))
			waitForAnswers(t, mesh)
			mesh.RunCommand(exitSuccess, append([]string{"restore", "--all"}, flags...)...)
			mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
		})
	}
}

func TestRestoreReplaysNoUpdateOfHalfOfTheArchives(t *testing.T) {
	t.Parallel()
	mesh, rehearsed := startWithRehearsedDisk(t, true)
	nodes := meshtest.ListOwners(0)
	mesh.KillNodes(nodes...)
	removeDataDirectories(t, mesh, nodes...)
	removeReceivedMatches(t, mesh, "*", 1, 2, 3)
	meshtest.RequireNoError(t, mesh.Start(nodes...))
	waitForRecoveryState(t, mesh, "qcmesh restore", nodes...)
	mesh.RunCommand(exitError, "restore").RequireText("--confirm-log node-0")
	removeReceivedMatches(t, mesh, "*", 0)
	mesh.RunCommand(exitSuccess, "restore")
	requireUnregistered(t, mesh, rehearsed)
}

func requireUnregistered(t *testing.T, mesh *meshtest.Mesh, rehearsed *demo.Committee) {
	t.Helper()
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "the rehearsal's epoch is registered", state.FindEpoch(rehearsed.Name, rehearsed.Epoch) != nil, false)
}

// startStaleDisksWithoutArchives restarts the nodes with empty received-updates/, on disks that have the whole log and are known stale.
func startStaleDisksWithoutArchives(t *testing.T, mesh *meshtest.Mesh) {
	t.Helper()
	nodes := meshtest.ListOwners(0)
	rollBack := mesh.BackUpDisks(nodes...)
	mesh.KillNodes(nodes...)
	removeReceivedMatches(t, mesh, "*", nodes...)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", nodes...)
}

func TestRestoreWithAnEmptyJournalAsksForTheLogOfEveryStaleDisk(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	oldCopy := copyAdminDirectory(t, mesh)
	committee := mesh.RegisterCommittee("eur")
	waitForReceivedItems(t, mesh, 1)
	startStaleDisksWithoutArchives(t, mesh)
	meshtest.RunCommand(t, exitError, "--directory", oldCopy, "restore").RequireText("only the stale or unvouched disks", "--confirm-log node-0")
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--confirm-log", "node-0")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
}

// declareLateParent makes all members of committee clones, in the mesh's second update.
func declareLateParent(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee) {
	t.Helper()
	clones := &registry.Update{Lineage: []registry.Declaration{{ID: "image"}}}
	for index := range committee.Keys {
		clones.Lineage = append(clones.Lineage, registry.Declaration{ID: committee.GetMemberID(index), Parents: []string{"image"}})
	}
	mesh.ApplyUpdate(clones)
	waitForReceivedItems(t, mesh, 2)
}

// A parent is permanent, and a rehearsal's would make every certificate of the real signers fail.
func TestRestoreAsksForALateParentThatOnlyAMinorityHas(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"archive", "stale disk"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
			committee := mesh.RegisterCommittee("eur")
			oldCopy := copyAdminDirectory(t, mesh)
			declareLateParent(t, mesh, committee)
			startStaleDisks := mesh.BackUpDisks(nodes...)
			startStaleDisks()
			mesh.StopNodes(nodes...)
			removeDataDirectories(t, mesh, nodes[1:]...)
			removeReceivedMatches(t, mesh, "*", nodes[1:]...)
			removeSource := func() { removeReceivedMatches(t, mesh, "*", 0) }
			removeOther := func() { removeDataDirectories(t, mesh, 0) }
			if source == "stale disk" {
				removeSource, removeOther = removeOther, removeSource
			}
			removeOther()
			meshtest.RequireNoError(t, mesh.Start(nodes...))
			waitForRecoveryState(t, mesh, "qcmesh restore", nodes...)
			meshtest.RunCommand(t, exitError, "--directory", oldCopy, "restore", "--all").RequireText("--confirm-log node-0")

			mesh.StopNodes(0)
			removeSource()
			meshtest.RequireNoError(t, mesh.Start(0))
			waitForRecoveryState(t, mesh, "qcmesh restore", nodes...)
			meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all")
		})
	}
}

// A rehearsal on copies of all machines leaves the same files, so no number of holders shows that a parent is real.
func TestRestoreAsksForALateParentThatEveryOwnerHas(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"archives", "stale disks"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 5)
			committee := mesh.RegisterCommittee("eur")
			oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(meshtest.ListOwners(0)...)
			declareLateParent(t, mesh, committee)
			if source == "archives" {
				rollBack()
				waitForAnswers(t, mesh)
			} else {
				startStaleDisksWithoutArchives(t, mesh)
			}
			meshtest.RunCommand(t, exitError, "--directory", oldCopy, "restore", "--all").RequireText("--confirm-log node-")
			meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all", confirmRegistryOwners)
			mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, committee), 1), certificate.ReasonBelowThreshold)
		})
	}
}

func TestRerunOfARestoreNeedsNoConfirmationForItsOwnReplay(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	rollBack := mesh.BackUpDisks(nodes...)
	committee := mesh.RegisterCommittee("eur")
	rollBack()
	waitForAnswers(t, mesh)
	interruptRestore(t, mesh, "Sealing", restore.Options{AllGroups: true})
	mesh.StopNodes(nodes...)
	removeReceivedMatches(t, mesh, "*", nodes[1:]...) // Only the receiver of the replay has saved it.
	rollBack()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("replayed 2 updates") // The epoch, and the facts of the unsent seal.
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
}
