package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func createUndeclaredMesh(t *testing.T, nodeCount, addedNodeCount int) *meshtest.Mesh {
	t.Helper()
	return meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: nodeCount, Hosts: []meshdirectory.Host{{Name: meshdirectory.LoopbackHost}}}, addedNodeCount)
}

func writeCommitteeFile(t *testing.T, committee *demo.Committee) string {
	t.Helper()
	return meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, committee.BuildUpdate()))
}

func TestFirstUpStartsANewGroupWithoutItsWitnesses(t *testing.T) {
	t.Parallel()
	ports, err := supervisor.ReservePorts(12)
	meshtest.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	up := startUp(t, t.TempDir(), "--json", "--nodes", "12", "--base-port", fmt.Sprint(ports.BasePort), "--id", "node-0,node-1,node-2,node-3,node-4,node-5")
	meshtest.RequireEqual(t, "ready node count", len(up.readPIDs(t)), 6)
}

// A directory that `up` has not just created may be a copy from before the group's earlier run.
func TestLaterUpLeavesANewGroupToItsWitnesses(t *testing.T) {
	t.Parallel()
	mesh := createUndeclaredMesh(t, 12, 0)
	up := startUp(t, mesh.Directory, "--json", "--id", "node-0,node-1,node-2,node-3,node-4,node-5")
	readLinesUntil(t, up.stderr, "start the other groups")
	meshtest.RequireEqual(t, "ready node count", countReadyNodes(t, mesh.Directory), 0)
	meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(1)...))
	meshtest.RequireEqual(t, "ready node count", len(up.readPIDs(t)), 6)
}

func TestFirstEpochWaitsForEveryNewGroup(t *testing.T) {
	t.Parallel()
	mesh, committee := createUndeclaredMesh(t, 24, 0), demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	path := writeCommitteeFile(t, committee)
	// Group 0 asks groups 1 and 3 before its first start.
	meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(0, 1, 3)...))
	meshtest.WaitUntil(t, func() error {
		if output := mesh.RunCommand(exitError, "registry", "apply", "--timeout", "3s", path); !strings.Contains(output.Stderr, "groups [1 2] must start before") {
			return fmt.Errorf("group 0 has not started: %s", output.Stderr)
		}
		return nil
	})
	meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(2)...))
	mesh.RunCommand(exitSuccess, "registry", "apply", path)
	mesh.RequireReason(meshtest.SignFirst(committee, mesh.FindRound(committee, 2)), certificate.ReasonQuorumMet)
}

func TestActivationWaitsForEveryAddedGroup(t *testing.T) {
	t.Parallel()
	mesh := createUndeclaredMesh(t, 6, 12)
	mesh.StartNodes(mesh.ListOwners(0)...)
	mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "12").RequireText("declare no anchors")
	mesh.RunCommand(exitSuccess, "resume").RequireText("No group waits")
	meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(1)...))
	mesh.RunCommand(exitError, "topology", "activate", "--timeout", "3s").RequireText("every added node must be ready")
	meshtest.RequireNoError(t, mesh.Start(mesh.ListOwners(2)...))
	mesh.RunCommand(exitSuccess, "topology", "activate").RequireText("Activated groups [1 2]")
}

// The group's machines are installed again from the directories of `init`, while its witnesses are down.
func TestNoCommandVouchesForAReinstalledGroup(t *testing.T) {
	t.Parallel()
	for name, isAdminOld := range map[string]bool{"current admin directory": false, "old admin directory, and a silent owner": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, initial := createUndeclaredMesh(t, 12, 0), filepath.Join(t.TempDir(), "initial")
			meshtest.RequireNoError(t, os.CopyFS(initial, os.DirFS(mesh.Directory)))
			mesh.StartNodes(mesh.ListOwners(0, 1)...)
			committee := mesh.RegisterCommittee("eur")
			round := mesh.FindRound(committee, 0)
			mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
			mesh.StopAll()

			reinstalled := mesh.ListOwners(0)
			if isAdminOld {
				reinstalled = reinstalled[1:]
				meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetAdminDirectory(mesh.Directory), meshdirectory.GetAdminDirectory(initial)))
			}
			for _, id := range reinstalled {
				meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetNodeDirectory(mesh.Directory, id), config.GetNodeDirectory(initial, id)))
			}
			meshtest.RequireNoError(t, mesh.Start(reinstalled...))
			isNew := func(node meshclient.NodeStatus) bool { return node.DiskTrust == "new" }
			mesh.WaitForStatus(isNew, reinstalled...)
			mesh.RunCommand(exitError, "registry", "apply", "--timeout", "3s", writeCommitteeFile(t, committee))
			mesh.RunCommand(exitError, "resume", "--yes", "--timeout", "3s")
			requireHold(t, mesh, meshtest.SignConflict(committee, round))
			mesh.WaitForStatus(isNew, reinstalled...)
		})
	}
}
