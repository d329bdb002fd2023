package gateway

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestGatewayFollowsTheGrowthWithoutARestart(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartGrowableMesh(t, 1, 1)
	committee, conn := mesh.RegisterCommittee("eur"), dialGateway(t, startGateway(t, mesh))
	waitForReason(t, conn, meshtest.SignFirst(committee, 0), qcmeshv1.Reason_REASON_QUORUM_MET)
	mesh.BeginGrowth()
	mesh.FinishGrowth()
	mesh.KillNodes(0, 1)
	waitForReason(t, conn, meshtest.SignFirst(committee, 1), qcmeshv1.Reason_REASON_QUORUM_MET)
	meshtest.WaitUntil(t, func() error {
		response := new(qcmeshv1.GetTopologyResponse)
		require.NoError(t, conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceGetTopologyProcedure, new(qcmeshv1.GetTopologyRequest), response))
		if len(response.Nodes) != 6 {
			return fmt.Errorf("the topology has %d nodes, expected 6", len(response.Nodes))
		}
		return nil
	})
	waitForHealth(t, conn, grpc_health_v1.HealthCheckResponse_SERVING)
	mesh.KillNodes(2)
	waitForReason(t, conn, meshtest.SignFirst(committee, 2), qcmeshv1.Reason_REASON_NO_MAJORITY)
}
