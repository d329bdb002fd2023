package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

const (
	successorFileName   = "successor-epochs.jsonl"
	restoreResultFormat = "restore-%d.json"
)

// OmittedCommittees names the committees that get no successor epoch, by the state of their highest one.
type OmittedCommittees struct {
	// Ended committees have an epoch that the authority has sealed entirely, or no higher number.
	Ended []string `json:"endedCommittees,omitempty"`
	// Disabled committees cannot reach their threshold, and so need other members.
	Disabled []string `json:"disabledCommittees,omitempty"`
}

// Successors has, for each committee, the definition of its highest epoch under the next number that is certainly unused.
type Successors struct {
	Update registry.Update
	OmittedCommittees
}

// FetchSuccessors returns the successors of all committees. It changes nothing in the mesh.
func (a *Restorer) FetchSuccessors(ctx context.Context) (*Successors, error) {
	view, err := a.FetchRegistryView(ctx)
	if err != nil {
		return nil, err
	}
	return a.planSuccessors(view, listHighestEpochs(view.State))
}

func listHighestEpochs(state *registry.State) (epochs []*registry.Epoch) {
	for _, name := range state.Epochs.ListCommittees() {
		epochs = append(epochs, state.FindEpoch(name, slices.Max(state.Epochs.ListEpochNumbers(name))))
	}
	return epochs
}

func (a *Restorer) planSuccessors(view *admin.RegistryView, epochs []*registry.Epoch) (*Successors, error) {
	isEnded, err := a.findEndedEpochs(view.State, epochs, func(journal.UpdateHash) bool { return true })
	if err != nil {
		return nil, err
	}
	successors := new(Successors)
	for _, epoch := range epochs {
		number, hasNumber := view.FindUnusedEpoch(epoch.Name)
		switch {
		case !hasNumber || isEnded[meshclient.GetEpochName(epoch)] || epoch.IsSealed(registry.AllRounds) && !epoch.IsRestored():
			successors.Ended = append(successors.Ended, epoch.Name)
		case reports.DescribeCommittee(view, epoch).AttainableWeight < epoch.Threshold:
			successors.Disabled = append(successors.Disabled, epoch.Name)
		default:
			committee := view.FindDefinition(epoch.Name, epoch.Number)
			committee.Epoch = number
			successors.Update.Committees = append(successors.Update.Committees, *committee)
		}
	}
	return successors, nil
}

// findEndedEpochs returns those of the restored epochs among epochs that the authority has ended.
// A restore seals every epoch, so only an end record, or a counted update of the journal, shows that.
func (a *Restorer) findEndedEpochs(state *registry.State, epochs []*registry.Epoch, isCounted func(journal.UpdateHash) bool) (map[meshclient.EpochName]bool, error) {
	if !slices.ContainsFunc(epochs, (*registry.Epoch).IsRestored) {
		return nil, nil
	}
	isJournaled, err := a.readEndedEpochs(isCounted)
	isEnded := map[meshclient.EpochName]bool{}
	for _, epoch := range epochs {
		name := meshclient.GetEpochName(epoch)
		isEnded[name] = epoch.IsRestored() && (isJournaled[name] || state.HasEndRecord(epoch))
	}
	return isEnded, err
}

// recordEnds logs the ends that only the journal may have. The replay of a lost epoch seals it, so the authority's own seal is not replayed.
func (a *Restorer) recordEnds(ctx context.Context, state *registry.State) error {
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return err
	}
	epochs := listHighestEpochs(state)
	isEnded, err := a.findEndedEpochs(state, epochs, index.WasApplied) // The journal also has seals that the mesh never stored.
	if err != nil {
		return err
	}
	var ends registry.Update
	for _, epoch := range epochs {
		if isEnded[meshclient.GetEpochName(epoch)] {
			ends.Seals = append(ends.Seals, registry.Range{Committee: epoch.Name, Epoch: epoch.Number, ThroughRound: registry.AllRounds})
		}
	}
	for _, update := range registry.BuildEndRecords(state.ListUnrecordedEnds(&ends)) {
		if err := a.NewMeshReplayer(ctx, state).Apply(update); err != nil {
			return fmt.Errorf("record the ended committees: %w", err)
		}
	}
	return nil
}

