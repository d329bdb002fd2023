package verdicts

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// The other owners finally choose the entry, so no proposal follows that would repeat the write.
func TestNodeThatCannotArchiveAnEntryIsNotReadyUntilItCan(t *testing.T) {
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
		if mesh.GetProcess(5).CheckReady(t.Context()) == nil {
			return errors.New("node-5 is still ready")
		}
		return nil
	})
	mesh.StartNodes(3, 4)
	mesh.RunCommand(0, "registry", "apply", registryPath)
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool {
		return !node.Ready && strings.Contains(node.WaitingFor, "anchor directory")
	}, 5)
	meshtest.RequireNoError(t, os.Remove(path))
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.Ready }, 5)
}
