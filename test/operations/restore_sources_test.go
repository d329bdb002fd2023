package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// copyAdminDirectory returns a mesh directory that has only a copy of the admin directory.
func copyAdminDirectory(t *testing.T, mesh *meshtest.Mesh) string {
	t.Helper()
	directory := t.TempDir()
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetAdminDirectory(directory), meshdirectory.GetAdminDirectory(mesh.Directory)))
	return directory
}

func writeRegistryFile(t *testing.T, update *registry.Update) string {
	t.Helper()
	return meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, update))
}

// waitForReceivedItems waits until each registry owner has that many updates and proofs outside data/.
func waitForReceivedItems(t *testing.T, mesh *meshtest.Mesh, expectedCount int) {
	t.Helper()
	for _, id := range mesh.ListOwners(0) {
		meshtest.WaitUntil(t, func() error {
			paths, _ := filepath.Glob(filepath.Join(getReceivedDirectory(mesh, id), "*.entry"))
			count := 0
			for _, path := range paths {
				var entry registry.Entry
				if content, err := os.ReadFile(path); err == nil && codec.Decode(content, &entry) == nil {
					count += len(entry.Updates) + len(entry.Evidence)
				}
			}
			if count < expectedCount {
				return fmt.Errorf("%s has saved %d updates and proofs, expected %d", id, count, expectedCount)
			}
			_, err := os.Stat(filepath.Join(getReceivedDirectory(mesh, id), "complete"))
			return err
		})
	}
}

func TestRestoreCollectsEpochsAndProofsFromEveryRegistryOwner(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(owners...)
	committee := mesh.RegisterCommittee("eur")
	quarantineSharedMembers(t, mesh, committee, 1)
	mesh.KillNodes(4) // Its refill must write the files again.
	meshtest.RequireNoError(t, os.RemoveAll(getReceivedDirectory(mesh, 4)))
	removeDataDirectories(t, mesh, 4)
	mesh.StartNodes(4)
	waitForReceivedItems(t, mesh, 4)

	mesh.KillNodes(owners...)
	meshtest.RequireNoError(t, os.RemoveAll(getReceivedDirectory(mesh, 0)))
	meshtest.RequireNoError(t, os.Mkdir(filepath.Join(getReceivedDirectory(mesh, 1), "unreadable.update"), 0o700))
	rollBack()
	waitForAnswers(t, mesh)
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all", confirmRegistryOwners).RequireText("unreadable.update", "quarantine 3 signers")
	mesh.RequireReason(meshtest.SignFirst(committee, 2), certificate.ReasonSealed)
	committee.Epoch++
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", assumeUnusedFlag, writeRegistryFile(t, committee.BuildUpdate()))
	meshtest.RequireEqual(t, "weight", mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonBelowThreshold).Weight, 4)
}

const adoptSecondGroup = "--adopt=node-5,node-6,node-7,node-8,node-9"

func TestCommandsOfAnOldAdminDirectoryIncludeAddedGroups(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	oldCopy := copyAdminDirectory(t, mesh)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	meshtest.RunCommand(t, exitNegative, "--directory", oldCopy, "status").RequireText("of 10 ready")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.ApplyUpdate(&registry.Update{Drains: []topology.GroupID{0}})
	committee := mesh.RegisterCommittee("eur")
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--all", adoptSecondGroup).RequireText("adopted version 2", "Restored groups [0 1]")
	requireSealedUntilNextEpoch(t, mesh, committee, 1, 1)
}

func TestNodeKeepsTheNewestAddressBookOutsideItsData(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	meshtest.RunCommand(t, exitSuccess, "--directory", copyAdminDirectory(t, mesh), "topology", "add", "--nodes", "5")
	meshtest.WaitUntil(t, func() error {
		node, err := config.Load(mesh.Directory, 0)
		if err == nil && len(node.AddressBook.Nodes) != 10 {
			return fmt.Errorf("the next start would know %d nodes, expected 10", len(node.AddressBook.Nodes))
		}
		return err
	})
}