// readEndedEpochs returns the epochs that a counted update of the journal seals or prunes entirely for the authority.
func (a *Restorer) readEndedEpochs(isCounted func(journal.UpdateHash) bool) (map[meshclient.EpochName]bool, error) {
	paths, err := a.Journal.ListPaths(journal.UpdateSuffix)
	if err != nil {
		return nil, err
	}
	isEnded := map[meshclient.EpochName]bool{}
	for _, path := range paths {
		entry, update, err := a.Journal.ReadEntry(path)
		if err != nil {
			return nil, err
		}
		// A restore seals a reused epoch by registering it again. See registry.State.BuildReuseSeal.
		isReused := map[meshclient.EpochName]bool{}
		for _, committee := range update.Committees {
			isReused[meshclient.EpochName{Committee: committee.Name, Epoch: committee.Epoch}] = committee.Restored
		}
		seals := slices.DeleteFunc(update.Seals, func(seal registry.Range) bool {
			return isReused[meshclient.EpochName{Committee: seal.Committee, Epoch: seal.Epoch}]
		})
		if len(seals)+len(update.Prunes) == 0 || !isCounted(journal.FormatUpdateHash(entry.Hash)) {
			continue
		}
		for _, rounds := range slices.Concat(seals, update.Prunes) {
			if rounds.ThroughRound == registry.AllRounds {
				isEnded[meshclient.EpochName{Committee: rounds.Committee, Epoch: rounds.Epoch}] = true
			}
		}
	}
	return isEnded, nil
}

// saveRestoreFiles writes the successors of the committees whose highest epoch a restore has sealed, and then result, which it completes.
func (a *Restorer) saveRestoreFiles(state *registry.State, result *Result) error {
	view, err := admin.NewRegistryView(state, nil)
	if err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, name := range result.SealedEpochs {
		isListed[name.Committee] = true
	}
	successors, err := a.planSuccessors(view, slices.DeleteFunc(listHighestEpochs(state), func(epoch *registry.Epoch) bool {
		return !isListed[epoch.Name] || !epoch.IsSealed(registry.AllRounds)
	}))
	if err != nil {
		return err
	}
	directory := meshdirectory.GetAdminDirectory(a.Mesh.Directory)
	result.SuccessorCount, result.OmittedCommittees = len(successors.Update.Committees), successors.OmittedCommittees
	if result.SuccessorFile, err = a.saveSuccessors(successors); err != nil {
		return err
	}
	result.ResultFile = filepath.Join(directory, fmt.Sprintf(restoreResultFormat, state.Groups.GetHighestRestoreID()))
	content, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteDurably(result.ResultFile, append(content, '\n'))
}

func (a *Restorer) getSuccessorPath() string {
	return filepath.Join(meshdirectory.GetAdminDirectory(a.Mesh.Directory), successorFileName)
}

// saveSuccessors returns the path of the file. Without a successor it returns "", and removes an earlier file, which is out of date.
func (a *Restorer) saveSuccessors(successors *Successors) (path string, err error) {
	if path = a.getSuccessorPath(); len(successors.Update.Committees) == 0 {
		if err = os.Remove(path); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return "", err
	}
	var content bytes.Buffer
	if err := registryfile.Write(&content, &successors.Update); err != nil {
		return "", err
	}
	return path, atomicfile.WriteDurably(path, content.Bytes())
}

// RefreshSuccessors follows a late import, before which the log had earlierSize entries. If that has added facts, it replaces
// the last restore's successor file, which may have a removed member or an ended committee. It returns the new file's path, or "".
func (a *Restorer) RefreshSuccessors(ctx context.Context, state *registry.State, earlierSize uint64) (path string, err error) {
	if err := a.recordEnds(ctx, state); err != nil || state.Size() == earlierSize || !atomicfile.IsPresent(a.getSuccessorPath()) {
		return "", err
	}
	view, err := admin.NewRegistryView(state, nil)
	if err != nil {
		return "", err
	}
	successors, err := a.planSuccessors(view, slices.DeleteFunc(listHighestEpochs(state), func(epoch *registry.Epoch) bool { return !epoch.IsRestored() }))
	if err != nil {
		return "", err
	}
	if err := os.Rename(a.getSuccessorPath(), a.getSuccessorPath()+".outdated"); err != nil { // The operator may have edited it.
		return "", err
	}
	return a.saveSuccessors(successors)
}
