package verdicts

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// The other owners finally choose the entry, so no proposal follows that would repeat the write.
func TestNodeThatCannotArchiveAnEntrySaysSoUntilItCan(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	// A file in place of the directory fails every write, also for root.
	path := mesh.LoadNode(5).GetReceivedUpdatesDirectory()
	meshtest.RequireNoError(t, os.RemoveAll(path))
	meshtest.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	mesh.StopNodes(3, 4) // The entry then needs the vote of node-5.
	registryPath := meshtest.WriteFile(t, "registry.jsonl", `{"lineage": {"id": "hsm"}}`)
	meshtest.WaitUntil(t, func() error {
		mesh.RunCommand(2, "registry", "apply", "--timeout", "2s", registryPath)
		if output, err := exec.Command(mesh.Executable, "status", "--directory", mesh.Directory).Output(); err == nil || !strings.Contains(string(output), "the registry takes no change") {
			return fmt.Errorf("status does not fail for the blocked registry: %s", output)
		}
		return nil
	})
	mesh.StartNodes(3, 4)
	mesh.RunCommand(0, "registry", "apply", registryPath)
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.Ready && node.ArchiveError != "" }, 5)
	meshtest.RequireNoError(t, os.Remove(path))
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.Ready && node.ArchiveError == "" }, 5)
}