func TestOnlyARestoreOfEveryGroupEndsTheRollbackAlarm(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0, 1)
	keyArgument := "--recovery-key=" + filepath.Join(t.TempDir(), "recovery.pem")
	committee, oldCopy, rollBack := mesh.RegisterCommittee("eur"), copyAdminDirectory(t, mesh), backUpForUnnoticedRollback(t, mesh, nodes...)
	path := writeRegistryFile(t, mesh.RegisterCommittee("usd").BuildUpdate())
	removeReceivedFiles(t, mesh)
	rollBack()

	mesh.RunCommand(exitError, "authority", "enroll", keyArgument).RequireText("restore --all")
	mesh.RunCommand(exitError, "restore", "--group", "1").RequireText("restore --all")
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--group", "0")
	mesh.RunCommand(exitError, "registry", "apply", "--yes", assumeUnusedFlag, path).RequireText("restore --all", "unless that command is already running")
	mesh.RunCommand(exitSuccess, "restore", "--all")
	requireSealedUntilNextEpoch(t, mesh, committee, mesh.FindRound(committee, 1), 1)
}

func TestStatusCompletesTheJournalWhileTheFirstOwnerHangs(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.mesh.GetProcess(0).Signal(syscall.SIGSTOP)
	meshtest.WaitUntil(t, func() error { return lost.mesh.OpenAdmin().CopyRecentUpdates(t.Context()) })
	meshtest.RequireEqual(t, "update count", len(listJournalFiles(t, lost.mesh, "*.update")), 1)
	lost.mesh.KillNodes(0, 1, 2)
	lost.mesh.RunCommand(exitNegative, "status").RequireText("the journal may lack recent updates")
}

func TestStatusCompletesTheJournalFromAShortenedLog(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	for index := range 8 {
		lost.mesh.ApplyUpdate(&registry.Update{Lineage: []registry.Declaration{{ID: fmt.Sprint("image-", index)}}})
	}
	lost.rollBack(wholeMachine)
	meshtest.RunCommand(t, exitSuccess, "--directory", lost.copyDirectory, "restore", "--all")
	lost.committee.Epoch++
	lost.registryPath = writeRegistryFile(t, lost.committee.BuildUpdate())
	meshtest.RunCommand(t, exitSuccess, "--directory", lost.copyDirectory, "registry", "apply", "--yes", assumeUnusedFlag, lost.registryPath)
	meshtest.WaitUntil(t, func() error { return lost.mesh.OpenAdmin().CopyRecentUpdates(t.Context()) })
	lost.rollBack(wholeMachine)
	lost.restoreAndRegisterAgain()
	lost.requireSealed()
}

func TestMergingJournalsAfterARestoreRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for name, scope := range map[string]rollbackScope{"known update": dataOnly, "unknown update": wholeMachine} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := newLostEpoch(t)
			lost.rollBack(scope)
			lost.restoreAndRegisterAgain(confirmRegistryOwners)
			paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(lost.copyDirectory), "journal", "*"))
			meshtest.RequireNoError(t, err)
			for _, path := range paths {
				if err := os.Link(path, filepath.Join(meshdirectory.GetAdminDirectory(lost.mesh.Directory), "journal", filepath.Base(path))); !os.IsExist(err) {
					meshtest.RequireNoError(t, err)
				}
			}
			lost.mesh.RequireReason(meshtest.SignFirst(lost.mesh.RegisterCommittee("usd"), 1), certificate.ReasonQuorumMet)
			lost.requireSealed()
		})
	}
}

func TestEpochThatMayHaveBeenLostNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.rollBack(wholeMachine)
	// The second rollback erases the first restore, but not the doubt.
	for _, rollBack := range []func(){func() {}, func() { lost.rollBack(dataOnly) }} {
		rollBack()
		waitForAnswers(t, lost.mesh)
		lost.mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("may have erased later epochs")
		lost.mesh.RunCommand(exitError, "registry", "apply", "--yes", lost.registryPath).RequireText("may have been in use before a rollback", assumeUnusedFlag)
	}
	lost.mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", assumeUnusedFlag, lost.registryPath)
	lost.applyFromCopy(exitSuccess)
	meshtest.RequireEqual(t, "historyIncomplete", lost.mesh.RequireReason(meshtest.SignFirst(lost.committee, 1), certificate.ReasonSealed).HistoryIncomplete, true)
	lost.committee.Epoch++
	lost.mesh.RunCommand(exitSuccess, "registry", "apply", writeRegistryFile(t, lost.committee.BuildUpdate()))
}

func TestChangesWaitForTheAdminDirectoryLock(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	meshtest.RunCommand(t, exitSuccess, append(listInitArguments(t), "--directory", directory)...)
	unlock, err := meshdirectory.LockAdminDirectory(t.Context(), directory, meshtest.Timeout)
	meshtest.RequireNoError(t, err)
	meshtest.RunCommand(t, exitError, "--directory", directory, "topology", "replace", "node-1", "--timeout=100ms").RequireText("another command holds")
	unlock()
	meshtest.RunCommand(t, exitSuccess, "--directory", directory, "topology", "replace", "node-1", "--without-quorum")
}

