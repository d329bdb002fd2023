package registryclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
)

// SkippedEntry is a journal entry that is invalid after the log.
type SkippedEntry struct {
	journal.Entry
	committees []registry.Committee
	// affectsVerdicts is false for a drain, which has an update of its own.
	affectsVerdicts bool
	err             error
}

// Describe names the entry and why it is invalid.
func (s SkippedEntry) Describe() string { return fmt.Sprintf("skipped %s: %v", s.Path, s.err) }

// Replayer adds journal entries to a registry log: that of the mesh, or a local copy.
type Replayer struct {
	client *Client
	state  *registry.State
	// apply returns once state has the update.
	apply func(*registry.Update) error
	// replayed lists the entries that had a new fact, in the order of their replay.
	replayed []journal.Entry
}

// NewMeshReplayer returns a replayer that sends each update to the mesh, unless check fails for it.
func (c *Client) NewMeshReplayer(ctx context.Context, state *registry.State, check func(*registry.Update) error) *Replayer {
	return &Replayer{client: c, state: state, apply: func(update *registry.Update) error {
		if err := check(update); err != nil {
			return err
		}
		if err := c.SendUpdate(ctx, c.mesh.Authority.Sign(update)); err != nil {
			return err
		}
		return c.log.SyncRegistry(ctx, state)
	}}
}

// NewLocalReplayer changes only state. It calls observe before it applies an update.
func (c *Client) NewLocalReplayer(state *registry.State, observe func(*registry.Update)) *Replayer {
	return &Replayer{client: c, state: state, apply: func(update *registry.Update) error {
		if _, err := state.CheckUpdate(update); err != nil {
			return err
		}
		observe(update)
		return state.Append(codec.Append(nil, &registry.Entry{Updates: []authority.Signed{c.mesh.Authority.Sign(update)}}))
	}}
}

// DrainRetiredGroups precedes the replay in a restore. A replayed epoch is placed anew,
// and could otherwise get a stripe on a retired group that the restored log has not drained.
func (r *Replayer) DrainRetiredGroups() error {
	update, hasUndrained := new(registry.Update), false
	for group := range topology.GroupID(r.client.connection.GetGroupCount()) {
		switch {
		case r.state.IsDrained(group):
		case r.client.connection.IsRetired(group):
			update.Drains, update.GroupCount = append(update.Drains, group), int(group)+1
		case !hasUndrained: // One group must remain, and it may be newer than the backup.
			hasUndrained, update.GroupCount = true, int(group)+1
		}
	}
	if len(update.Drains) == 0 {
		return nil
	}
	if err := r.apply(update); err != nil {
		return fmt.Errorf("drain the retired groups: %w", err)
	}
	return nil
}

// ReplayEntries applies the facts of entries that the log lacks, and returns the invalid entries.
func (r *Replayer) ReplayEntries(entries []journal.Entry) ([]SkippedEntry, error) {
	// An earlier restore may have shortened the log and so disordered the names.
	// An invalid entry is therefore tried again for as long as others succeed.
	for {
		var skipped []SkippedEntry
		for _, entry := range entries {
			_, update, err := r.client.journal.ReadEntry(entry.Path)
			if err != nil {
				return nil, err
			}
			update = buildReplay(r.state, *update)
			status, err := r.state.CheckUpdate(update)
			if err != nil {
				skipped = append(skipped, SkippedEntry{Entry: entry, committees: update.Committees, affectsVerdicts: len(update.Drains) == 0, err: err})
			} else if status == registry.UpdateNew {
				if err := r.apply(update); err != nil {
					return nil, fmt.Errorf("replay %s: %w", entry.Path, err)
				}
				r.replayed = append(r.replayed, entry)
			}
		}
		if len(skipped) == len(entries) {
			return skipped, nil
		}
		entries = listJournalEntries(skipped)
	}
}

func listJournalEntries(skipped []SkippedEntry) []journal.Entry {
	entries := make([]journal.Entry, len(skipped))
	for index, entry := range skipped {
		entries[index] = entry.Entry
	}
	return entries
}

// ReplayByPrecedence replays confirmed before unconfirmed, because the journal also has updates
// that the mesh rejected or never received. It returns the invalid entries: as rejected if they
// are unconfirmed and contradict the log or confirmed, and otherwise as possiblyStored.
func (r *Replayer) ReplayByPrecedence(confirmed, unconfirmed []journal.Entry) (rejected, possiblyStored []SkippedEntry, err error) {
	skipped, err := r.ReplayEntries(confirmed)
	if err != nil {
		return nil, nil, err
	}
	isRejected, err := r.client.journal.ReadRejections()
	if err != nil {
		return nil, nil, err
	}
	remaining := listJournalEntries(skipped) // They may depend on an unconfirmed entry.
	for _, entry := range unconfirmed {
		_, update, err := r.client.journal.ReadEntry(entry.Path)
		if err != nil {
			return nil, nil, err
		}
		err = checkConsistent(r.state, update)
		if err == nil && isRejected(entry) {
			err = errors.New("the mesh rejected it")
		}
		if err != nil {
			rejected = append(rejected, SkippedEntry{Entry: entry, err: err})
		} else {
			remaining = append(remaining, entry)
		}
	}
	possiblyStored, err = r.ReplayEntries(remaining)
	return rejected, possiblyStored, err
}

// checkConsistent fails if update pairs lineage IDs and keys differently from state. No log can hold both.
func checkConsistent(state *registry.State, update *registry.Update) error {
	keys := slices.Clone(update.Lineage)
	for index := range keys {
		keys[index].Parents = nil
	}
	_, err := state.CheckUpdate(&registry.Update{Lineage: keys})
	return err
}

// buildReplay marks the epochs that state lacks as restored, which seals them: registered again
// without its records, an epoch could accept a second digest for a key. It omits the epochs
// that state has, because one with another definition would make the whole update invalid.
// It omits a prune horizon, which is about the log from before the rollback.
func buildReplay(state *registry.State, update registry.Update) *registry.Update {
	committees := update.Committees
	update.Committees, update.PruneHorizon = nil, registry.PruneHorizon{}
	for _, committee := range committees {
		if state.FindEpoch(committee.Name, committee.Epoch) == nil {
			committee.Restored = true
			update.Committees = append(update.Committees, committee)
		}
	}
	return &update
}

// SealReusedEpochs seals the epochs of lost that have been registered a second time, with a warning for each.
func (r *Replayer) SealReusedEpochs(lost []journal.Entry) (warnings []string, err error) {
	for _, entry := range lost {
		_, update, err := r.client.journal.ReadEntry(entry.Path)
		if err != nil {
			return nil, err
		}
		var seals []registry.Range
		for _, committee := range update.Committees {
			if epoch := r.state.FindEpoch(committee.Name, committee.Epoch); epoch != nil && !epoch.IsSealed(registry.AllRounds) {
				seals = append(seals, registry.Range{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: registry.AllRounds})
				warnings = append(warnings, fmt.Sprintf("sealing committee %q epoch %d, which was registered both before and after a rollback; "+
					"reconcile its releases, and register a new epoch", committee.Name, committee.Epoch))
			}
		}
		if len(seals) > 0 {
			if err := r.apply(&registry.Update{Seals: seals}); err != nil {
				return warnings, err
			}
		}
	}
	return warnings, nil
}

// ApplyUpdate returns once the replayer's state has update.
func (r *Replayer) ApplyUpdate(update *registry.Update) error { return r.apply(update) }

// ListReplayed returns the entries that had a new fact, in the order of their replay.
func (r *Replayer) ListReplayed() []journal.Entry { return r.replayed }
