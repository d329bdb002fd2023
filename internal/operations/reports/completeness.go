package reports

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// Completeness says whether a list of releases may lack one.
type Completeness struct {
	// Incomplete reports that the list may lack a release, for one of the reasons below.
	Incomplete bool `json:"incomplete"`
	// RolledBack reports that the journal or a reader's last run shows a rollback, and that no restore has followed it or brought back what the journal has.
	RolledBack bool `json:"rolledBack,omitempty"`
	// JournalError says why the journal could not be checked for a rollback.
	JournalError string `json:"journalError,omitempty"`
	// MayLackEpochs reports a restore of the registry group. Its rollback may have erased epochs of any signer.
	MayLackEpochs bool `json:"mayLackEpochs,omitempty"`
	// IncompleteGroups serve a selected epoch, but no majority of their owners answered.
	IncompleteGroups []topology.GroupID `json:"incompleteGroups,omitempty"`
	// UnansweredOwners are the other owners without an answer. Only a list of a period needs them, because a release
	// has the time of its earliest endorsement, which may be that of a held request at a minority.
	UnansweredOwners []topology.NodeID `json:"unansweredOwners,omitempty"`
	// IncompleteEpochs are selected, and were pruned or restored.
	IncompleteEpochs []meshclient.EpochName `json:"incompleteEpochs,omitempty"`
	// PrunedEpochCount is the number of IncompleteEpochs that are entirely pruned, as by retention, and had lost no release to a restore.
	PrunedEpochCount int `json:"prunedEpochCount,omitempty"`
	// PrunedThrough, unless it is zero, is a time that no pruned release follows.
	PrunedThrough time.Time `json:"prunedThrough,omitzero"`
}

// IsCompleteForRetainedEpochs reports whether the list lacks at most those of entirely pruned epochs.
func (c *Completeness) IsCompleteForRetainedEpochs() bool {
	return !c.RolledBack && c.JournalError == "" && !c.MayLackEpochs && len(c.IncompleteGroups)+len(c.UnansweredOwners) == 0 && len(c.IncompleteEpochs) == c.PrunedEpochCount
}

// ListScope is what a list of releases selects.
type ListScope struct {
	// Names has the IDs of the selected epochs.
	Names map[meshclient.EpochName]uint32
	// CouldSelectLostEpochs means that an epoch which a rollback has erased might have been selected.
	CouldSelectLostEpochs bool
	// Since, unless it is zero, is the time of the earliest selected release.
	Since time.Time
}

// followsRestores reports whether all selected releases are later than those that a restore may have lost.
// orderTime is the journal's time of the last restore by the nodes' clocks, or zero.
func (s *ListScope) followsRestores(state *registry.State, orderTime time.Time) bool {
	return s.Since.After(orderTime.Add(meshdirectory.ClockTolerance)) &&
		s.Since.After(time.Unix(0, int64(min(findLatestRestoreID(state), math.MaxInt64))).Add(meshdirectory.ClockTolerance))
}

// findLatestRestoreID returns 0 if no group was ever restored.
func findLatestRestoreID(state *registry.State) (latestID uint64) {
	for group := range topology.GroupID(state.GroupCount()) {
		latestID = max(latestID, state.Groups.GetRestoreID(group))
	}
	return latestID
}

// AssessCompleteness updates state, and completes result, which has the IncompleteGroups, UnansweredOwners and PrunedThrough of a finished scan.
func (a *Reporter) AssessCompleteness(ctx context.Context, state *registry.State, scope ListScope, result *Completeness) error {
	// The journal is read before the log, or else a concurrent update would look like a rollback.
	index, journalErr := a.Journal.ReadIndex()
	seen, err := a.readSeenLog()
	if err != nil {
		return err
	}
	// An owner drops marks as soon as it learns of a prune, so only a later read of the registry shows them all.
	if err := a.SyncRegistry(ctx, state); err != nil {
		return err
	}
	var orderTime time.Time
	if a.IsReader {
		result.RolledBack = !a.advanceSeenLog(seen, state)
	} else {
		if journalErr == nil {
			journalErr = cmp.Or(a.CheckRollbackRestored(index, state), index.CheckReplayed(state))
		}
		if journalErr == nil {
			orderTime, journalErr = a.Journal.ReadLatestOrderTime()
		}
		if result.RolledBack = errors.Is(journalErr, journal.ErrRolledBack); journalErr != nil && !result.RolledBack {
			result.JournalError = journalErr.Error()
		}
	}
	countsRestores := !scope.followsRestores(state, orderTime)
	countsPrunes := result.PrunedThrough.IsZero() || scope.Since.UnixMilli() <= result.PrunedThrough.UnixMilli()
	result.MayLackEpochs = countsRestores && state.Epochs.MayLackEpochs() && scope.CouldSelectLostEpochs
	restored := restoredPrunes{}
	isPruned := func(id uint32) bool { return state.FindEpochByID(id).IsPruned(registry.AllRounds) }
	if countsRestores && findLatestRestoreID(state) != 0 && slices.ContainsFunc(slices.Collect(maps.Values(scope.Names)), isPruned) {
		if err := a.replayLog(ctx, state.Checkpoint(), restored.appendEntry); err != nil {
			return err
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(scope.Names), meshclient.EpochName.Compare) {
		epoch := state.FindEpochByID(scope.Names[name])
		if countsRestores && (epoch.IsRestored() || isPruned(epoch.ID)) || countsPrunes && epoch.IsPruned(0) {
			result.IncompleteEpochs = append(result.IncompleteEpochs, name)
			if isPruned(epoch.ID) && !restored[name] {
				result.PrunedEpochCount++
			}
		}
	}
	result.Incomplete = result.PrunedEpochCount > 0 || !result.IsCompleteForRetainedEpochs()
	return nil
}
