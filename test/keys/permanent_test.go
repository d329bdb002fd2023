package keys

import (
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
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
	mesh.RunCommand(exitSuccess, "ca", "retire").RequireText("must reconnect")
	requireAcceptance()
}

func TestDrasticStepsNeedConfirmation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 15)
	committee := mesh.RegisterCommittee("eur")
	requireConfirmation := func(damage string, arguments ...string) {
		t.Helper()
		before := mesh.RunCommand(exitSuccess, "topology").Stdout
		mesh.RunCommand(exitError, arguments...).RequireText(damage, "--yes")
		meshtest.RequireEqual(t, "topology", mesh.RunCommand(exitSuccess, "topology").Stdout, before)
		mesh.RunCommand(exitSuccess, append(arguments, "--yes")...).RequireText(damage)
	}
	mesh.RunCommand(exitError, "identity", "revoke", committee.GetMemberID(0)).RequireText("the signer still counts")
	requireConfirmation("2 of the 3 active groups", "topology", "drain", "1", "2")
	mesh.KillNodes(10, 11)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-10")
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-11")
	requireConfirmation("group 2 loses its majority", "identity", "revoke", "node-12", "--force")
	mesh.KillNodes(12)
	requireConfirmation("group 2 may lose a majority of its disks", "topology", "replace", "node-12")
}
