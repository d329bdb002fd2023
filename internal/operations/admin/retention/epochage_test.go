package retention

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
	"github.com/wilhaven/qcmesh/internal/testtools/markscantest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// BenchmarkEpochAges is one of retention's two checks, for 120 groups that each serve 72,000 of 180,000 epochs.
func BenchmarkEpochAges(b *testing.B) {
	const summaryCount = 72_000
	owner := &markscantest.Owner{Pages: markscantest.EncodePages(b, summaryCount/markscantest.BenchmarkPageLength+1, func(pageIndex int) *qcmeshv1.ScanMarksResponse {
		page := new(qcmeshv1.ScanMarksResponse)
		for index := pageIndex * markscantest.BenchmarkPageLength; index < min(summaryCount, (pageIndex+1)*markscantest.BenchmarkPageLength); index++ {
			page.EpochSummaries = append(page.EpochSummaries, &qcmeshv1.EpochSummary{EpochId: uint32(index * 5 / 2), EarliestUnixTimeMs: 1.7e12, LatestUnixTimeMs: 1.7e12})
		}
		return page
	})}
	c := markscantest.StartOwners(b, 120, owner, owner, owner, owner, owner)
	pruner := &Pruner{connection: c, scanner: markscan.New(c)}
	for b.Loop() {
		ages, err := pruner.fetchGroupAges(b.Context(), c.ListGroups(), &qcmeshv1.ScanMarksRequest{EpochRanges: []*qcmeshv1.EpochRange{{LastId: 180_000}}, Summarize: true})
		require.NoError(b, err)
		require.Equal(b, "epoch count", len(ages), summaryCount)
	}
}
