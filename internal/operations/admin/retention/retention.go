// Package retention seals, exports and prunes superseded epochs.
package retention

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/logreader"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
	"github.com/wilhaven/qcmesh/internal/operations/admin/registryclient"
	"github.com/wilhaven/qcmesh/internal/operations/admin/report"
)

// Pruner applies the retention age.
type Pruner struct {
	connection *connection.Connection
	registry   *registryclient.Client
	log        *logreader.Reader
	scanner    *markscan.Scanner
	reporter   *report.Reporter
}

// New contacts no node.
func New(c *connection.Connection, client *registryclient.Client, log *logreader.Reader, scanner *markscan.Scanner, reporter *report.Reporter) *Pruner {
	return &Pruner{connection: c, registry: client, log: log, scanner: scanner, reporter: reporter}
}

// Options select what PruneSupersededEpochs does.
type Options struct {
	// Age is how long an epoch is kept after the first acceptance in a later epoch, and after its own last one.
	Age time.Duration
	// ExportDirectory, unless empty, gets new files with the acceptances of the pruned epochs.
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
	// Export is nil if no file was written.
	Export *report.Export `json:"export,omitempty"`
}

// PruneSupersededEpochs seals, exports and prunes the epochs that were superseded more
// than options.Age ago, in that order. After a failure or an interruption, it can run again.
func (p *Pruner) PruneSupersededEpochs(ctx context.Context, options Options) (result *Result, err error) {
	prune := func() (err error) {
		result, err = p.pruneSupersededEpochs(ctx, options)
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

func (p *Pruner) pruneSupersededEpochs(ctx context.Context, options Options) (*Result, error) {
	state, err := p.registry.FetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	result, err := p.selectExpiredEpochs(ctx, state, options.Age)
	if err != nil || options.DryRun || len(result.Epochs) == 0 {
		return result, err
	}
	if err := options.Review(result.Epochs); err != nil {
		return nil, err
	}
	seal := func() ([]uint32, error) {
		err := p.sealExpiredEpochs(ctx, state, options.Age, result)
		return listEpochIDs(result.Epochs), err
	}
	if options.ExportDirectory == "" {
		_, err = seal()
	} else {
		result.Export, err = p.reporter.ExportAcceptances(ctx, state, options.ExportDirectory, seal)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was pruned, and it is safe to run the command again: %w", err)
	}
	_, err = p.registry.Apply(ctx, &registry.Update{Seals: listWholeRanges(result.Epochs), Prunes: listWholeRanges(result.Epochs)})
	return result, err
}

// selectExpiredEpochs takes every age from the owners' records and clocks, and none from this machine.
func (p *Pruner) selectExpiredEpochs(ctx context.Context, state *registry.State, retentionAge time.Duration) (*Result, error) {
	sequences := listEpochSequences(state)
	ages, err := p.fetchEpochAges(ctx, state, slices.Concat(sequences...))
	if err != nil {
		return nil, err
	}
	result := &Result{Epochs: []SupersededEpoch{}, InUseEpochs: []SupersededEpoch{}}
	for _, sequence := range sequences {
		sequence.classifyEpochs(ages, retentionAge, result)
	}
	return result, nil
}

// sealExpiredEpochs seals result.Epochs and updates state. Only then are their marks final,
// so it moves each epoch with an acceptance since the selection to result.InUseEpochs.
func (p *Pruner) sealExpiredEpochs(ctx context.Context, state *registry.State, retentionAge time.Duration, result *Result) error {
	if _, err := p.registry.Apply(ctx, &registry.Update{Seals: listWholeRanges(result.Epochs)}); err != nil {
		return err
	}
	if err := p.log.SyncRegistry(ctx, state); err != nil {
		return err
	}
	ages, err := p.fetchEpochAges(ctx, state, result.Epochs)
	if err != nil {
		return err
	}
	expired := []SupersededEpoch{}
	for _, epoch := range result.Epochs {
		if ages.isUsedWithin(epoch.id, retentionAge) {
			p.connection.ReportProgress("warning: committee %q epoch %d had an acceptance during this run; it is sealed, and its records are kept", epoch.Committee, epoch.Epoch)
			result.InUseEpochs = append(result.InUseEpochs, epoch)
		} else {
			expired = append(expired, epoch)
		}
	}
	result.Epochs = expired
	return nil
}

func listWholeRanges(epochs []SupersededEpoch) []registry.Range {
	ranges := make([]registry.Range, len(epochs))
	for index, epoch := range epochs {
		ranges[index] = registry.Range{Committee: epoch.Committee, Epoch: epoch.Epoch, ThroughRound: registry.AllRounds}
	}
	return ranges
}
