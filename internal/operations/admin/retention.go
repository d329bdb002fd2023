package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// A check for new acceptances that takes maxUseCheckDuration or longer runs up to maxUseCheckCount times.
const (
	maxUseCheckDuration = time.Second
	maxUseCheckCount    = 5
)

// RetentionOptions select what PruneSupersededEpochs does.
type RetentionOptions struct {
	// Age is how long an epoch is kept after the first acceptance in a later epoch, and after its own last one.
	Age time.Duration
	// ExportDirectory, unless empty, gets a new file with the acceptances of the pruned epochs.
	ExportDirectory string
	// DryRun selects the epochs and changes nothing.
	DryRun bool
	// Review gets the selected epochs before the first change. An error from it cancels the run.
	Review func([]SupersededEpoch) error
}

// RetentionResult describes one run of PruneSupersededEpochs.
type RetentionResult struct {
	// Epochs were sealed and pruned, or would be in a dry run.
	Epochs []SupersededEpoch `json:"epochs"`
	// InUseEpochs are old enough, but they or earlier epochs have a recent acceptance.
	InUseEpochs []SupersededEpoch `json:"inUseEpochs"`
	// YoungerEpochCount counts the epochs whose successors have no acceptance that is old enough.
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
	run := &retentionRun{ageReader: ageReader{admin: a}, state: state, age: options.Age}
	sequences := listEpochSequences(state)
	if err := run.readAges(ctx, state, slices.Concat(sequences...)); err != nil {
		return nil, err
	}
	result := classifyEpochs(sequences, run.ages, options.Age)
	if options.DryRun || len(result.Epochs) == 0 {
		return result, nil
	}
	if err := options.Review(result.Epochs); err != nil {
		return nil, err
	}
	seal := func() ([]SupersededEpoch, error) {
		err := run.sealUnusedEpochs(ctx, result)
		return result.Epochs, err
	}
	if options.ExportDirectory == "" {
		_, err = seal()
	} else {
		result.Export, err = a.exportAcceptances(ctx, state, options.ExportDirectory, seal)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was pruned, and it is safe to run the command again: %w", err)
	}
	ranges := listWholeRanges(result.Epochs)
	_, err = a.Apply(ctx, &registry.Update{Seals: ranges, Prunes: ranges})
	return result, err
}

// retentionRun is the state of one run of PruneSupersededEpochs.
type retentionRun struct {
	ageReader
	state *registry.State
	age   time.Duration
}

// sealUnusedEpochs seals result.Epochs, and leaves only those there that may be pruned. The selection may be hours old,
// so it checks for new acceptances before the seal. It checks again afterwards, because only then are the marks final.
func (r *retentionRun) sealUnusedEpochs(ctx context.Context, result *RetentionResult) error {
	if _, err := r.keepUsedEpochs(ctx, result); err != nil {
		return err
	}
	if _, err := r.admin.Apply(ctx, &registry.Update{Seals: listWholeRanges(result.Epochs)}); err != nil {
		return err
	}
	if err := r.admin.syncRegistry(ctx, r.state); err != nil {
		return err
	}
	kept, err := r.keepUsedEpochs(ctx, result)
	for _, epoch := range kept {
		r.admin.ReportProgress("warning: committee %q had an acceptance while its epoch %d was being sealed; that epoch is sealed, and its records are kept", epoch.Committee, epoch.Epoch)
	}
	return err
}

// keepUsedEpochs moves each epoch with a new acceptance, and its committee's later ones, to result.InUseEpochs, and returns them.
func (r *retentionRun) keepUsedEpochs(ctx context.Context, result *RetentionResult) (kept []SupersededEpoch, err error) {
	// One group's check ages while another group is slow to answer, so a slow read is repeated.
	for range maxUseCheckCount {
		start := time.Now()
		if err := r.readAges(ctx, r.state, result.Epochs); err != nil {
			return nil, err
		}
		if time.Since(start) < maxUseCheckDuration {
			break
		}
	}
	expired, isInUse := []SupersededEpoch{}, map[string]bool{}
	for _, epoch := range result.Epochs {
		if isInUse[epoch.Committee] || r.ages.isUsedWithin(epoch.id, r.age) {
			isInUse[epoch.Committee], kept = true, append(kept, epoch)
		} else {
			expired = append(expired, epoch)
		}
	}
	result.Epochs, result.InUseEpochs = expired, append(result.InUseEpochs, kept...)
	return kept, nil
}

func listWholeRanges(epochs []SupersededEpoch) []registry.Range {
	ranges := make([]registry.Range, len(epochs))
	for index, epoch := range epochs {
		ranges[index] = registry.Range{Committee: epoch.Committee, Epoch: epoch.Epoch, ThroughRound: registry.AllRounds}
	}
	return ranges
}
