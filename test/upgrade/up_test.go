package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// The directory may be a backup, so `up` neither declares its anchors nor resumes its nodes.
func TestUpLeavesTheStatementsOfAnUpgradeToTheOperator(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		// The first run starts one node, which stays unready, so the second continues an interrupted upgrade. The third is a plain restart.
		for _, arguments := range [][]string{{"--id", "node-0"}, nil, nil} {
			stderr, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
			meshtest.RequireNoError(t, err)
			t.Cleanup(func() { stderr.Close() })
			command := exec.Command(mesh.Executable, append([]string{"up", "--directory", mesh.Directory}, arguments...)...)
			command.Stderr = stderr
			up, err := supervisor.StartChild(command)
			meshtest.RequireNoError(t, err)
			t.Cleanup(up.Stop)
			if arguments != nil {
				mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.DiskTrust == "unvouched" }, 0)
			} else {
				meshtest.WaitUntil(t, func() error {
					if output, err := os.ReadFile(stderr.Name()); err != nil || !strings.Contains(string(output), "The nodes keep waiting") {
						return fmt.Errorf("`up` has not named the command: %s", output)
					}
					return nil
				})
				mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.NeedsResume && !node.AnchorDeclared }, allNodes...)
				mesh.RunCommand(0, "resume", "--yes")
				mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.Ready && !node.AnchorDeclared }, allNodes...)
				mesh.requireReleasedFacts()
			}
			up.Stop()
		}
	})
}
