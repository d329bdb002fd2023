package retention

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// maxSummarizingGroups bounds the owners' ages in memory. An unresponsive site costs one timeout per that many groups.
const maxSummarizingGroups = 24

// epochAge is the time since the first and the last endorsement in an epoch.
type epochAge struct{ sinceFirstUse, sinceLastUse time.Duration }

// epochAges has, by ID, the epochs with marks.
type epochAges map[uint32]epochAge

func (e epochAges) isUsedWithin(id uint32, period time.Duration) bool {
	age, hasMarks := e[id]
	return hasMarks && age.sinceLastUse < period
}

// addAge adds the age of another subset of an epoch's records.
func (e epochAges) addAge(id uint32, age epochAge) {
	if known, found := e[id]; found {
		age = epochAge{max(age.sinceFirstUse, known.sinceFirstUse), min(age.sinceLastUse, known.sinceLastUse)}
	}
	e[id] = age
}

// addPage measures the times in an owner's page against that owner's own clock.
func (e epochAges) addPage(page *qcmeshv1.ScanMarksResponse) {
	measureAge := func(unixMilli int64) time.Duration {
		return max(time.UnixMilli(page.UnixTimeMs).Sub(time.UnixMilli(unixMilli)), 0)
	}
	for _, summary := range page.EpochSummaries {
		e.addAge(summary.EpochId, epochAge{measureAge(summary.EarliestUnixTimeMs), measureAge(summary.LatestUnixTimeMs)})
	}
}

// addGroup adds the lowest ages that any of a group's owners reports, so one owner can
// delay a prune but not cause it. An owner without marks reports a first use of age 0.
func (e epochAges) addGroup(owners []epochAges) {
	for _, owner := range owners {
		for id, age := range owner {
			for _, other := range owners {
				age.sinceFirstUse = min(age.sinceFirstUse, other[id].sinceFirstUse)
			}
			e.addAge(id, age)
		}
	}
}

// fetchEpochAges fails unless at least a majority of each group of epochs answers.
func (p *Pruner) fetchEpochAges(ctx context.Context, state *registry.State, epochs []SupersededEpoch) (epochAges, error) {
	request, groups := markscan.BuildEpochScan(state, listEpochIDs(epochs))
	request.Summarize = true
	return p.fetchGroupAges(ctx, groups, request)
}

func (p *Pruner) fetchGroupAges(ctx context.Context, groups []topology.GroupID, request *qcmeshv1.ScanMarksRequest) (epochAges, error) {
	ages := epochAges{}
	var mutex sync.Mutex
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxSummarizingGroups)
	for _, group := range groups {
		scans.Go(func() error {
			return p.scanner.RetryScan(ctx, group, func() (bool, error) {
				owners := p.fetchOwnerAges(ctx, group, request)
				if len(owners) < p.connection.GetLayout().Majority() {
					return false, nil
				}
				mutex.Lock()
				defer mutex.Unlock()
				ages.addGroup(owners)
				return true, nil
			})
		})
	}
	if err := scans.Wait(); err != nil {
		return nil, fmt.Errorf("read the times of the epochs' acceptances: %w", err)
	}
	return ages, nil
}

// fetchOwnerAges returns the ages of each owner whose scan ended. It does not stop at a majority,
// which may include only one of the owners that endorsed a certificate, and so only one clock.
func (p *Pruner) fetchOwnerAges(ctx context.Context, group topology.GroupID, request *qcmeshv1.ScanMarksRequest) (owners []epochAges) {
	var mutex sync.Mutex
	var scans sync.WaitGroup
	for _, owner := range p.connection.ListOwners(group) {
		scans.Go(func() {
			if ages := (epochAges{}); p.scanner.ScanOwner(ctx, owner, request, ages.addPage) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				owners = append(owners, ages)
			}
		})
	}
	scans.Wait()
	return owners
}
