package report

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
)

const (
	// maxExportingGroups bounds the memory and the temporary space of an export.
	maxExportingGroups = 16
	// exportBatchBytes of lines are written at once.
	exportBatchBytes = 1 << 20
)

// Export describes files with one Acceptance per line.
type Export struct {
	// Path is the first of Paths.
	Path            string   `json:"path"`
	Paths           []string `json:"paths"`
	AcceptanceCount int      `json:"acceptanceCount"`
	// IncompleteEpochs had lost records before the export, to a restore or an earlier prune.
	IncompleteEpochs []registry.EpochName `json:"incompleteEpochs,omitempty"`
}

// exporter writes acceptances as JSON Lines. It calls its functions concurrently.
type exporter struct {
	reportProgress func(format string, arguments ...any)
	// directory is for temporary files.
	directory  string
	writeLines func(lines []byte) error
	// findEpoch returns nil for an epoch that is not selected.
	findEpoch func(id uint32) *registry.Epoch
	// until omits the acceptances from that time on, unless it is zero.
	until time.Time

	mutex        sync.Mutex
	lineCount    int
	lastProgress time.Time
}

// ExportAcceptances returns once the files are complete and durable. The caller holds the
// lock of directory. Only if it can create a file, it calls seal, which updates state and
// returns the IDs of the epochs to export.
func (r *Reporter) ExportAcceptances(ctx context.Context, state *registry.State, directory string, seal func() ([]uint32, error)) (*Export, error) {
	files, err := createExportFiles(directory, maxExportFileBytes)
	if err != nil {
		return nil, err
	}
	defer files.discardFiles()
	ids, err := seal()
	if err != nil {
		return nil, err
	}
	// A prune that is in the log was begun by an interrupted run, after its export.
	ids = slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return state.FindEpochByID(id).IsPruned(registry.AllRounds) })
	if len(ids) == 0 {
		return nil, nil
	}
	byID, result := map[uint32]*registry.Epoch{}, new(Export)
	e := &exporter{reportProgress: r.connection.ReportProgress, directory: directory, writeLines: files.writeLines, findEpoch: func(id uint32) *registry.Epoch { return byID[id] }}
	for _, id := range ids {
		epoch := state.FindEpochByID(id)
		byID[epoch.ID] = epoch
		if epoch.IsRestored() || epoch.IsPruned(0) {
			result.IncompleteEpochs = append(result.IncompleteEpochs, epoch.GetName())
		}
	}
	request, groups := markscan.BuildEpochScan(state, ids)
	before := listLosses(state, ids)
	err = e.exportGroups(ctx, groups, func(ctx context.Context, group topology.GroupID, marks *markSet) error {
		return r.scanner.RetryScan(ctx, group, func() (bool, error) { return r.scanner.ScanMajority(ctx, group, request, marks.addPage) })
	})
	if err != nil {
		return nil, err
	}
	// An owner drops marks as soon as it learns of a prune, so only a later read of the registry shows them all.
	if err := r.log.SyncRegistry(ctx, state); err != nil {
		return nil, err
	}
	if !maps.Equal(before, listLosses(state, ids)) {
		return nil, errors.New("another command pruned epochs or restored a group during the export")
	}
	if result.Paths, err = files.publishFiles(); err != nil {
		return nil, err
	}
	result.Path, result.AcceptanceCount = result.Paths[0], e.lineCount
	return result, nil
}

// recordLoss is what a prune or a restore changes about an epoch.
type recordLoss struct {
	lastPrunedRound uint64
	isPruned        bool
	restoreID       uint64
}

func listLosses(state *registry.State, ids []uint32) map[uint32]recordLoss {
	losses := make(map[uint32]recordLoss, len(ids))
	for _, id := range ids {
		var loss recordLoss
		epoch := state.FindEpochByID(id)
		loss.lastPrunedRound, loss.isPruned = epoch.GetLastPrunedRound()
		for _, group := range epoch.RestoredGroups {
			loss.restoreID = max(loss.restoreID, state.GetRestoreID(group))
		}
		losses[id] = loss
	}
	return losses
}

func (e *exporter) exportGroups(ctx context.Context, groups []topology.GroupID, scan func(context.Context, topology.GroupID, *markSet) error) error {
	e.lastProgress = time.Now()
	exports, ctx := errgroup.WithContext(ctx)
	exports.SetLimit(maxExportingGroups)
	for _, group := range groups {
		exports.Go(func() error {
			marks := newMarkSet(e.directory, markRunLength)
			defer marks.close()
			if err := scan(ctx, group, marks); err != nil {
				return err
			}
			return e.writeAcceptances(ctx, marks)
		})
	}
	return exports.Wait()
}

func (e *exporter) writeAcceptances(ctx context.Context, marks *markSet) error {
	encoder := acceptanceEncoder{quotedClients: map[string][]byte{}}
	var lines []byte
	lineCount := 0
	writeBatch := func() error {
		err := errors.Join(e.writeLines(lines), ctx.Err())
		e.countLines(lineCount)
		lines, lineCount = lines[:0], 0
		return err
	}
	var epoch *registry.Epoch
	err := marks.visitJoined(func(mark *joinedMark, client string) error {
		if !e.until.IsZero() && mark.unixMilli >= e.until.UnixMilli() {
			return nil
		}
		if epoch == nil || epoch.ID != mark.epochID {
			epoch = e.findEpoch(mark.epochID)
		}
		if epoch == nil {
			return fmt.Errorf("an owner sent a mark of epoch ID %d, which the export did not request", mark.epochID)
		}
		lines = encoder.appendLine(lines, epoch, mark, client)
		if lineCount++; len(lines) >= exportBatchBytes {
			return writeBatch()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return writeBatch()
}

func (e *exporter) countLines(count int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lineCount += count
	if time.Since(e.lastProgress) >= connection.ProgressInterval {
		e.lastProgress = time.Now()
		e.reportProgress("Exported %d acceptances so far.", e.lineCount)
	}
}