func TestRestoreOfAnotherGroupNoticesALostProof(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0, 1)
	committee, rollBack := mesh.RegisterCommittee("eur"), backUpForUnnoticedRollback(t, mesh, nodes...)
	quarantineSharedMembers(t, mesh, committee, 1)
	waitForReceivedItems(t, mesh, 4)
	rollBack()
	mesh.RunCommand(exitError, "restore", "--group", "1").RequireText("lacks the proof", "restore --all")
	mesh.RunCommand(exitError, "restore", "--group", "0").RequireText("lacks the proof", "restore --all")
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("quarantine 3 signers")
	mesh.RunCommand(exitSuccess, "restore", "--group", "1")
}

func TestAddedGroupDoesNotReviveTheRollbackAlarm(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	mesh, oldCopy := lost.mesh, copyAdminDirectory(t, lost.mesh)
	waitForReceivedItems(t, mesh, 1)
	lost.rollBack(dataOnly)
	lost.restoreAndRegisterAgain(confirmRegistryOwners)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	meshtest.RunCommand(t, exitSuccess, "--directory", oldCopy, "restore", "--group", "0", confirmRegistryOwners, adoptSecondGroup)
}

func TestRestoreNamesAnEpochThatWasNotLost(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	// The second rollback erases the first restore, and the epoch that it named.
	for range 2 {
		lost.rollBack(wholeMachine)
		directory := t.TempDir()
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(directory, lost.backupDirectory))
		var result restore.Result
		meshtest.RunCommand(t, exitSuccess, "--directory", directory, "restore", "--all", "--json").DecodeJSON(&result)
		meshtest.RunCommand(t, exitError, "--directory", directory, "registry", "apply", "--yes", writeRegistryFile(t, lost.committee.BuildUpdate())).
			RequireText(fmt.Sprintf("register epoch %d instead", result.UnusedEpoch))
		lost.committee.Epoch = result.UnusedEpoch
		meshtest.RunCommand(t, exitSuccess, "--directory", directory, "registry", "apply", writeRegistryFile(t, lost.committee.BuildUpdate()))
		lost.mesh.RequireReason(meshtest.SignFirst(lost.committee, 1), certificate.ReasonQuorumMet)
	}
}

func TestMergingAnEarlierReleasesJournalAfterARestoreRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	// The lost log is longer than the restored one.
	for index := range 3 {
		update := &registry.Update{Lineage: []registry.Declaration{{ID: fmt.Sprint("image-", index)}}}
		meshtest.RunCommand(t, exitSuccess, "--directory", lost.copyDirectory, "registry", "apply", writeRegistryFile(t, update))
	}
	lost.rollBack(wholeMachine)
	lost.mesh.RunCommand(exitSuccess, "restore", "--all")
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(lost.copyDirectory), "journal", "*"))
	meshtest.RequireNoError(t, err)
	for _, path := range paths {
		if filepath.Ext(path) == ".confirmed" {
			meshtest.RequireNoError(t, os.Truncate(path, 0))
		}
		meshtest.RequireNoError(t, os.Link(path, filepath.Join(meshdirectory.GetAdminDirectory(lost.mesh.Directory), "journal", filepath.Base(path))))
	}
	lost.mesh.RunCommand(exitSuccess, "registry", "apply", lost.registryPath).RequireText("replayed 4 updates")
	lost.requireSealed()
}

func TestRevocationOfAnUpdateThatCannotBeReplayedReturns(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	declareSpare := func(keyName string) []registry.Declaration {
		return []registry.Declaration{{ID: "spare", PublicKey: registrytest.DerivePublicKey(keyName)}}
	}
	lost.mesh.ApplyUpdate(&registry.Update{Lineage: declareSpare("lost"), Revocations: []string{"bank"}})
	lost.rollBack(wholeMachine)
	meshtest.RunCommand(t, exitSuccess, "--directory", lost.copyDirectory, "restore", "--all")
	meshtest.RunCommand(t, exitSuccess, "--directory", lost.copyDirectory, "registry", "apply", writeRegistryFile(t, &registry.Update{Lineage: declareSpare("new")}))
	lost.mesh.ApplyUpdate(new(registry.Update))
	state, err := lost.mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "revocations", state.Identities.ListRevoked(), []string{"bank"})
	meshtest.RequireEqual(t, "count of unresolved updates", len(state.LostUpdates.ListUnresolved()), 1)
}
