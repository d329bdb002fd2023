package report

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/registryclient"
)

// Completeness says whether a list of releases may lack one.
type Completeness struct {
	// Incomplete is set for one of the next two reasons.
	Incomplete bool `json:"incomplete"`
	// IncompleteGroups serve a selected epoch, but no majority of their owners answered.
	IncompleteGroups []topology.GroupID `json:"incompleteGroups,omitempty"`
	// IncompleteEpochs are selected, and a prune or a restore may have deleted records of the selected period.
	IncompleteEpochs []registry.EpochName `json:"incompleteEpochs,omitempty"`
	// CompleteSince is the start of a period for which IncompleteEpochs lack no record, if one is known.
	CompleteSince time.Time `json:"completeSince,omitzero"`
}

// getMinUnixMilli returns the earliest time of a mark in a period that starts at since, which may be zero.
func getMinUnixMilli(since time.Time) int64 { return max(since.UnixMilli(), 0) }

// addLosses completes c. An owner drops marks as soon as it learns of a prune, so state must be newer than the scan.
func (c *Completeness) addLosses(state *registry.State, epochs []registry.EpochName, since time.Time) {
	pruneTime, isKnown := state.GetPruneHorizon()
	if !isKnown {
		pruneTime = registryclient.UnboundedUnixMilli
	}
	restoreTime, latestLoss := registryclient.FindLastRestoreTime(state), int64(-1)
	isCompacted := newCompactedFilter(state)
	for _, name := range epochs {
		loss := pruneTime
		if !isCompacted(name) {
			epoch := state.FindEpoch(name.Committee, name.Epoch)
			if !epoch.IsPruned(0) {
				loss = -1
			}
			if epoch.IsRestored() {
				loss = max(loss, restoreTime)
			}
		}
		if loss >= getMinUnixMilli(since) {
			c.IncompleteEpochs, latestLoss = append(c.IncompleteEpochs, name), max(latestLoss, loss)
		}
	}
	if latestLoss >= 0 && latestLoss != registryclient.UnboundedUnixMilli {
		c.CompleteSince = time.UnixMilli(latestLoss).UTC().Truncate(time.Second).Add(time.Second)
	}
	c.Incomplete = len(c.IncompleteGroups)+len(c.IncompleteEpochs) > 0
}

// newCompactedFilter is much faster than State.FindEpoch for the many epochs of a long history.
func newCompactedFilter(state *registry.State) func(registry.EpochName) bool {
	hasRecords := map[registry.EpochName]bool{}
	for _, placement := range state.GetPlacements(0) {
		hasRecords[registry.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}] = true
	}
	return func(name registry.EpochName) bool { return !hasRecords[name] }
}
