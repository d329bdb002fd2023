package operations

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestProbeNamesPeersThatHaveJustStopped(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	service, endpoints := mesh.OpenClient()
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "node-0")
	mesh.KillNodes(3, 4)
	ctx := meshtest.NewContext(t)
	// The first call drains the messages that were in flight.
	var status *qcmeshv1.GetStatusResponse
	for range 2 {
		var err error
		status, err = service.Service(endpoints[1]).GetStatus(ctx, &qcmeshv1.GetStatusRequest{ProbePeers: true})
		meshtest.RequireNoError(t, err)
	}
	meshtest.RequireEqual(t, "unresponsivePeers", status.UnresponsivePeers, []string{"node-3", "node-4"})
}
