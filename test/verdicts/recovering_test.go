package verdicts

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestNodeThatIsCutOffWithAnOldDiskListsNoPlacements(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	rollBack := mesh.BackUpDisks(4)
	mesh.RegisterCommittee("eur")
	mesh.KillNodes(0, 1, 2, 3)
	rollBack()
	meshtest.WaitUntil(t, func() error {
		_, err := mesh.getService(4).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
		return err
	})
	for _, isCurrentOnly := range []bool{false, true} {
		_, err := mesh.getService(4).GetTopology(t.Context(), &qcmeshv1.GetTopologyRequest{CurrentOnly: isCurrentOnly})
		meshtest.RequireEqual(t, "code of GetTopology", connect.CodeOf(err), connect.CodeUnavailable)
	}
}
