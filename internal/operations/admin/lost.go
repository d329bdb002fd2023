package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
)

// ErrUpdateLost reports an update that a rollback erased, and that cannot be replayed.
var ErrUpdateLost = errors.New("the mesh lacks an update that may have been confirmed before a rollback")

// replayLostUpdates repeats the updates that a restore from another copy of the
// admin directory did not know. It returns those that conflict with the log.
func (a *Admin) replayLostUpdates(ctx context.Context, index *journal.Index, state *registry.State) ([]SkippedEntry, error) {
	markers := index.ListUnreplayed()
	if len(markers) == 0 {
		return nil, nil
	}
	replayer := a.NewMeshReplayer(ctx, state)
	replayer.omitsActivations = true
	skipped, err := replayer.ReplayLost(index, markers)
	for _, warning := range replayer.Warnings {
		a.ReportProgress("warning: %s", warning)
	}
	if err != nil {
		return nil, err
	}
	if replayer.ReplayedCount > 0 {
		a.ReportProgress("warning: replayed %d updates that the mesh lost in a rollback; their committee epochs are sealed", replayer.ReplayedCount)
	}
	// Only the replays' confirmations show a later loss of these facts, so they come first.
	if err := a.reconcileJournal(ctx, index, state); err != nil {
		return nil, err
	}
	skippedPaths := ListSkippedPaths(skipped)
	return skipped, index.AddMarkers(index.Replayed, journal.ReplayedSuffix, slices.DeleteFunc(markers, func(marker journal.Confirmation) bool {
		return slices.Contains(skippedPaths, filepath.Join(index.Directory, index.UpdateNames[marker.Hash]))
	}))
}

// logLostUpdates records in the log which updates block registrations, so that they do so in every copy of the admin directory.
func (a *Admin) logLostUpdates(ctx context.Context, index *journal.Index, state *registry.State, skipped []SkippedEntry) error {
	update := &registry.Update{Rollback: registry.RollbackFacts{LostUpdates: ListBlockingHashes(skipped)}}
	for _, hash := range state.LostUpdates.ListUnresolved() {
		isResolved, err := a.isUpdateResolved(index, state, journal.FormatUpdateHash(hash))
		if err != nil {
			return err
		}
		if isResolved {
			update.Rollback.ResolvedUpdates = append(update.Rollback.ResolvedUpdates, hash)
		}
	}
	if status, err := state.CheckUpdate(update); status != registry.UpdateNew {
		return err
	}
	return a.NewMeshReplayer(ctx, state).Apply(update)
}

// isUpdateResolved reports whether the operator has repeated a lost update's facts, or state has all of them.
func (a *Admin) isUpdateResolved(index *journal.Index, state *registry.State, hash journal.UpdateHash) (bool, error) {
	name := index.UpdateNames[hash]
	if index.Resolved[hash] || name == "" {
		return index.Resolved[hash], nil
	}
	entry, update, err := a.Journal.ReadEntry(filepath.Join(index.Directory, name))
	if err != nil {
		return false, err
	}
	replay, _ := buildEntryReplay(index, state, entry, update)
	status, _ := state.CheckUpdate(replay)
	return status == registry.UpdateStored, nil
}

func ListBlockingHashes(skipped []SkippedEntry) (hashes []registry.UpdateHash) {
	for _, entry := range skipped {
		if entry.IsBlocking() {
			hashes = append(hashes, entry.hash)
		}
	}
	return hashes
}

func (s SkippedEntry) getSiblingPath(suffix string) string {
	return strings.TrimSuffix(s.path, journal.UpdateSuffix) + suffix
}

// IsBlocking reports whether verdicts may lack a fact of the entry. A drain has an update of its own, and affects none.
func (s SkippedEntry) IsBlocking() bool {
	return len(s.update.Drains) == 0 && !s.isResolvedInLog && !atomicfile.IsPresent(s.getSiblingPath(journal.ResolvedSuffix))
}

// writeFacts saves the entry as a registry file, from which the operator can repeat its facts.
func (s SkippedEntry) writeFacts() error {
	var content bytes.Buffer
	if err := registryfile.Write(&content, &registry.Update{Lineage: s.update.Lineage, RevokedSigners: s.update.RevokedSigners, Seals: s.update.Seals, Prunes: s.update.Prunes}); err != nil {
		return err
	}
	if path := s.getSiblingPath(journal.FactsSuffix); !atomicfile.IsPresent(path) {
		return atomicfile.WriteDurably(path, content.Bytes())
	}
	return nil
}

// CheckSkippedResolved fails with ErrUpdateLost if one of skipped is blocking.
func CheckSkippedResolved(skipped []SkippedEntry) error {
	var failures []error
	for _, entry := range skipped {
		if entry.IsBlocking() {
			failures = append(failures, fmt.Errorf("%w: %s; correct and apply the parents, revocations and seals in %s, then create the empty file %s; "+
				"until then no epoch can be registered", ErrUpdateLost, entry.Describe(), entry.getSiblingPath(journal.FactsSuffix), entry.getSiblingPath(journal.ResolvedSuffix)),
				entry.writeFacts())
		}
	}
	return errors.Join(failures...)
}

// checkRegistrations fails if update registers an epoch that one of skipped had registered,
// or any epoch while one of skipped or of the log's lost updates is blocking: its members could be clones.
func (a *Admin) checkRegistrations(state *registry.State, update *registry.Update, skipped []SkippedEntry) error {
	usedBy := map[meshclient.EpochName]string{}
	for _, entry := range skipped {
		for _, committee := range entry.update.Committees {
			usedBy[meshclient.EpochName{Committee: committee.Name, Epoch: committee.Epoch}] = entry.path
		}
	}
	for index, committee := range update.Committees {
		if path, isUsed := usedBy[meshclient.EpochName{Committee: committee.Name, Epoch: committee.Epoch}]; isUsed {
			return &registry.ItemError{Kind: registry.KindCommittee, Index: index,
				Err: fmt.Errorf("epoch %d was in use before a rollback, according to %s; choose a new epoch", committee.Epoch, path)}
		}
	}
	if len(update.Committees) == 0 {
		return nil
	}
	unresolved := state.LostUpdates.ListUnresolved()
	if err := CheckSkippedResolved(skipped); err != nil || len(unresolved) == 0 {
		return err
	}
	hash := journal.FormatUpdateHash(unresolved[0])
	return fmt.Errorf("%w: another copy of the admin directory could not replay update %s; merge that copy's journal, or repeat the update's "+
		"parents, revocations and seals and create the empty file %s; until then no epoch can be registered",
		ErrUpdateLost, hash, filepath.Join(a.Journal.Directory, fmt.Sprintf("0-0-%s%s", hash, journal.ResolvedSuffix)))
}
