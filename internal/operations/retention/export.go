package retention

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	// maxExportingGroups bounds the open files of an export, and maxJoiningGroups its memory.
	maxExportingGroups, maxJoiningGroups = 16, 4
)

// exportFormat recognizes no file: once its epochs are pruned, an export cannot be written again.
var exportFormat = outputfile.Format{Name: "replaceable", Recognize: func(string) error { return fs.ErrExist }}

// Export describes a file with one Acceptance per line.
type Export struct {
	Path            string `json:"path"`
	AcceptanceCount int    `json:"acceptanceCount"`
	// IncompleteEpochs had lost records before the export, to a restore or an earlier prune.
	IncompleteEpochs []meshclient.EpochName `json:"incompleteEpochs,omitempty"`
}

// Acceptance is a digest that may have been accepted for a decision key. As with
// possiblyAcceptedDigests, no accepted digest is missing.
type Acceptance struct {
	meshclient.EpochName
	Round      uint64 `json:"round,string"`
	HeadDigest []byte `json:"headDigest"`
	// PublicKeys are those of the signers on which an owner relied.
	PublicKeys []string `json:"publicKeys"`
	// Signatures has all that the owners had for HeadDigest. They make the line a certificate.
	Signatures []ExportedSignature `json:"signatures"`
	// Time and Client come from the earliest mark.
	Time   time.Time `json:"time"`
	Client string    `json:"client"`
}

// ExportedSignature is a signature in the JSON form of a certificate.
type ExportedSignature struct {
	PublicKey []byte `json:"publicKey"`
	Signature []byte `json:"signature"`
}

// exporter writes the acceptances of sealed epochs.
type exporter struct {
	admin     *Pruner
	directory string
	request   *qcmeshv1.ScanMarksRequest
	epochs    map[uint32]*registry.Epoch

	mutex        sync.Mutex
	encoder      *json.Encoder
	result       Export
	lastProgress time.Time
}

// exportAcceptances returns once the file is complete and durable. The caller holds the
// lock of directory. It calls seal, which must update state and return a subset of selected, only if it can create the file.
func (a *Pruner) exportAcceptances(ctx context.Context, state *registry.State, directory string, selected []SupersededEpoch, seal func() ([]SupersededEpoch, error)) (*Export, error) {
	e := &exporter{admin: a, directory: directory, epochs: map[uint32]*registry.Epoch{}, lastProgress: time.Now()}
	e.result.Path = filepath.Join(directory, reports.ExportPrefix+time.Now().UTC().Format("20060102T150405.000Z")+".jsonl")
	if err := errors.Join(removeUnfinishedExports(directory), exportFormat.Check(e.result.Path)); err != nil {
		return nil, err
	}
	// A prune that is already in state was begun by an interrupted run, after its export.
	// One that seal finds is another command's, which may have exported nothing.
	isExported := make(map[uint32]bool, len(selected))
	for _, epoch := range selected {
		isExported[epoch.id] = state.FindEpochByID(epoch.id).IsPruned(registry.AllRounds)
	}
	epochs, err := seal()
	if err != nil {
		return nil, err
	}
	epochs = slices.DeleteFunc(slices.Clone(epochs), func(epoch SupersededEpoch) bool { return isExported[epoch.id] })
	if len(epochs) == 0 {
		return nil, nil
	}
	for _, superseded := range epochs {
		epoch := state.FindEpochByID(superseded.id)
		if !epoch.IsPruned(registry.AllRounds) {
			e.epochs[epoch.ID] = epoch
		}
		if epoch.IsRestored() || epoch.IsPruned(0) {
			e.result.IncompleteEpochs = append(e.result.IncompleteEpochs, superseded.EpochName)
		}
	}
	epochs = slices.DeleteFunc(epochs, func(epoch SupersededEpoch) bool { return e.epochs[epoch.id] == nil })
	var groups []topology.GroupID
	e.request, groups = buildEpochScan(state, epochs)
	before := e.listLosses(state)
	err = exportFormat.Write(e.result.Path, func(file io.Writer) error {
		if err := e.exportGroups(ctx, groups, file, a.ScanGroupWithRetries); err != nil {
			return err
		}
		// An owner drops marks as soon as it learns of a prune, so only a later read of the registry shows them all.
		if err := a.SyncRegistry(ctx, state); err != nil {
			return err
		}
		if !maps.Equal(before, e.listLosses(state)) {
			return errors.New("another command pruned epochs or restored a group during the export")
		}
		return nil
	})
	return &e.result, err
}

