package operations

import (
	"os"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestStatusWithAClientDirectoryReportsAPausedMajority(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	meshtest.RequireNoError(t, os.CopyFS(meshdirectory.GetClientDirectory(directory), os.DirFS(meshdirectory.GetClientDirectory(mesh.Directory))))
	for _, node := range []topology.NodeID{2, 3, 4} {
		process := mesh.GetProcess(node)
		process.Signal(syscall.SIGSTOP)
		defer process.Signal(syscall.SIGCONT)
	}
	// The timeout equals that of one status call, so the paused nodes use all of it.
	meshtest.RunCommand(t, exitNegative, "status", "--timeout", "5s", "--directory", directory).RequireText("node-2")
}
