package admin

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// scanGroups sends request to all owners of groups, and calls visit with every page, one
// call at a time. An acceptance has marks at a majority, so the pages of a majority include
// it. The result lists the groups in which fewer than a majority of the scans ended.
func (a *Admin) scanGroups(ctx context.Context, groups []topology.GroupID, request *qcmeshv1.ScanMarksRequest, visit func(*qcmeshv1.ScanMarksResponse)) []topology.GroupID {
	var mutex sync.Mutex
	visitExclusively := func(page *qcmeshv1.ScanMarksResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		visit(page)
	}
	majority, scanCounts := a.layout.Majority(), map[topology.GroupID]int{}
	var scans sync.WaitGroup
	for _, group := range groups {
		groupContext, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, owner := range a.listOwners(group) {
			scans.Go(func() {
				if a.scanOwner(groupContext, owner, proto.CloneOf(request), visitExclusively) != nil {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				scanCounts[group]++
				if scanCounts[group] == majority {
					cancel()
				}
			})
		}
	}
	scans.Wait()
	return slices.DeleteFunc(slices.Clone(groups), func(group topology.GroupID) bool { return scanCounts[group] >= majority })
}

// scanOwner does not retry, because the group's other owners can complete the majority.
func (a *Admin) scanOwner(ctx context.Context, owner topology.NodeID, request *qcmeshv1.ScanMarksRequest, visit func(*qcmeshv1.ScanMarksResponse)) error {
	for target := a.getNodeClient(owner); ; {
		pageContext, cancel := a.startTimeout(ctx)
		page, err := target.ScanMarks(pageContext, request)
		cancel()
		if err != nil {
			return err
		}
		visit(page)
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return nil
		}
	}
}
