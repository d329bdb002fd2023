package markscan

import (
	"context"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/markscantest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestScanIsIncompleteWithoutAMajority(t *testing.T) {
	complete, failing := markscantest.NewOwner(t, markscantest.DrawMarks(100), 5), markscantest.NewOwner(t, markscantest.DrawMarks(100), 5)
	failing.Pages[4] = nil
	scanner := New(markscantest.StartOwners(t, 1, complete, failing, new(markscantest.Owner), failing, complete))
	isComplete, err := scanner.ScanMajority(t.Context(), 0, markscantest.AnyEpochRequest, func(*qcmeshv1.ScanMarksResponse) error { return nil })
	require.NoError(t, err)
	require.Equal(t, "isComplete with two complete owners", isComplete, false)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	isComplete, err = New(markscantest.StartOwners(t, 1, complete)).ScanMajority(ctx, 0, markscantest.AnyEpochRequest, func(*qcmeshv1.ScanMarksResponse) error {
		cancel()
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "isComplete after a cancellation", isComplete, false)
}

func TestScanSendsEveryRangeInBoundedRequests(t *testing.T) {
	owner, request := markscantest.NewOwner(t, nil, 1), new(qcmeshv1.ScanMarksRequest)
	for id := range uint32(maxScanRanges + 1) {
		request.EpochRanges = append(request.EpochRanges, &qcmeshv1.EpochRange{FirstId: 2 * id, LastId: 2 * id})
	}
	require.NoError(t, New(markscantest.StartOwners(t, 1, owner)).ScanOwner(t.Context(), 0, request, func(*qcmeshv1.ScanMarksResponse) {}))
	require.Equal(t, "requests and ranges", []int64{owner.RequestCount.Load(), owner.RangeCount.Load()}, []int64{2, maxScanRanges + 1})
}
