package keys

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestCARetirementWaitsForRunningServices(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	committee := mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank-7/payments", "--output", directory)
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank-8/idle", "--output", t.TempDir())
	mesh.RunCommand(exitSuccess, "ca", "add")
	trust := readFile(t, getAdminPath(mesh, "ca.pem"))
	writeFile(t, filepath.Join(directory, "ca.pem"), trust)
	requireAcceptance := func() {
		service, _ := meshtest.OpenClient(t, directory)
		result, err := service.Verify(meshtest.NewContext(t), meshtest.SignFirst(committee, 1))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "verdict", result.Verdict, certificate.VerdictAccept)
	}
	requireAcceptance()
	mesh.RunCommand(exitSuccess, "ca", "activate")
	mesh.RunCommand(exitSuccess, "identity", "renew")
	mesh.RunCommand(exitError, "ca", "retire").RequireText(`running services ["bank-7/payments"]`, `["bank-8/idle"] have no recorded certificate`)
	meshtest.RequireEqual(t, "ca.pem", readFile(t, getAdminPath(mesh, "ca.pem")), trust)
	mesh.RunCommand(exitSuccess, "identity", "renew", directory)
	mesh.RunCommand(exitSuccess, "ca", "retire")
	requireAcceptance()
}

func TestCARetirementPollsTheNodesAgainAfterItsPrompt(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	committee := mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank-7/payments", "--output", directory)
	service, _ := meshtest.OpenClient(t, directory)
	_, err := service.Verify(meshtest.NewContext(t), meshtest.SignFirst(committee, 1))
	meshtest.RequireNoError(t, err)
	for _, arguments := range [][]string{{"ca", "add"}, {"ca", "activate"}, {"identity", "renew"}} {
		mesh.RunCommand(exitSuccess, arguments...)
	}
	trust, operator, isPrompted := readFile(t, getAdminPath(mesh, "ca.pem")), mesh.OpenAdmin(), false
	err = keys.New(membership.New(operator)).RetireCAs(t.Context(), false, func(context.Context, string) error {
		mesh.StopNodes(4)
		operator.Timeout, isPrompted = time.Second, true
		return nil
	})
	meshtest.RequireEqual(t, "isPrompted", isPrompted, true)
	meshtest.RequireEqual(t, "the retirement fails", err != nil, true)
	meshtest.RequireEqual(t, "ca.pem", readFile(t, getAdminPath(mesh, "ca.pem")), trust)
}

func TestDrasticStepsNeedConfirmation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 15)
	requireConfirmation := func(damage string, arguments ...string) {
		t.Helper()
		before := mesh.RunCommand(exitSuccess, "topology").Stdout
		mesh.RunCommand(exitError, arguments...).RequireText(damage, "--yes")
		meshtest.RequireEqual(t, "topology", mesh.RunCommand(exitSuccess, "topology").Stdout, before)
		mesh.RunCommand(exitSuccess, append(arguments, "--yes")...).RequireText(damage)
	}
	requireConfirmation("2 of the 3 active groups", "topology", "drain", "1", "2")
	mesh.KillNodes(10, 11)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-10")
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-11")
	requireConfirmation("group 2 loses its majority", "identity", "revoke", "node-12", "--force")
	mesh.KillNodes(12)
	requireConfirmation("group 2 may lose a majority of its disks", "topology", "replace", "node-12")
}

func TestInterruptedAdditionOfActiveNodesIsNotRepeated(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	writeFile(t, getAdminPath(mesh, "pending-addition.json"), []byte(`{"formatVersion": 1, "firstNode": 5, "nodeCount": 5}`))
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5").RequireText("node-10")
}

func TestChangesWaitForTheLockOfTheAdminDirectory(t *testing.T) {
	t.Parallel()
	mesh := newStoppedMesh(t)
	unlock, err := meshdirectory.LockAdminDirectory(t.Context(), mesh.directory, meshtest.Timeout)
	meshtest.RequireNoError(t, err)
	defer unlock()
	for _, arguments := range [][]string{{"topology", "replace", "node-4"}, {"topology", "retire", "1"}, {"ca", "retire", "--force"}, {"identity", "renew"}} {
		mesh.run(exitError, append(arguments, "--timeout", "100ms")...).RequireText("another command holds")
	}
}

func TestRejectedCopyOfTheAdminDirectorySignsNoAddressBook(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	meshtest.RunCommand(t, exitSuccess, "--directory", old.directory, "identity", "renew", "--validity", "1ns", filepath.Join(old.directory, "admin"))
	meshtest.RunCommand(t, exitError, "--directory", old.directory, "topology", "replace", "node-4").RequireText("may be out of date")
	old.rotateAuthority(exitError).RequireText("may be out of date")
}
