package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// The first run starts one node, which stays unready, so the second continues an interrupted upgrade.
func TestUpDeclaresAndResumesALoopbackMesh(t *testing.T) {
	runOnFixtures(t, []string{"mesh"}, func(t *testing.T, mesh *fixture) {
		for _, arguments := range [][]string{{"--id", "node-0"}, nil, nil} {
			up, err := supervisor.StartChild(exec.Command(mesh.Executable, append([]string{"up", "--directory", mesh.Directory}, arguments...)...))
			meshtest.RequireNoError(t, err)
			t.Cleanup(up.Stop)
			if arguments != nil {
				mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.AnchorDeclared }, 0)
			} else {
				mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.Ready && node.AnchorDeclared }, allNodes...)
				mesh.requireReleasedFacts()
			}
			up.Stop()
		}
		meshtest.RequireEqual(t, "anchor directory", mesh.GetAnchorDirectory(9), filepath.Join(mesh.Directory, "anchors", "node-9"))
	})
}
