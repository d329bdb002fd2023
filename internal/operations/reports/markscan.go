package reports

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// maxScanRanges bounds the size of a ScanMarksRequest.
const maxScanRanges = 2048

// ScanTokens has a page token for each slot of a group. An empty one starts at the first record.
type ScanTokens [topology.MaxReplicas]string

// GroupScan sends one request to all owners of a group.
type GroupScan struct {
	Group       topology.GroupID
	Request     *qcmeshv1.ScanMarksRequest
	StartTokens ScanTokens
	// EndsAtMajority cancels the remaining scans at once, so the pages depend on which owners are faster.
	EndsAtMajority bool
	// Visit gets every page, one call at a time.
	Visit func(slot int, page *qcmeshv1.ScanMarksResponse)
}

// ScanGroup returns the owners whose scans ended, and fails unless they are a majority. An acceptance has marks
// at a majority, so their pages include it. Once a majority has ended, the others have SurveyTimeout for each page.
func (a *Reporter) ScanGroup(ctx context.Context, scan GroupScan) (ended quorum.Slots, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(time.Hour, cancel)
	timer.Stop()
	defer timer.Stop()
	var mutex sync.Mutex
	var scans sync.WaitGroup
	failures := make([]error, a.Layout.Replicas)
	for slot, owner := range a.ListOwners(scan.Group) {
		request := proto.CloneOf(scan.Request)
		request.PageToken = scan.StartTokens[slot]
		scans.Go(func() {
			failures[slot] = a.scanOwner(ctx, owner, request, func(page *qcmeshv1.ScanMarksResponse) {
				mutex.Lock()
				defer mutex.Unlock()
				scan.Visit(slot, page)
				if page.NextPageToken == "" {
					ended |= bitset.Only(slot)
				}
				switch {
				case ended.Count() < a.Layout.Majority():
				case scan.EndsAtMajority:
					cancel()
				default:
					timer.Reset(meshclient.SurveyTimeout)
				}
			})
		})
	}
	scans.Wait()
	if ended.Count() < a.Layout.Majority() {
		return ended, fmt.Errorf("fewer than %d owners of group %d returned all their marks; check `qcmesh status`: %w", a.Layout.Majority(), scan.Group, cmp.Or(failures...))
	}
	return ended, nil
}

// ScanGroupWithRetries repeats ScanGroup, because a node that is still catching up fails at first.
func (a *Reporter) ScanGroupWithRetries(ctx context.Context, scan GroupScan) (ended quorum.Slots, err error) {
	err = a.WaitUntil(ctx, func() (err error) {
		ended, err = a.ScanGroup(ctx, scan)
		return err
	})
	return ended, err
}

// scanOwner does not retry, because the group's other owners can complete the majority.
func (a *Reporter) scanOwner(ctx context.Context, owner topology.NodeID, request *qcmeshv1.ScanMarksRequest, visit func(*qcmeshv1.ScanMarksResponse)) error {
	for target := a.GetNodeClient(owner); ; {
		pageContext, cancel := a.StartTimeout(ctx)
		page, err := target.ScanMarks(pageContext, request)
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w", owner, err)
		}
		// With an old address book, this may be a node of another group, which has none of the marks.
		if page.NodeId != owner.String() {
			return fmt.Errorf("%s answers at the address of %s", cmp.Or(page.NodeId, "an earlier release"), owner)
		}
		visit(page)
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return nil
		}
	}
}

// BuildRangeScan is buildEpochScan for the epochs whose IDs satisfy isSelected.
func BuildRangeScan(state *registry.State, isSelected func(id uint32) bool) (*qcmeshv1.ScanMarksRequest, []topology.GroupID) {
	request, hasStripe := &qcmeshv1.ScanMarksRequest{MinLogSize: state.Size()}, make([]bool, state.GroupCount())
	for id, placement := range state.Epochs.GetPlacements(0) {
		if !isSelected(id) {
			continue
		}
		for _, group := range placement.Stripes {
			hasStripe[group] = true
		}
		if count := len(request.EpochRanges); count == maxScanRanges || count > 0 && request.EpochRanges[count-1].LastId == id-1 {
			request.EpochRanges[count-1].LastId = id
		} else {
			request.EpochRanges = append(request.EpochRanges, &qcmeshv1.EpochRange{FirstId: id, LastId: id})
		}
	}
	var groups []topology.GroupID
	for group, isUsed := range hasStripe {
		if isUsed {
			groups = append(groups, topology.GroupID(group))
		}
	}
	return request, groups
}
