package operations

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/retention"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestExportReportsAnEpochPrunedDuringTheReview(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, committee), 1), certificate.ReasonQuorumMet)
	result, err := retention.New(mesh.OpenAdmin()).PruneSupersededEpochs(t.Context(), retention.Options{ExportDirectory: t.TempDir(), Review: func([]retention.SupersededEpoch) error {
		ranges := []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}
		mesh.ApplyUpdate(&registry.Update{Seals: ranges, Prunes: ranges})
		return nil
	}})
	meshtest.RequireNoError(t, err)
	if result.Export == nil {
		t.Fatalf("the result %+v has no export", result)
	}
	meshtest.RequireEqual(t, "incomplete epochs", result.Export.IncompleteEpochs, []meshclient.EpochName{{Committee: "eur", Epoch: 1}})
}
