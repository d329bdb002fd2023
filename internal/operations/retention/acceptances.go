package retention

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// AcceptanceQuery selects the acceptances from Since on and, unless Until is zero, before Until.
type AcceptanceQuery struct {
	Since, Until time.Time
	// Committee is empty for all committees.
	Committee string
}

// WriteAcceptances writes the lines of an Export for the selected acceptances. It changes nothing in the mesh.
func (a *Pruner) WriteAcceptances(ctx context.Context, query AcceptanceQuery, output io.Writer) (*reports.Completeness, error) {
	state, err := a.FetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	e := &exporter{admin: a, directory: os.TempDir(), epochs: map[uint32]*registry.Epoch{}, lastProgress: time.Now()}
	e.result.Path = "the acceptances"
	committees, names, hasCompactedEpoch := []string{query.Committee}, map[meshclient.EpochName]uint32{}, false
	if query.Committee == "" {
		committees = state.Epochs.ListCommittees()
	}
	for _, committee := range committees {
		numbers := state.Epochs.ListEpochNumbers(committee)
		if len(numbers) == 0 {
			return nil, fmt.Errorf("committee %q is not registered", committee)
		}
		for _, number := range numbers {
			epoch := state.FindEpoch(committee, number)
			if names[meshclient.GetEpochName(epoch)] = epoch.ID; epoch.ID != registry.CompactedEpochID {
				e.epochs[epoch.ID] = epoch
			} else {
				hasCompactedEpoch = true
			}
		}
	}
	request, groups := reports.BuildRangeScan(state, func(id uint32) bool { return e.epochs[id] != nil })
	// An owner with a shorter log still has every mark that it wrote.
	request.MinLogSize = 0
	if request.MinUnixTimeMs = query.Since.UnixMilli(); !query.Until.IsZero() {
		request.EndUnixTimeMs = max(query.Until.UnixMilli(), 1)
	}
	e.request = request
	scans := periodScans{admin: a, servingGroups: groups}
	// The registry does not keep the groups of an entirely pruned epoch.
	if hasCompactedEpoch {
		groups = slices.DeleteFunc(a.ListGroups(), func(group topology.GroupID) bool { return int(group) >= state.GroupCount() })
		// The address book answers for the retired groups.
		scans.prunedUnixMilli = a.Addresses.GetLastRetiredRelease(a.Layout)
		scans.isPrunedTimeUnknown = len(groups) < state.GroupCount() && scans.prunedUnixMilli == 0
		// An owner that has yet to prune such an epoch would neither list its marks nor date them.
		request.MinLogSize = state.FindEpochByID(registry.CompactedEpochID).Version
		request.EpochRanges = append(request.EpochRanges, reports.NewUnusedRange())
	}
	if err := e.exportGroups(ctx, groups, output, scans.scanGroup); err != nil {
		return nil, err
	}
	result := &reports.Completeness{IncompleteGroups: slices.Sorted(slices.Values(scans.incompleteGroups)), UnansweredOwners: slices.Sorted(slices.Values(scans.unansweredOwners))}
	if !scans.isPrunedTimeUnknown {
		result.PrunedThrough = time.UnixMilli(scans.prunedUnixMilli).UTC()
	}
	return result, a.AssessCompleteness(ctx, state, reports.ListScope{Names: names, CouldSelectLostEpochs: true, Since: query.Since}, result)
}

// periodScans collects what the scans of a query's groups say about the completeness of its list.
type periodScans struct {
	admin *Pruner
	// servingGroups have a selected epoch that is not entirely pruned.
	servingGroups []topology.GroupID

	mutex               sync.Mutex
	incompleteGroups    []topology.GroupID
	unansweredOwners    []topology.NodeID
	prunedUnixMilli     int64
	isPrunedTimeUnknown bool
}

// scanGroup is Admin.scanGroup, but fails only if ctx ends.
func (p *periodScans) scanGroup(ctx context.Context, scan reports.GroupScan) (quorum.Slots, error) {
	ended, prunedTime, err := p.admin.ScanGroupWithPrunedTime(ctx, scan)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case err != nil:
		p.admin.ReportProgress("warning: %v", err)
		if p.isPrunedTimeUnknown = true; slices.Contains(p.servingGroups, scan.Group) {
			p.incompleteGroups = append(p.incompleteGroups, scan.Group)
		}
	default:
		p.prunedUnixMilli = max(p.prunedUnixMilli, prunedTime.UnixMilli())
		for slot, owner := range p.admin.ListOwners(scan.Group) {
			if !ended.Has(slot) && slices.Contains(p.servingGroups, scan.Group) {
				p.unansweredOwners = append(p.unansweredOwners, owner)
			}
		}
	}
	return ended, ctx.Err()
}
