package operations

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// killAtFirstOutput runs qcmesh until it prints its first byte.
func killAtFirstOutput(t *testing.T, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), arguments...)
	stdout, err := command.StdoutPipe()
	meshtest.RequireNoError(t, errors.Join(err, command.Start()))
	_, err = bufio.NewReader(stdout).ReadByte()
	meshtest.RequireNoError(t, errors.Join(err, command.Process.Kill()))
	_ = command.Wait() // It reports the kill.
}

func TestPrintedProofOutlivesTheCommandAndAllMachines(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{
		"list": {"evidence", "list"}, "export": {"evidence", "export"}, "watch": {"evidence", "watch"},
		"record": {"record", "--committee", "eur", "--epoch", "1", "--round", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
			committee := mesh.RegisterCommittee("eur")
			directory, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(owners...)
			quarantineSharedMembers(t, mesh, committee, 1)
			killAtFirstOutput(t, append(arguments, "--directory", directory)...)
			// The copy of the log runs beside the command, and may not have finished.
			copies, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(directory), "journal", "*.proofs"))
			meshtest.RequireNoError(t, err)
			for _, path := range copies {
				meshtest.RequireNoError(t, os.Remove(path))
			}
			mesh.KillNodes(owners...)
			removeReceivedMatches(t, mesh, "*", owners...)
			rollBack()
			waitForAnswers(t, mesh)
			meshtest.RunCommand(t, exitSuccess, "--directory", directory, "restore", "--all").RequireText("quarantine 3 signers")
			requireQuarantineInNextEpoch(t, mesh, committee)
		})
	}
}

func TestDeclaredAnchorsKeepProofsThroughARollbackOfWholeMachines(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	mesh.KillNodes(owners...)
	imaged := []string{meshdirectory.GetAdminDirectory(mesh.Directory)}
	for _, id := range owners {
		imaged = append(imaged, config.GetNodeDirectory(mesh.Directory, id))
	}
	rollBack := backUpDirectories(t, imaged...)
	mesh.StartNodes(owners...)
	quarantineSharedMembers(t, mesh, committee, 1)
	mesh.KillNodes(owners...)
	rollBack()
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("quarantine 3 signers")
	requireQuarantineInNextEpoch(t, mesh, committee)
}

// Undeclared machines have no copy that a rollback spares, so only an export can bring the proofs back.
func TestRollbackOfUndeclaredMachinesKeepsOnlyExportedProofs(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 6)
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	mesh.StopNodes(owners...)
	rollBack := backUpDirectories(t, append(listMachineDirectories(mesh, owners...), meshdirectory.GetAdminDirectory(mesh.Directory))...)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.Resume()
	quarantineSharedMembers(t, mesh, committee, 1)
	exportPath := meshtest.WriteFile(t, "evidence.json", mesh.RunCommand(exitSuccess, "evidence", "export").Stdout)
	mesh.KillNodes(owners...)
	rollBack()
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
	var plan restore.Result
	mesh.RunCommand(exitSuccess, "restore", "--all", "--dry-run", "--json").DecodeJSON(&plan)
	meshtest.RequireEqual(t, "count of proofs without the export", plan.ImportedProofCount, 0)
	mesh.RunCommand(exitSuccess, "restore", "--all", "--evidence", exportPath).RequireText("quarantine 3 signers")
	requireQuarantineInNextEpoch(t, mesh, committee)
}
