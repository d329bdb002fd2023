package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/anchor"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestStatusAndLogShowTheSnapshotSignals(t *testing.T) {
	t.Parallel()
	hypervisor, _ := anchor.OpenHypervisor("/")
	defer hypervisor.Close()
	mesh, expected := meshtest.StartMesh(t, 5), hypervisor.ListSignals()
	var status meshclient.Status
	mesh.RunCommand(0, "status", "--json").DecodeJSON(&status)
	meshtest.RequireEqual(t, "signals", fmt.Sprint(status.Groups[0].Nodes[0].SnapshotSignals), fmt.Sprint(expected))
	log, err := os.ReadFile(mesh.GetProcess(0).LogPath)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "the log has the signals", strings.Contains(string(log), `"snapshotSignals":[`), true)
}
