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
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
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
	directory := deployment.GetNodeDirectory(meshDirectory, node)
	meshtest.RequireNoError(m.t, os.CopyFS(directory, os.DirFS(deployment.GetNodeDirectory(m.Directory, node))))
	config, err := deployment.LoadNodeConfig(meshDirectory, node)
	meshtest.RequireNoError(m.t, err)
	ports, err := deployment.ReservePorts(1)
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

func TestSupersededCopyOfANodeExitsAndStaysDown(t *testing.T) {
	t.Parallel()
	mesh, copyDirectory := startMesh(t, 5), t.TempDir()
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(2)
	copyEndpoint := mesh.copyNode(2, copyDirectory)
	mesh.StartNodes(2)
	// A second start on the same ports fails before it can supersede the first.
	mesh.RunCommand(exitError, "node", "--id", "node-2").RequireText("address already in use")
	mesh.requireDecision(2, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)

	duplicate, err := deployment.StartProcess(mesh.Executable, copyDirectory, 2)
	meshtest.RequireNoError(t, err)
	t.Cleanup(duplicate.Kill)
	meshtest.RequireNoError(t, duplicate.WaitUntilReady(meshtest.NewContext(t)))
	mesh.endpoints = []string{2: copyEndpoint}
	mesh.requireConflictRefused(2, committee, 1)

	meshtest.WaitUntil(t, func() error {
		if !mesh.GetProcess(2).HasExited() {
			return errors.New("the superseded process still runs")
		}
		return nil
	})
	meshtest.RequireEqual(t, "exit status", mesh.GetProcess(2).Wait().ExitCode(), exitSuperseded)
	mesh.RunCommand(exitSuperseded, "node", "--id", "node-2").RequireText("superseded")

	mesh.KillNodes(0, 1)
	mesh.requireDecision(2, committee.SignRelease(2, "release", 0, 11), certificate.ReasonQuorumMet, 8)
}
