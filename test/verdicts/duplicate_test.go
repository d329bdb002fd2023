package verdicts

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const (
	exitError      = 2
	exitSuperseded = 78
)

// copyNode copies a stopped node into a new mesh directory, with other listening
// ports, as a cloned machine has another address. It returns the API endpoint.
func (m *testMesh) copyNode(node topology.NodeID, meshDirectory string) string {
	m.t.Helper()
	directory := config.GetNodeDirectory(meshDirectory, node)
	meshtest.RequireNoError(m.t, os.CopyFS(directory, os.DirFS(config.GetNodeDirectory(m.Directory, node))))
	config, err := config.Load(meshDirectory, node)
	meshtest.RequireNoError(m.t, err)
	ports, err := supervisor.ReservePorts(1)
	meshtest.RequireNoError(m.t, err)
	m.t.Cleanup(ports.Release)
	formatEndpoint := func(offset int) string { return fmt.Sprint("127.0.0.1:", ports.BasePort+offset) }
	replacer := strings.NewReplacer(config.Listen.API, formatEndpoint(0), config.Listen.Peer, formatEndpoint(1), config.Listen.Metrics, formatEndpoint(2))
	path := filepath.Join(directory, "config.json")
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(m.t, err)
	meshtest.RequireNoError(m.t, os.WriteFile(path, []byte(replacer.Replace(string(content))), 0o600))
	return formatEndpoint(0)
}

func TestStrayCopiesExitAndLeaveTheNodesRunning(t *testing.T) {
	t.Parallel()
	mesh, copyDirectory, owners := startMesh(t, 5), t.TempDir(), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(owners...)
	for _, id := range owners {
		mesh.copyNode(id, copyDirectory)
	}
	mesh.StartNodes(owners...)
	// A second start on the same ports fails before it sends anything.
	mesh.RunCommand(exitError, "node", "--id", "node-2").RequireText("address already in use")
	mesh.requireDecision(2, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)

	var strays []*supervisor.Process
	for _, id := range owners {
		stray, err := supervisor.StartProcess(mesh.Executable, copyDirectory, id)
		meshtest.RequireNoError(t, err)
		t.Cleanup(stray.Kill)
		strays = append(strays, stray)
	}
	for _, stray := range strays {
		requireSupersededExit(t, stray)
	}
	meshtest.RunCommand(t, exitSuperseded, "node", "--directory", copyDirectory, "--id", "node-2").
		RequireText("another process is active at the address of node-2", "superseded")

	mesh.RunCommand(0, "status").RequireText("5 of 5 ready")
	mesh.KillNodes(0, 1)
	mesh.requireConflictRefused(2, committee, 1)
}

func requireSupersededExit(t *testing.T, process *supervisor.Process) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		if !process.HasExited() {
			return errors.New("the superseded process still runs")
		}
		return nil
	})
	meshtest.RequireEqual(t, "exit status", process.Wait().ExitCode(), exitSuperseded)
}
