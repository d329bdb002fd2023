package registryclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
)

// ErrUpdateLost reports an update that a rollback erased, and that cannot be replayed.
var ErrUpdateLost = errors.New("the mesh lacks an update that may have been confirmed before a rollback")

// replayLostUpdates repeats the updates that a restore from another copy of the
// admin directory did not know. It returns those that conflict with the log.
func (c *Client) replayLostUpdates(ctx context.Context, index *journal.Index, state *registry.State) ([]SkippedEntry, error) {
	entries, err := index.ListLostEntries()
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	replayer := c.NewMeshReplayer(ctx, state, func(*registry.Update) error { return nil })
	warnings, err := replayer.SealReusedEpochs(entries)
	for _, warning := range warnings {
		c.connection.ReportProgress("warning: %s", warning)
	}
	if err != nil {
		return nil, err
	}
	skipped, err := replayer.ReplayEntries(entries)
	if err != nil {
		return nil, err
	}
	if len(replayer.replayed) > 0 {
		c.connection.ReportProgress("warning: replayed %d updates that the mesh lost in a rollback; their committee epochs are sealed", len(replayer.replayed))
	}
	// The replays get their confirmations before the originals lose theirs.
	if err := c.reconcileJournal(ctx, index, state); err != nil {
		return nil, err
	}
	if err := index.RemoveLostMarkers(listJournalEntries(skipped)); err != nil {
		return nil, err
	}
	return skipped, nil
}

// IsBlocking reports whether commands must fail because of the entry.
func (s SkippedEntry) IsBlocking() bool { return s.affectsVerdicts && !s.IsResolved() }

// checkSkippedResolved fails with ErrUpdateLost if one of skipped is blocking. It saves
// the facts of each such entry as a registry file, from which the operator can repeat them.
func (c *Client) checkSkippedResolved(skipped []SkippedEntry) error {
	var failures []error
	for _, entry := range skipped {
		if entry.IsBlocking() {
			failures = append(failures, fmt.Errorf("%w: %s; correct and apply the parents, seals and revocations in %s, then create the empty file %s; "+
				"until then no epoch can be registered", ErrUpdateLost, entry.Describe(), entry.GetFactsPath(), entry.GetResolvedPath()),
				c.journal.WriteFacts(entry.Entry))
		}
	}
	return errors.Join(failures...)
}

// checkRegistrations fails if update registers an epoch that one of skipped had registered,
// or any epoch while one of skipped is blocking: its members could be clones or revoked.
func (c *Client) checkRegistrations(update *registry.Update, skipped []SkippedEntry) error {
	usedBy := map[registry.EpochName]string{}
	for _, entry := range skipped {
		for _, committee := range entry.committees {
			usedBy[registry.EpochName{Committee: committee.Name, Epoch: committee.Epoch}] = entry.Path
		}
	}
	for index, committee := range update.Committees {
		if path, isUsed := usedBy[registry.EpochName{Committee: committee.Name, Epoch: committee.Epoch}]; isUsed {
			return &registry.ItemError{Kind: registry.KindCommittee, Index: index,
				Err: fmt.Errorf("epoch %d was in use before a rollback, according to %s; choose a new epoch", committee.Epoch, path)}
		}
	}
	if len(update.Committees) == 0 {
		return nil
	}
	return c.checkSkippedResolved(skipped)
}
