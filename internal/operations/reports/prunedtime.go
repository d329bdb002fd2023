package reports

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// NewUnusedRange returns a range without epochs, since a request needs at least one range.
func NewUnusedRange() *qcmeshv1.EpochRange {
	return &qcmeshv1.EpochRange{FirstId: math.MaxUint32, LastId: math.MaxUint32}
}

// ScanGroupWithPrunedTime is ScanGroup, and also returns a time that no pruned release of the group follows.
func (a *Reporter) ScanGroupWithPrunedTime(ctx context.Context, scan GroupScan) (ended quorum.Slots, prunedTime time.Time, err error) {
	var prunedTimes []int64
	visit := scan.Visit
	scan.Request = proto.CloneOf(scan.Request)
	scan.Request.IncludePrunedTime = true
	scan.Visit = func(slot int, page *qcmeshv1.ScanMarksResponse) {
		if visit(slot, page); page.NextPageToken == "" {
			prunedTimes = append(prunedTimes, page.PrunedUnixTimeMs)
		}
	}
	if ended, err = a.ScanGroup(ctx, scan); err != nil {
		return ended, time.Time{}, err
	}
	// Any majority has a mark of each acceptance, so the owners with a new disk or a wrong clock need not count.
	slices.Sort(prunedTimes)
	return ended, time.UnixMilli(prunedTimes[a.Layout.Majority()-1]), nil
}

// FetchPrunedTime returns a time that follows the releases of group which the first logSize entries of the registry log prune.
func (a *Reporter) FetchPrunedTime(ctx context.Context, group topology.GroupID, logSize uint64) (time.Time, error) {
	request := &qcmeshv1.ScanMarksRequest{MinLogSize: logSize, EpochRanges: []*qcmeshv1.EpochRange{NewUnusedRange()}}
	_, prunedTime, err := a.ScanGroupWithPrunedTime(ctx, GroupScan{Group: group, Request: request, Visit: func(int, *qcmeshv1.ScanMarksResponse) {}})
	return prunedTime, err
}
