package retention

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// maxSummarizingGroups bounds the owners' ages in memory. An unresponsive site costs one SurveyTimeout per that many groups.
const maxSummarizingGroups = 24

// maxOwnerSpread is how far the ages at owners with correct clocks may differ.
const maxOwnerSpread = time.Minute

// epochAge dates the endorsements in an epoch.
type epochAge struct {
	// These are lower bounds. A re-check counts as a use.
	sinceFirstUse, sinceLastUse time.Duration
	// sinceLastMark is an upper bound within maxOwnerSpread, and ignores re-checks, because a low value lets earlier epochs expire.
	sinceLastMark time.Duration
}

// epochAges has, by ID, the epochs with marks.
type epochAges map[uint32]epochAge

func (e epochAges) isUsedWithin(id uint32, period time.Duration) bool {
	age, hasMarks := e[id]
	return hasMarks && age.sinceLastUse < period
}

// addAge adds the age of another subset of an epoch's records.
func (e epochAges) addAge(id uint32, age epochAge) {
	if known, found := e[id]; found {
		age = epochAge{max(age.sinceFirstUse, known.sinceFirstUse), min(age.sinceLastUse, known.sinceLastUse), min(age.sinceLastMark, known.sinceLastMark)}
	}
	e[id] = age
}

// markUnaccepted keeps the marks of an epoch from superseding another epoch. They still count as a use of their own.
func (e epochAges) markUnaccepted(id uint32) {
	if age, hasMarks := e[id]; hasMarks {
		e[id] = epochAge{sinceLastUse: age.sinceLastUse, sinceLastMark: math.MaxInt64}
	}
}

// addPage measures the times in an owner's page against that owner's own clock.
func (e epochAges) addPage(page *qcmeshv1.ScanMarksResponse) {
	measureAge := func(unixMilli int64) time.Duration {
		return max(time.UnixMilli(page.UnixTimeMs).Sub(time.UnixMilli(unixMilli)), 0)
	}
	for _, summary := range page.EpochSummaries {
		e.addAge(summary.EpochId, epochAge{measureAge(summary.EarliestUnixTimeMs), measureAge(summary.LatestUnixTimeMs), measureAge(summary.LatestMarkUnixTimeMs)})
	}
}

// addGroup adds the widest bounds that a group's owners report, so one owner can
// delay a prune but not cause it. An owner without marks reports a first use of age 0.
func (e epochAges) addGroup(owners []epochAges) {
	for _, owner := range owners {
		for id, age := range owner {
			for _, other := range owners {
				age.sinceFirstUse = min(age.sinceFirstUse, other[id].sinceFirstUse)
				if other[id].sinceLastMark-age.sinceLastMark > maxOwnerSpread {
					age.sinceLastMark = other[id].sinceLastMark
				}
			}
			e.addAge(id, age)
		}
	}
}

// ageReader measures epochs by the records and clocks of their owners. It uses no time of this machine.
type ageReader struct {
	admin *Pruner
	ages  epochAges
	// resumeTokens has, by group, where each owner's last scan ended. It is nil before the first read.
	resumeTokens []reports.ScanTokens
	// failures has, by group, the error of the first read.
	failures []error
}

// readAges adds the ages of epochs to r.ages. A group without a majority is an element of r.failures in the first call, and an error later.
//
// The first call waits for all owners that respond, because a majority may include only one of
// those that endorsed a certificate, and so only one clock. A later call, whose epochs must be among
// those of the previous one, looks for new uses: it reads only what was written since, and ends early.
func (r *ageReader) readAges(ctx context.Context, state *registry.State, epochs []SupersededEpoch) error {
	request, groups := buildEpochScan(state, epochs)
	request.Summarize = true
	scans, ctx := errgroup.WithContext(ctx)
	isFirst := r.resumeTokens == nil
	if isFirst {
		r.ages, r.resumeTokens = epochAges{}, make([]reports.ScanTokens, state.GroupCount())
		r.failures = make([]error, state.GroupCount())
		scans.SetLimit(maxSummarizingGroups)
	}
	var mutex sync.Mutex
	for _, group := range groups {
		scans.Go(func() error {
			owners, err := r.fetchOwnerAges(ctx, reports.GroupScan{Group: group, Request: request, EndsAtMajority: !isFirst})
			if err != nil && isFirst && ctx.Err() == nil {
				r.failures[group] = err
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			r.ages.addGroup(owners)
			return err
		})
	}
	if err := scans.Wait(); err != nil {
		return fmt.Errorf("read the times of the epochs' acceptances: %w", err)
	}
	return nil
}

// findFailure returns the error of a group of sequence whose first read failed, or nil.
func (r *ageReader) findFailure(state *registry.State, sequence epochSequence) error {
	for _, epoch := range sequence {
		for _, group := range state.FindEpochByID(epoch.id).Stripes {
			if err := r.failures[group]; err != nil {
				return err
			}
		}
	}
	return nil
}

// fetchOwnerAges returns the ages of each owner whose scan ended.
func (r *ageReader) fetchOwnerAges(ctx context.Context, scan reports.GroupScan) (owners []epochAges, err error) {
	var endTokens reports.ScanTokens
	agesBySlot, nonEndorsers := make([]epochAges, len(endTokens)), map[uint32]quorum.Slots{}
	for slot := range agesBySlot {
		agesBySlot[slot] = epochAges{}
	}
	scan.StartTokens = r.resumeTokens[scan.Group]
	scan.Visit = func(slot int, page *qcmeshv1.ScanMarksResponse) {
		agesBySlot[slot].addPage(page)
		endTokens[slot] = page.ResumeToken
		for _, summary := range page.EpochSummaries {
			if summary.HasNoEndorsement {
				nonEndorsers[summary.EpochId] |= bitset.Only(slot)
			}
		}
	}
	ended, err := r.admin.ScanGroupWithRetries(ctx, scan)
	for slot := range ended.All() {
		owners, r.resumeTokens[scan.Group][slot] = append(owners, agesBySlot[slot]), endTokens[slot]
	}
	for id, slots := range nonEndorsers {
		if r.admin.Layout.Replicas-slots.Count() < r.admin.Layout.Majority() {
			for _, owner := range owners {
				owner.markUnaccepted(id)
			}
		}
	}
	return owners, err
}

// buildEpochScan returns a request for the marks of at least epochs, and their groups.
func buildEpochScan(state *registry.State, epochs []SupersededEpoch) (*qcmeshv1.ScanMarksRequest, []topology.GroupID) {
	isSelected := make(map[uint32]bool, len(epochs))
	for _, epoch := range epochs {
		isSelected[epoch.id] = true
	}
	return reports.BuildRangeScan(state, func(id uint32) bool { return isSelected[id] })
}
