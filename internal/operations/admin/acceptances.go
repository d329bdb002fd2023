package admin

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
)

// AcceptanceQuery selects the acceptances from Since on and, unless Until is zero, before Until.
type AcceptanceQuery struct {
	Since, Until time.Time
	// Committee is empty for all committees.
	Committee string
}

// WriteAcceptances writes the lines of an Export for the selected acceptances. It changes nothing in the mesh.
func (a *Admin) WriteAcceptances(ctx context.Context, query AcceptanceQuery, output io.Writer) (*Completeness, error) {
	state, err := a.fetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	e := &exporter{admin: a, directory: os.TempDir(), epochs: map[uint32]*registry.Epoch{}, until: query.Until, lastProgress: time.Now()}
	e.result.Path = "the acceptances"
	committees, names := []string{query.Committee}, map[EpochName]uint32{}
	if query.Committee == "" {
		committees = state.ListCommittees()
	}
	for _, committee := range committees {
		numbers := state.ListEpochNumbers(committee)
		if len(numbers) == 0 {
			return nil, fmt.Errorf("committee %q is not registered", committee)
		}
		for _, number := range numbers {
			epoch := state.FindEpoch(committee, number)
			if names[getEpochName(epoch)] = epoch.ID; epoch.ID != registry.CompactedEpochID {
				e.epochs[epoch.ID] = epoch
			}
		}
	}
	request, groups := buildRangeScan(state, func(id uint32) bool { return e.epochs[id] != nil })
	// An owner with a shorter log still has every mark that it wrote.
	request.MinLogSize, request.MinUnixTimeMs, request.IncludeSignatures = 0, query.Since.UnixMilli(), true
	e.request = request
	var mutex sync.Mutex
	result := new(Completeness)
	err = e.exportGroups(ctx, groups, output, func(ctx context.Context, scan groupScan) (quorum.Slots, error) {
		ended, err := a.scanGroup(ctx, scan)
		if err != nil && ctx.Err() == nil {
			a.ReportProgress("warning: %v", err)
			mutex.Lock()
			defer mutex.Unlock()
			result.IncompleteGroups = append(result.IncompleteGroups, scan.group)
		}
		return ended, ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(result.IncompleteGroups)
	return result, a.assessCompleteness(ctx, state, names, true, result)
}
