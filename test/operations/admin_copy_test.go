package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestTwoAddressBooksWithOneVersionAreReported(t *testing.T) {
	t.Parallel()
	mesh, copyDirectory, owners := meshtest.StartMesh(t, 5), t.TempDir(), meshtest.ListOwners(0)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetAdminDirectory(copyDirectory), meshdirectory.GetAdminDirectory(mesh.Directory)))
	mesh.KillNodes(owners...)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5", "--without-quorum")
	hostsPath := meshtest.WriteFile(t, "hosts.txt", "127.0.0.2")
	meshtest.RunCommand(t, exitSuccess, "--directory", copyDirectory, "topology", "add", "--nodes", "5", "--without-quorum", "--hosts", hostsPath)
	mesh.StartNodes(owners...)
	meshtest.RunCommand(t, exitError, "--directory", copyDirectory, "topology", "activate").RequireText("different address book with version 2")
}

func TestALostAdministratorIdentityCanBeReplaced(t *testing.T) {
	t.Parallel()
	mesh, output := meshtest.StartMesh(t, 5), t.TempDir()
	adminDirectory := meshdirectory.GetAdminDirectory(mesh.Directory)
	meshtest.RequireNoError(t, os.Remove(filepath.Join(adminDirectory, "key.pem")))
	mesh.RunCommand(exitError, "committee").RequireText("key.pem", "identity issue administrator/NAME")
	mesh.RunCommand(exitError, "identity", "issue", "administrator/second", "--output", adminDirectory).RequireText("refusing to overwrite")
	mesh.RunCommand(exitSuccess, "identity", "issue", "administrator/second", "--output", output)
	for _, name := range []string{"cert.pem", "key.pem"} {
		meshtest.RequireNoError(t, os.Rename(filepath.Join(output, name), filepath.Join(adminDirectory, name)))
	}
	mesh.RunCommand(exitSuccess, "committee")
}