// removeUnfinishedExports deletes the temporary files of killed runs.
func removeUnfinishedExports(directory string) error {
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if name := file.Name(); strings.HasPrefix(name, "."+reports.ExportPrefix) && !strings.HasSuffix(name, ".jsonl") {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return err
}

// recordLoss is what a prune or a restore changes about an epoch.
type recordLoss struct {
	lastPrunedRound uint64
	isPruned        bool
	restoreID       uint64
}

func (e *exporter) listLosses(state *registry.State) map[uint32]recordLoss {
	losses := make(map[uint32]recordLoss, len(e.epochs))
	for id := range e.epochs {
		var loss recordLoss
		epoch := state.FindEpochByID(id)
		loss.lastPrunedRound, loss.isPruned = epoch.GetLastPrunedRound()
		for _, group := range epoch.RestoredGroups {
			loss.restoreID = max(loss.restoreID, state.Groups.GetRestoreID(group))
		}
		losses[id] = loss
	}
	return losses
}

func (e *exporter) exportGroups(ctx context.Context, groups []topology.GroupID, file io.Writer, scanGroup func(context.Context, reports.GroupScan) (quorum.Slots, error)) error {
	buffered := bufio.NewWriter(file)
	e.encoder = json.NewEncoder(buffered)
	e.request.IncludeSignatures, e.request.IncludeUnverified = true, true
	checker := e.admin.NewMarkChecker(func(id uint32) *registry.Epoch { return e.epochs[id] })
	exports, ctx := errgroup.WithContext(ctx)
	exports.SetLimit(maxExportingGroups)
	joinSlots := make(chan struct{}, maxJoiningGroups)
	for _, group := range groups {
		exports.Go(func() error {
			marks := reports.MarkSet{Directory: e.directory, Checker: checker}
			defer marks.Close()
			if _, err := scanGroup(ctx, reports.GroupScan{Group: group, Request: e.request, Visit: marks.AddPage}); err != nil {
				return err
			}
			joinSlots <- struct{}{}
			defer func() { <-joinSlots }()
			return marks.VisitJoined(e.writeAcceptance)
		})
	}
	if err := exports.Wait(); err != nil {
		return err
	}
	return buffered.Flush()
}

func (e *exporter) writeAcceptance(mark *qcmeshv1.EpochMark) error {
	epoch := e.epochs[mark.EpochId]
	if epoch == nil {
		return nil // The request's last range may cover other epochs.
	}
	acceptance := Acceptance{
		EpochName: meshclient.GetEpochName(epoch), Round: mark.Round, HeadDigest: mark.HeadDigest,
		Time: time.UnixMilli(mark.UnixTimeMs).UTC(), Client: mark.Client,
	}
	statements := reports.GetStatements(mark)
	for index, member := range epoch.Members {
		if statements.Members.Has(index) {
			acceptance.Signatures = append(acceptance.Signatures, ExportedSignature{member.PublicKey[:], statements.GetSignature(index)})
		}
		if bitset.Set(mark.MemberBits).Has(index) {
			acceptance.PublicKeys = append(acceptance.PublicKeys, member.PublicKey.String())
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.result.AcceptanceCount++
	if time.Since(e.lastProgress) >= meshclient.ProgressInterval {
		e.lastProgress = time.Now()
		e.admin.ReportProgress("Exported %d acceptances so far.", e.result.AcceptanceCount)
	}
	if err := e.encoder.Encode(&acceptance); err != nil {
		return fmt.Errorf("write %s: %w", e.result.Path, err)
	}
	return nil
}
