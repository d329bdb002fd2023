package report

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
)

// AcceptanceQuery selects the acceptances from Since on and, unless Until is zero, before Until.
type AcceptanceQuery struct {
	Since, Until time.Time
	// Committee is empty for all committees.
	Committee string
}

// WriteAcceptances writes the lines of an Export for the selected acceptances, and changes nothing.
func (r *Reporter) WriteAcceptances(ctx context.Context, query AcceptanceQuery, output io.Writer) (*Completeness, error) {
	view, err := r.fetchRegistryViewWith(ctx, r.registry.FetchRegistryForGroups)
	if err != nil {
		return nil, err
	}
	state := view.State
	names, err := listEpochNames(state, query.Committee)
	if err != nil {
		return nil, err
	}
	isSelected := map[uint32]bool{}
	for id, placement := range state.GetPlacements(0) {
		isSelected[id] = query.Committee == "" || placement.Committee == query.Committee
	}
	request, groups := markscan.BuildRangeScan(state, func(id uint32) bool { return isSelected[id] })
	request.MinLogSize, request.MinUnixTimeMs = 0, getMinUnixMilli(query.Since)

	var mutex sync.Mutex // for state, output and result
	result := new(Completeness)
	e := &exporter{reportProgress: r.connection.ReportProgress, directory: os.TempDir(), until: query.Until}
	e.writeLines = func(lines []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		_, err := output.Write(lines)
		return err
	}
	e.findEpoch = func(id uint32) *registry.Epoch {
		if !isSelected[id] {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		return state.FindEpochByID(id)
	}
	err = e.exportGroups(ctx, groups, func(ctx context.Context, group topology.GroupID, marks *markSet) error {
		isComplete, err := r.scanner.ScanMajority(ctx, group, request, marks.addPage)
		if !isComplete {
			mutex.Lock()
			defer mutex.Unlock()
			result.IncompleteGroups = append(result.IncompleteGroups, group)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := r.log.SyncRegistry(ctx, state); err != nil {
		return nil, err
	}
	slices.Sort(result.IncompleteGroups)
	result.addLosses(state, names, query.Since)
	return result, nil
}

// listEpochNames returns the epochs of committee, or of all committees if it is empty.
func listEpochNames(state *registry.State, committee string) (names []registry.EpochName, err error) {
	committees := []string{committee}
	if committee == "" {
		committees = state.ListCommittees()
	}
	for _, name := range committees {
		for _, number := range state.ListEpochNumbers(name) {
			names = append(names, registry.EpochName{Committee: name, Epoch: number})
		}
	}
	if committee != "" && len(names) == 0 {
		return nil, fmt.Errorf("committee %q is not registered", committee)
	}
	return names, nil
}
