// Package markscan reads the marks of epochs from a majority of each group.
package markscan

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Scanner reads marks from the owners of groups.
type Scanner struct {
	connection *connection.Connection
}

// New contacts no node.
func New(c *connection.Connection) *Scanner {
	return &Scanner{connection: c}
}

// maxScanRanges bounds the size of one ScanMarks request.
const maxScanRanges = 2048

// pageStream has the pages of one owner's scan.
type pageStream struct {
	pages chan *qcmeshv1.ScanMarksResponse
	// err is valid once pages is closed.
	err error
	// latestUnixMilli is the latest time in the marks that were taken from pages.
	latestUnixMilli int64
}

// startStreams scans every owner of group until ctx ends. A scan runs at most two pages ahead of its
// reader. The result receives each stream once it has a page or has failed.
func (s *Scanner) startStreams(ctx context.Context, group topology.GroupID, request *qcmeshv1.ScanMarksRequest) <-chan *pageStream {
	ready := make(chan *pageStream, s.connection.GetLayout().Replicas)
	for _, owner := range s.connection.ListOwners(group) {
		stream := &pageStream{pages: make(chan *qcmeshv1.ScanMarksResponse, 1)}
		reportReady := sync.OnceFunc(func() { ready <- stream })
		go func() {
			stream.err = s.ScanOwner(ctx, owner, request, func(page *qcmeshv1.ScanMarksResponse) {
				reportReady()
				select {
				case stream.pages <- page:
				case <-ctx.Done():
				}
			})
			// After a cancellation the stream may lack its last page.
			stream.err = cmp.Or(stream.err, ctx.Err())
			close(stream.pages)
			reportReady()
		}()
	}
	return ready
}

// ScanMajority calls visit with the pages of the first majority of group's owners to answer, and replaces an owner that
// fails. An acceptance has marks at a majority, so the pages include it if isComplete is set. An error is that of visit.
func (s *Scanner) ScanMajority(ctx context.Context, group topology.GroupID, request *qcmeshv1.ScanMarksRequest, visit func(*qcmeshv1.ScanMarksResponse) error) (isComplete bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ready, unusedCount, missingCount := s.startStreams(ctx, group, request), s.connection.GetLayout().Replicas, s.connection.GetLayout().Majority()
	var active []*pageStream
	for {
		for ; len(active) < missingCount && unusedCount > 0; unusedCount-- {
			active = append(active, <-ready)
		}
		if len(active) == 0 {
			return missingCount == 0, nil
		}
		// Logs are roughly ordered by time, so this choice keeps the owners' copies of a mark close together.
		stream := slices.MinFunc(active, func(a, b *pageStream) int { return cmp.Compare(a.latestUnixMilli, b.latestUnixMilli) })
		page, hasPage := <-stream.pages
		if !hasPage {
			active = slices.DeleteFunc(active, func(other *pageStream) bool { return other == stream })
			if stream.err == nil {
				missingCount--
			}
			continue
		}
		for _, mark := range page.EpochMarks {
			stream.latestUnixMilli = max(stream.latestUnixMilli, mark.UnixTimeMs)
		}
		if err := visit(page); err != nil {
			return false, err
		}
	}
}

// ScanOwner does not retry, because the group's other owners can complete the majority.
func (s *Scanner) ScanOwner(ctx context.Context, owner topology.NodeID, request *qcmeshv1.ScanMarksRequest, visit func(*qcmeshv1.ScanMarksResponse)) error {
	target := s.connection.GetNodeClient(owner)
	for ranges := range slices.Chunk(request.EpochRanges, maxScanRanges) {
		part := &qcmeshv1.ScanMarksRequest{EpochRanges: ranges, MinUnixTimeMs: request.MinUnixTimeMs, MinLogSize: request.MinLogSize, Summarize: request.Summarize}
		for hasNextPage := true; hasNextPage; hasNextPage = part.PageToken != "" {
			pageContext, cancel := s.connection.StartTimeout(ctx)
			page, err := target.ScanMarks(pageContext, part)
			cancel()
			if err != nil {
				return err
			}
			if request.Summarize && page.UnixTimeMs == 0 {
				return fmt.Errorf("%s runs a release that cannot summarize epochs", owner)
			}
			visit(page)
			part.PageToken = page.NextPageToken
		}
	}
	return nil
}

// RetryScan repeats scan until it has read a majority of group, because a node that is still catching up fails at first.
func (s *Scanner) RetryScan(ctx context.Context, group topology.GroupID, scan func() (isComplete bool, err error)) error {
	for deadline := time.Now().Add(s.connection.Timeout); ; time.Sleep(connection.RetryInterval) {
		if isComplete, err := scan(); isComplete || err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("fewer than %d owners of group %d completed a scan of their marks; check their health and versions with `qcmesh status`", s.connection.GetLayout().Majority(), group)
		}
	}
}

// ScanGroups is ScanMajority for all groups at once, so visit must be safe for concurrent use.
func (s *Scanner) ScanGroups(ctx context.Context, groups []topology.GroupID, request *qcmeshv1.ScanMarksRequest, visit func(*qcmeshv1.ScanMarksResponse) error) (incomplete []topology.GroupID, err error) {
	isComplete := make([]bool, len(groups))
	var scans errgroup.Group
	for index, group := range groups {
		scans.Go(func() (err error) {
			isComplete[index], err = s.ScanMajority(ctx, group, request, visit)
			return err
		})
	}
	err = scans.Wait()
	for index, group := range groups {
		if !isComplete[index] {
			incomplete = append(incomplete, group)
		}
	}
	return incomplete, err
}

// FetchLatestUse returns the time of the latest mark or re-check in the epochs with the selected IDs.
func (s *Scanner) FetchLatestUse(ctx context.Context, state *registry.State, isSelected map[uint32]bool) (unixMilli int64, err error) {
	request, groups := BuildRangeScan(state, func(id uint32) bool { return isSelected[id] })
	request.Summarize = true
	var mutex sync.Mutex
	addPage := func(page *qcmeshv1.ScanMarksResponse) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, summary := range page.EpochSummaries {
			unixMilli = max(unixMilli, summary.LatestUnixTimeMs)
		}
		return nil
	}
	var scans errgroup.Group
	for _, group := range groups {
		// An owner rejects the request until gossip has brought it the marker of the seals.
		scans.Go(func() error {
			return s.RetryScan(ctx, group, func() (bool, error) { return s.ScanMajority(ctx, group, request, addPage) })
		})
	}
	err = scans.Wait()
	return unixMilli, err
}

// BuildRangeScan returns a request for the marks of the epochs whose IDs satisfy isSelected, and their groups.
func BuildRangeScan(state *registry.State, isSelected func(id uint32) bool) (*qcmeshv1.ScanMarksRequest, []topology.GroupID) {
	request, hasStripe := &qcmeshv1.ScanMarksRequest{MinLogSize: state.Size()}, make([]bool, state.GroupCount())
	for id, placement := range state.GetPlacements(0) {
		if !isSelected(id) {
			continue
		}
		for _, group := range placement.Stripes {
			hasStripe[group] = true
		}
		if count := len(request.EpochRanges); count > 0 && request.EpochRanges[count-1].LastId == id-1 {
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

// BuildEpochScan is BuildRangeScan for the epochs with ids.
func BuildEpochScan(state *registry.State, ids []uint32) (*qcmeshv1.ScanMarksRequest, []topology.GroupID) {
	isSelected := make(map[uint32]bool, len(ids))
	for _, id := range ids {
		isSelected[id] = true
	}
	return BuildRangeScan(state, func(id uint32) bool { return isSelected[id] })
}
