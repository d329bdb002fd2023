package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// maxSuspensionAttemptCount bounds the repetitions of a check whose suspension other commands end.
const maxSuspensionAttemptCount = 5

func buildSeals(ranges []registry.Range) *registry.Update { return &registry.Update{Seals: ranges} }

func buildSealsAndPrunes(ranges []registry.Range) *registry.Update {
	return &registry.Update{Seals: ranges, Prunes: ranges}
}

// closeUnusedEpochs applies the result of buildUpdate to those of result.Epochs that are still expired, and removes the others.
//
// The selection may be hours old, so it is checked again under a suspension. A majority of each group
// answers that check with the suspension on disk, so no later acceptance is possible. The update is
// valid only while the suspension lasts, so the registry has not changed for those committees either.
func (r *retentionRun) closeUnusedEpochs(ctx context.Context, result *Result, buildUpdate func([]registry.Range) *registry.Update) error {
	for batch := range slices.Chunk(slices.Clone(result.Epochs), registry.MaxSuspendedEpochCount) {
		if err := r.closeWithRetries(ctx, result, batch, buildUpdate); err != nil {
			return err
		}
	}
	return nil
}

// closeWithRetries is closeUnusedEpochs for batch. A change to one committee ends the suspension of all, so it then halves
// the batch, and finally skips a committee that changes during every check.
func (r *retentionRun) closeWithRetries(ctx context.Context, result *Result, batch []SupersededEpoch, buildUpdate func([]registry.Range) *registry.Update) error {
	batch = slices.DeleteFunc(slices.Clone(batch), func(epoch SupersededEpoch) bool { return slices.Contains(result.SkippedCommittees, epoch.Committee) })
	for attempt := 1; len(batch) > 0; attempt++ {
		// The random half tells concurrent commands apart.
		id := (r.state.GetSuspension().ID>>32+1)<<32 | uint64(rand.Uint32())
		err := r.closeBatch(ctx, result, batch, id, buildUpdate)
		if err == nil {
			break
		}
		cleanupContext := context.WithoutCancel(ctx)
		cleanupErr := r.admin.SyncRegistry(cleanupContext, r.state)
		if cleanupErr == nil {
			cleanupErr = r.endSuspension(cleanupContext, id)
		}
		if cleanupErr != nil {
			return fmt.Errorf("the selected epochs may hold all requests until the command runs again: %w", errors.Join(err, cleanupErr))
		}
		isReplaced, isLastAttempt := r.state.GetSuspension().ID != id, attempt == maxSuspensionAttemptCount
		if !errors.Is(err, registry.ErrSuspensionEnded) || isReplaced && isLastAttempt {
			return fmt.Errorf("it is safe to run the command again: %w", err)
		}
		if first, second := splitByCommittee(batch); !isReplaced && len(first) > 0 {
			if err := r.closeWithRetries(ctx, result, first, buildUpdate); err != nil {
				return err
			}
			return r.closeWithRetries(ctx, result, second, buildUpdate)
		}
		if isLastAttempt {
			r.skipCommittee(result, batch[0].Committee, fmt.Errorf("committee %q changed during its check; it is safe to run the command again: %w", batch[0].Committee, err))
			break
		}
	}
	return nil
}

// splitByCommittee returns the epochs of each half of the committees. first is empty if there is only one.
func splitByCommittee(epochs []SupersededEpoch) (first, second []SupersededEpoch) {
	names := map[string]bool{}
	for _, epoch := range epochs {
		names[epoch.Committee] = true
	}
	median := slices.Sorted(maps.Keys(names))[len(names)/2]
	for _, epoch := range epochs {
		if epoch.Committee < median {
			first = append(first, epoch)
		} else {
			second = append(second, epoch)
		}
	}
	return first, second
}

// skipCommittee removes from result.Epochs those of name that are not pruned.
func (r *retentionRun) skipCommittee(result *Result, name string, cause error) {
	result.SkippedCommittees, result.SkipCause = append(result.SkippedCommittees, name), cmp.Or(result.SkipCause, cause)
	result.Epochs = slices.DeleteFunc(slices.Clone(result.Epochs), func(epoch SupersededEpoch) bool {
		return epoch.Committee == name && !r.state.FindEpochByID(epoch.id).IsPruned(registry.AllRounds)
	})
}

// closeBatch is one attempt of closeUnusedEpochs for a part of result.Epochs.
func (r *retentionRun) closeBatch(ctx context.Context, result *Result, batch []SupersededEpoch, id uint64, buildUpdate func([]registry.Range) *registry.Update) error {
	if _, err := r.admin.Apply(ctx, &registry.Update{Suspension: registry.Suspension{ID: id, Epochs: listWholeRanges(batch)}}); err != nil {
		return err
	}
	if err := r.keepUsedEpochs(ctx, result); err != nil {
		return err
	}
	expired := indexEpochs(result.Epochs)
	update := buildUpdate(listWholeRanges(slices.DeleteFunc(slices.Clone(batch), func(epoch SupersededEpoch) bool {
		_, isExpired := expired[epoch.id]
		return !isExpired
	})))
	update.Suspension.ID = id
	_, applyErr := r.admin.Apply(ctx, update)
	if err := r.admin.SyncRegistry(ctx, r.state); err != nil {
		return errors.Join(applyErr, err)
	}
	if _, err := r.state.CheckUpdate(update); err != nil {
		return err
	}
	return applyErr
}

// endSuspension does nothing unless r.state has the suspension with id in force.
func (r *retentionRun) endSuspension(ctx context.Context, id uint64) error {
	if current := r.state.GetSuspension(); current.ID != id || len(current.Epochs) == 0 {
		return nil
	}
	_, err := r.admin.Apply(ctx, &registry.Update{Suspension: registry.Suspension{ID: id}})
	return err
}
