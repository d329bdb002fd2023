package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// maxScanRanges bounds the size of a ScanMarksRequest.
const maxScanRanges = 2048

// RetentionOptions select what PruneSupersededEpochs does.
type RetentionOptions struct {
	// Age is how long an epoch is kept after it was superseded, and after its last acceptance.
	Age time.Duration
	// ExportDirectory, unless empty, gets a new file with the acceptances of the pruned epochs.
	ExportDirectory string
	// DryRun selects the epochs and changes nothing.
	DryRun bool
}

// RetentionResult describes one run of PruneSupersededEpochs.
type RetentionResult struct {
	// Epochs were sealed and pruned, or would be in a dry run.
	Epochs []SupersededEpoch `json:"epochs"`
	// InUseEpochs are old enough, but they or earlier epochs have a recent acceptance.
	InUseEpochs []SupersededEpoch `json:"inUseEpochs"`
	// YoungerEpochCount counts the epochs that were superseded too recently.
	YoungerEpochCount int `json:"youngerEpochCount"`
	// Export is nil if no file was written.
	Export *Export `json:"export,omitempty"`
}

// PruneSupersededEpochs seals, exports and prunes the epochs that were superseded more
// than options.Age ago, in that order. After a failure or an interruption, it can run again.
func (a *Admin) PruneSupersededEpochs(ctx context.Context, options RetentionOptions) (result *RetentionResult, err error) {
	prune := func() (err error) {
		result, err = a.pruneSupersededEpochs(ctx, options)
		return err
	}
	if options.DryRun || options.ExportDirectory == "" {
		err = prune()
		return result, err
	}
	if err := atomicfile.MakeDirectory(options.ExportDirectory, 0o700); err != nil {
		return nil, err
	}
	// A run that overlaps the previous one waits, and then has nothing to export again.
	err = atomicfile.WithDirectoryLock(options.ExportDirectory, prune)
	return result, err
}

func (a *Admin) pruneSupersededEpochs(ctx context.Context, options RetentionOptions) (*RetentionResult, error) {
	state, err := a.fetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	result, err := a.selectExpiredEpochs(ctx, state, options.Age)
	if err != nil || options.DryRun || len(result.Epochs) == 0 {
		return result, err
	}
	ranges := make([]registry.Range, len(result.Epochs))
	for index, epoch := range result.Epochs {
		ranges[index] = registry.Range{Committee: epoch.Committee, Epoch: epoch.Epoch, ThroughRound: registry.AllRounds}
	}
	if options.ExportDirectory != "" {
		seal := func() error {
			if _, err := a.Apply(ctx, &registry.Update{Seals: ranges}); err != nil {
				return err
			}
			return a.syncRegistry(ctx, state)
		}
		result.Export, err = a.exportAcceptances(ctx, state, result.Epochs, options.ExportDirectory, seal)
		if err != nil {
			return nil, fmt.Errorf("export the acceptances (nothing was pruned; it is safe to run the command again): %w", err)
		}
	}
	_, err = a.Apply(ctx, &registry.Update{Seals: ranges, Prunes: ranges})
	return result, err
}

func (a *Admin) selectExpiredEpochs(ctx context.Context, state *registry.State, age time.Duration) (*RetentionResult, error) {
	journal, err := a.readJournalIndex()
	if err != nil {
		return nil, err
	}
	clock := registrationClock{state: state, journal: journal, now: time.Now().UTC(), timesByEntry: map[uint64]time.Time{}}
	cutoff, superseded := clock.now.Add(-age), listSupersededEpochs(state, clock.findTime)
	expired := slices.DeleteFunc(slices.Clone(superseded), func(epoch SupersededEpoch) bool { return epoch.SupersededAt.After(cutoff) })
	result := &RetentionResult{Epochs: []SupersededEpoch{}, InUseEpochs: []SupersededEpoch{}, YoungerEpochCount: len(superseded) - len(expired)}

	// The verifiers' own times protect a committee whose epochs were registered far ahead,
	// and every recent record from a journal with wrong times.
	request, groups := buildEpochScan(state, expired)
	request.MinUnixTimeMs = max(cutoff.UnixMilli(), 0)
	hasRecentMark := map[uint32]bool{}
	if err := a.scanCompletely(ctx, groups, request, func(mark *qcmeshv1.EpochMark) { hasRecentMark[mark.EpochId] = true }); err != nil {
		return nil, fmt.Errorf("look for recent acceptances: %w", err)
	}
	isInUse := map[string]bool{}
	for _, epoch := range expired {
		// The epochs after one that is in use may be still to come.
		if hasRecentMark[epoch.id] || isInUse[epoch.Committee] {
			isInUse[epoch.Committee], result.InUseEpochs = true, append(result.InUseEpochs, epoch)
		} else {
			result.Epochs = append(result.Epochs, epoch)
		}
	}
	return result, nil
}

// buildEpochScan returns a request for the marks of at least epochs, and their groups.
func buildEpochScan(state *registry.State, epochs []SupersededEpoch) (*qcmeshv1.ScanMarksRequest, []topology.GroupID) {
	isSelected := make(map[uint32]bool, len(epochs))
	for _, epoch := range epochs {
		isSelected[epoch.id] = true
	}
	return buildRangeScan(state, func(id uint32) bool { return isSelected[id] })
}

// buildRangeScan is buildEpochScan for the epochs whose IDs satisfy isSelected.
func buildRangeScan(state *registry.State, isSelected func(id uint32) bool) (*qcmeshv1.ScanMarksRequest, []topology.GroupID) {
	request, hasStripe := &qcmeshv1.ScanMarksRequest{MinLogSize: state.Size()}, make([]bool, state.GroupCount())
	for id, placement := range state.GetPlacements(0) {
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

// scanCompletely visits every mark that request selects at least once, or fails.
func (a *Admin) scanCompletely(ctx context.Context, groups []topology.GroupID, request *qcmeshv1.ScanMarksRequest, visit func(*qcmeshv1.EpochMark)) error {
	// A node of a group that is still catching up fails at first.
	for deadline := time.Now().Add(a.Timeout); ; time.Sleep(retryInterval) {
		groups = a.scanGroups(ctx, groups, request, func(page *qcmeshv1.ScanMarksResponse) {
			for _, mark := range page.EpochMarks {
				visit(mark)
			}
		})
		if len(groups) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("fewer than %d owners of groups %v returned all their marks; check `qcmesh status`", a.layout.Majority(), groups)
		}
	}
}
