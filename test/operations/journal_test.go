package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// lostEpoch is a committee epoch that a copy of the admin directory has
// registered after a backup, and that has accepted round 1.
type lostEpoch struct {
	t                           *testing.T
	mesh                        *meshtest.Mesh
	committee                   *demo.Committee
	copyDirectory, registryPath string
	backupDirectory             string
}

func newLostEpoch(t *testing.T) *lostEpoch {
	t.Helper()
	l := &lostEpoch{t: t, mesh: meshtest.StartMesh(t, 5), committee: demo.NewCommittee(meshdirectory.DefaultMesh, "eur"), copyDirectory: t.TempDir(), backupDirectory: t.TempDir()}
	l.mesh.KillNodes(meshtest.ListOwners(0)...)
	for _, directory := range []string{l.copyDirectory, l.backupDirectory} {
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(directory, l.mesh.Directory))
	}
	l.mesh.StartNodes(meshtest.ListOwners(0)...)
	l.registryPath = meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, l.committee.BuildUpdate()))
	l.applyFromCopy(exitSuccess)
	l.mesh.RequireReason(meshtest.SignFirst(l.committee, 1), certificate.ReasonQuorumMet)
	return l
}

func (l *lostEpoch) applyFromCopy(expectedStatus int) meshtest.Output {
	l.t.Helper()
	return meshtest.RunCommand(l.t, expectedStatus, "--directory", l.copyDirectory, "registry", "apply", l.registryPath)
}

// rollbackScope says which directories of each node return to the backup.
type rollbackScope int

const (
	dataOnly rollbackScope = iota
	// wholeMachine includes the anchor directory, and is followed by a false statement.
	wholeMachine
)

func (l *lostEpoch) rollBack(scope rollbackScope) {
	l.t.Helper()
	owners := meshtest.ListOwners(0)
	l.mesh.StopNodes(owners...)
	for _, id := range owners {
		directories := []string{config.GetDataDirectory(l.mesh.Directory, id)}
		if scope == wholeMachine {
			directories = listMachineDirectories(l.mesh, id)
		}
		for _, directory := range directories {
			relativePath, err := filepath.Rel(l.mesh.Directory, directory)
			meshtest.RequireNoError(l.t, err)
			meshtest.RequireNoError(l.t, meshdirectory.ReplaceDirectory(directory, filepath.Join(l.backupDirectory, relativePath)))
		}
	}
	meshtest.RequireNoError(l.t, l.mesh.Start(owners...))
	if scope == wholeMachine {
		l.mesh.Resume()
	}
}

// confirmRegistryOwners lets a restore replay the updates of another copy of the admin directory.
const confirmRegistryOwners = "--confirm-log=node-0,node-1,node-2,node-3,node-4"

func (l *lostEpoch) restoreAndRegisterAgain(flags ...string) {
	l.t.Helper()
	waitForAnswers(l.t, l.mesh)
	l.mesh.RunCommand(exitSuccess, append([]string{"restore", "--all"}, flags...)...)
	l.mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", assumeUnusedFlag, l.registryPath)
}

func (l *lostEpoch) requireSealed() {
	l.t.Helper()
	l.mesh.RequireReason(meshtest.SignConflict(l.committee, 1), certificate.ReasonSealed)
}

func TestRestoreLearnsALostEpochFromTheRegistryOwners(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.rollBack(dataOnly)
	waitForRecoveryState(t, lost.mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	lost.mesh.RunCommand(exitError, "restore", "--all").RequireText("the journal lacks updates", "--confirm-log")
	lost.restoreAndRegisterAgain(confirmRegistryOwners)
	lost.requireSealed()
}

func TestCommandsCompleteTheJournalFromTheLog(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"committee", "status"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			lost := newLostEpoch(t)
			meshtest.WaitUntil(t, func() error {
				lost.mesh.RunCommand(exitSuccess, command)
				_, err := os.Stat(filepath.Join(meshdirectory.GetAdminDirectory(lost.mesh.Directory), "journal"))
				return err
			})
			lost.rollBack(wholeMachine)
			lost.restoreAndRegisterAgain()
			lost.requireSealed()
		})
	}
}

func TestJournalDetectsARollbackAndReplaysAfterAnotherCopysRestore(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.rollBack(wholeMachine)
	lost.applyFromCopy(exitError).RequireText("the mesh was rolled back", "qcmesh restore --all")
	lost.mesh.RunCommand(exitSuccess, "restore", "--all")
	lost.applyFromCopy(exitSuccess).RequireText("replayed 1 updates")
	lost.requireSealed()
	lost.committee.Epoch++
	lost.mesh.ApplyUpdate(lost.committee.BuildUpdate())
	lost.applyFromCopy(exitSuccess)
	lost.mesh.RequireReason(meshtest.SignFirst(lost.committee, 1), certificate.ReasonQuorumMet)
}

func TestJournalSealsAnEpochThatAnotherCopyRegisteredAgain(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.rollBack(wholeMachine)
	lost.restoreAndRegisterAgain()
	lost.applyFromCopy(exitSuccess).RequireText(`sealing committee "eur" epoch 1`)
	lost.requireSealed()
}

func TestJournalRejectsALostEpochThatCannotBeReplayed(t *testing.T) {
	t.Parallel()
	lost := newLostEpoch(t)
	lost.rollBack(wholeMachine)
	lost.mesh.RunCommand(exitSuccess, "restore", "--all")
	// The lost update's lineage IDs get other keys.
	update := demo.NewCommittee(meshdirectory.DefaultMesh, "eur").BuildUpdate()
	lost.mesh.ApplyUpdate(&registry.Update{Lineage: update.Lineage})
	lost.registryPath = meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, update))
	lost.applyFromCopy(exitError).RequireText("epoch 1 was in use before a rollback")
}
