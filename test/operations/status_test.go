package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// waitForRecoveryState waits until each node reports that it waits for fragment.
func waitForRecoveryState(t *testing.T, mesh *meshtest.Mesh, fragment string, ids ...topology.NodeID) {
	t.Helper()
	verifier, endpoints := mesh.OpenClient()
	for _, id := range ids {
		meshtest.WaitUntil(t, func() error {
			status, err := verifier.Service(endpoints[id]).GetStatus(t.Context(), &qcmeshv1.GetStatusRequest{})
			meshtest.RequireEqual(t, "readiness of "+id.String(), status.GetReady(), false)
			if err == nil && !strings.Contains(status.WaitingFor, fragment) {
				return fmt.Errorf("%s waits for %q, expected %q", id, status.WaitingFor, fragment)
			}
			return err
		})
	}
}

func TestStatusFollowsNodeFailures(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	var status meshclient.Status
	mesh.RunCommand(exitSuccess, "status", "--json").DecodeJSON(&status)
	if group := status.Groups[0]; status.Registry != meshclient.Consistent || group.Health != meshclient.Healthy || *group.MinFreeDiskBytes == 0 {
		t.Fatalf("status is %+v, expected a consistent, healthy mesh with free disk space", status)
	}
	mesh.RunCommand(exitError, "status", "--safe-to-stop", "node-5").RequireText("node-5 does not exist")
	mesh.RunCommand(exitError, "status", "--safe-to-stop", "")

	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "status").RequireText("degraded 4/5", "Registry: incomplete", "node-4 at")
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "node-3")
	mesh.KillNodes(3)
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "node-3")
	mesh.RunCommand(exitNegative, "status", "--safe-to-stop", "node-2").RequireText("not ready: node-3, node-4")

	mesh.KillNodes(1, 2)
	meshtest.RequireNoError(t, mesh.Start(2))
	waitForRecoveryState(t, mesh, "3 trusted owners", 2)
	mesh.RunCommand(exitNegative, "status").RequireText("unavailable 1/5", "waits for 3 trusted owners")
}

func TestGroupOfSixCanLoseTwoOwners(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	mesh.KillNodes(5)
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "node-4").RequireText("4 are required")
	mesh.KillNodes(4)
	mesh.RunCommand(exitSuccess, "status").RequireText("degraded 4/6")
	mesh.RunCommand(exitNegative, "status", "--safe-to-stop", "node-3")
	mesh.RunCommand(exitError, "identity", "revoke", "node-3", "--force").RequireText("group 0 loses its majority")

	// Three intact owners of six refill no replacement, because two others have empty disks.
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-5")
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-4")
	mesh.KillNodes(3)
	mesh.RunCommand(exitNegative, "status").RequireText("unavailable 3/6")
	mesh.RunCommand(exitError, "topology", "replace", "node-3", "--without-quorum").RequireText("may lose a majority of its disks")
}

func TestRollingRestartGuardedBySafeToStop(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	for _, id := range meshtest.ListOwners(0) {
		mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", id.String())
		mesh.GetProcess(id).Stop()
		meshtest.RequireEqual(t, "exit status after SIGTERM", mesh.GetProcess(id).Wait().ExitCode(), exitSuccess)
		mesh.RequireReason(meshtest.SignFirst(committee, uint64(id)), certificate.ReasonQuorumMet)
		mesh.StartNodes(id)
	}
}

func TestRegistryApplyFailsOverFromKilledAndPausedOwners(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.GetProcess(0).Pause()
	mesh.KillNodes(1)
	committee := demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	path := meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, committee.BuildUpdate()))
	mesh.RunCommand(exitSuccess, "registry", "apply", path)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.KillNodes(2)
	mesh.RunCommand(exitError, "registry", "apply", "--timeout", "300ms", path).RequireText("timeout after 300ms")
}
