// Package retention exports the acceptances of old epochs, and seals and prunes those epochs.
package retention

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/admin"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// Pruner exports and prunes records.
type Pruner struct{ *reports.Reporter }

// New returns a pruner that acts through session.
func New(session *admin.Admin) *Pruner { return &Pruner{reports.New(session)} }

// Options select what PruneSupersededEpochs does.
type Options struct {
	// Age is how long an epoch is kept after the first acceptance in a later epoch, and after its own last one.
	Age time.Duration
	// ExportDirectory, unless empty, gets a new file with the acceptances of the pruned epochs.
	ExportDirectory string
	// DryRun selects the epochs and changes nothing.
	DryRun bool
	// Review gets the selected epochs before the first change. An error from it cancels the run.
	Review func([]SupersededEpoch) error
}

// Result describes one run of PruneSupersededEpochs.
type Result struct {
	// Epochs were sealed and pruned, or would be in a dry run.
	Epochs []SupersededEpoch `json:"epochs"`
	// InUseEpochs are old enough, but they or earlier epochs have a recent acceptance.
	InUseEpochs []SupersededEpoch `json:"inUseEpochs"`
	// YoungerEpochCount counts the epochs whose successors have no acceptance that is old enough.
	YoungerEpochCount int `json:"youngerEpochCount"`
	// SkippedCommittees have an epoch on a group that did not answer, or changed during every check. SkipCause is the error of the first.
	SkippedCommittees []string `json:"skippedCommittees,omitempty"`
	SkipCause         error    `json:"-"`
	// Export is nil if no file was written.
	Export *Export `json:"export,omitempty"`
}

// PruneSupersededEpochs seals, exports and prunes the epochs that were superseded more
// than options.Age ago, in that order. After a failure or an interruption, it can run again.
func (a *Pruner) PruneSupersededEpochs(ctx context.Context, options Options) (result *Result, err error) {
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

func (a *Pruner) pruneSupersededEpochs(ctx context.Context, options Options) (*Result, error) {
	state, err := a.FetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	run := &retentionRun{ageReader: ageReader{admin: a}, state: state, age: options.Age, firstNewID: state.EpochCount()}
	if !options.DryRun {
		// An earlier run may have been killed during its check.
		if err := run.endSuspension(ctx, state.GetSuspension().ID); err != nil {
			return nil, err
		}
	}
	sequences := listEpochSequences(state)
	if err := run.readAges(ctx, state, slices.Concat(sequences...)); err != nil {
		return nil, err
	}
	result := run.selectEpochs(sequences)
	if options.DryRun || len(result.Epochs) == 0 {
		return result, nil
	}
	if err := options.Review(result.Epochs); err != nil {
		return nil, err
	}
	if options.ExportDirectory != "" {
		seal := func() ([]SupersededEpoch, error) {
			err := run.closeUnusedEpochs(ctx, result, buildSeals)
			return result.Epochs, err
		}
		if result.Export, err = a.exportAcceptances(ctx, state, options.ExportDirectory, result.Epochs, seal); err != nil {
			return nil, fmt.Errorf("nothing was pruned, and it is safe to run the command again: %w", err)
		}
	}
	return result, run.closeUnusedEpochs(ctx, result, buildSealsAndPrunes)
}

// retentionRun is the state of one run of PruneSupersededEpochs.
type retentionRun struct {
	ageReader
	state *registry.State
	age   time.Duration
	// firstNewID is the lowest ID of the epochs that are registered during the run.
	firstNewID uint32
}

// selectEpochs classifies those of sequences whose groups have all answered.
func (r *retentionRun) selectEpochs(sequences []epochSequence) *Result {
	var measured []epochSequence
	var skipped []string
	var cause error
	for _, sequence := range sequences {
		if err := r.findFailure(r.state, sequence); err != nil {
			skipped, cause = append(skipped, sequence[0].Committee), cmp.Or(cause, err)
		} else {
			measured = append(measured, sequence)
		}
	}
	result := classifyEpochs(measured, r.ages, r.age)
	result.SkippedCommittees, result.SkipCause = skipped, cause
	return result
}

// keepUsedEpochs removes from result.Epochs those that have not expired by the current marks and registry.
func (r *retentionRun) keepUsedEpochs(ctx context.Context, result *Result) error {
	if err := r.admin.SyncRegistry(ctx, r.state); err != nil {
		return err
	}
	if err := r.readAges(ctx, r.state, r.listEpochsUpTo(result.Epochs)); err != nil {
		return err
	}
	for _, epoch := range r.narrowSelection(result) {
		if !epoch.isSealed && r.state.FindEpochByID(epoch.id).IsSealed(registry.AllRounds) {
			r.admin.ReportProgress("warning: committee %q had an acceptance or a registry change after its epoch %d was sealed; that epoch's records are kept", epoch.Committee, epoch.Epoch)
		}
	}
	return nil
}

// listEpochsUpTo returns selected and their committees' earlier epochs, whose use would keep them too.
func (r *retentionRun) listEpochsUpTo(selected []SupersededEpoch) (epochs []SupersededEpoch) {
	highest := map[string]uint64{}
	for _, epoch := range selected {
		highest[epoch.Committee] = max(highest[epoch.Committee], epoch.Epoch)
	}
	for id, placement := range r.state.Epochs.GetPlacements(0) {
		if number, found := highest[placement.Committee]; found && placement.Epoch <= number && id < r.firstNewID {
			epochs = append(epochs, SupersededEpoch{id: id})
		}
	}
	return epochs
}

// narrowSelection is the part of keepUsedEpochs that follows its reads.
func (r *retentionRun) narrowSelection(result *Result) (kept []SupersededEpoch) {
	for id := range r.state.Epochs.GetPlacements(r.firstNewID) {
		r.ages[id] = epochAge{sinceLastMark: math.MaxInt64} // It was not scanned, so it counts as in use, and supersedes nothing.
	}
	selected := indexEpochs(result.Epochs)
	sequences := listEpochSequences(r.state)
	for _, sequence := range sequences {
		for index, epoch := range sequence {
			if before, found := selected[epoch.id]; found {
				sequence[index].isSealed = before.isSealed // This run's own seal must not make an epoch expire.
			}
		}
	}
	current := classifyEpochs(sequences, r.ages, r.age)
	expired, inUse := indexEpochs(current.Epochs), indexEpochs(current.InUseEpochs)
	remaining := []SupersededEpoch{}
	for _, epoch := range result.Epochs {
		_, isExpired := expired[epoch.id]
		_, isInUse := inUse[epoch.id]
		switch {
		case isExpired || r.state.FindEpochByID(epoch.id).IsPruned(registry.AllRounds):
			remaining = append(remaining, epoch)
			continue
		case isInUse:
			result.InUseEpochs = append(result.InUseEpochs, epoch)
		default:
			result.YoungerEpochCount++
		}
		kept = append(kept, epoch)
	}
	result.Epochs = remaining
	return kept
}

func indexEpochs(epochs []SupersededEpoch) map[uint32]SupersededEpoch {
	byID := make(map[uint32]SupersededEpoch, len(epochs))
	for _, epoch := range epochs {
		byID[epoch.id] = epoch
	}
	return byID
}

func listWholeRanges(epochs []SupersededEpoch) []registry.Range {
	ranges := make([]registry.Range, len(epochs))
	for index, epoch := range epochs {
		ranges[index] = registry.Range{Committee: epoch.Committee, Epoch: epoch.Epoch, ThroughRound: registry.AllRounds}
	}
	return ranges
}
