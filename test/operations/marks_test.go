package operations

import (
	"maps"
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin/report"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestExposureIsCompleteOrSaysSoDuringARefill(t *testing.T) {
	t.Parallel()
	const roundCount = 500
	mesh := meshtest.StartMesh(t, 5)
	committee, administrator := mesh.RegisterCommittee("eur"), mesh.OpenAdmin()
	// Nodes 3 and 4 miss every acceptance, so with the refilling node they would be a majority without marks.
	mesh.KillNodes(3, 4)
	acceptRounds(t, mesh, committee, roundCount)
	mesh.KillNodes(2)
	meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, 2)))

	var exposures []*report.Exposure
	var queries errgroup.Group
	isRefilled := make(chan struct{})
	queries.Go(func() error {
		for isLast := false; !isLast; {
			select {
			case <-isRefilled:
				isLast = true
			default:
			}
			exposure, err := administrator.Reports.FetchExposure(t.Context(), report.ExposureQuery{Signers: []string{committee.GetMemberID(0)}})
			if err != nil {
				return err
			}
			exposures = append(exposures, exposure)
		}
		return nil
	})
	mesh.StartNodes(2, 3, 4)
	close(isRefilled)
	meshtest.RequireNoError(t, queries.Wait())
	meshtest.RequireEqual(t, "incomplete after the refill", exposures[len(exposures)-1].Incomplete, false)
	for _, exposure := range exposures {
		if !exposure.Incomplete {
			meshtest.RequireEqual(t, "release count", len(exposure.Releases), roundCount)
		}
	}

	mesh.KillNodes(0, 1)
	registerNextEpoch(mesh, committee)
	rounds := map[uint64]bool{}
	for _, acceptance := range readAcceptances(t, runPrune(mesh, "--older-than=0", "--export-directory", t.TempDir()).Export.Path) {
		rounds[acceptance.Round] = true
	}
	meshtest.RequireEqual(t, "exported and highest round", []uint64{uint64(len(rounds)), slices.Max(slices.Collect(maps.Keys(rounds)))}, []uint64{roundCount, roundCount - 1})
}
