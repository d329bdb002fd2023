package gateway

import (
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestGatewayFindsMovedNodesInItsNewConfig(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	signed := meshtest.SignFirst(mesh.RegisterCommittee("usd"), 1)
	gateway := startGateway(t, mesh)
	conn := dialGateway(t, gateway)
	waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
	meshtest.RequireNoError(t, gateway.Process.Signal(syscall.SIGSTOP))
	for _, node := range mesh.ListOwners(0) {
		mesh.KillNodes(node)
		mesh.RunCommand(0, "topology", "replace", node.String(), "--host", "127.0.0.2")
		mesh.StartNodes(node)
	}
	meshtest.RequireNoError(t, gateway.Process.Signal(syscall.SIGCONT))
	waitForRead(t, conn, qcmeshv1connect.VerifierServiceGetTopologyProcedure, new(qcmeshv1.GetTopologyRequest), new(qcmeshv1.GetTopologyResponse))
	waitForReason(t, conn, signed, qcmeshv1.Reason_REASON_QUORUM_MET)
}
