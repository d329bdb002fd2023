package registry

import (
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Barrier stands for a weight-lowering item that is in the log but not stored.
// Once a majority of each group durably holds the log's first Size entries, a
// marker with the barrier's ID may be appended.
type Barrier struct {
	// ID counts from 1. Size is the log size that includes the item's entry.
	ID, Size uint64
	// Groups lists the groups of the affected epochs in ascending order. A compacted
	// epoch accepts nothing, so its groups are not among them.
	Groups []topology.GroupID
}

// pendingBarrier is a barrier with the facts that its marker makes stored.
type pendingBarrier struct {
	Barrier
	evidence       *LoggedEvidence
	edges          []lineage.Edge
	ranges         []pendingRanges
	restores       []Restore
	revokedLineage []lineage.Node

	// The remaining fields collect the affected epochs until openBarrier.
	groups groupSet
	// needsMarker is also set if only compacted epochs are affected, although no group must
	// confirm then. A marker names its barrier by a sequence number, so every node must open
	// the same barriers, and this rule is part of the log format.
	needsMarker bool
}

// pendingRanges is an epoch's seal and prune as of a barrier's entry. A barrier
// covers a log prefix, so it also stores the epoch's earlier seals and prunes.
type pendingRanges struct {
	epochID uint32
	rounds  closedRounds
}

func (s *State) addAffectedRow(barrier *pendingBarrier, row *epochRow) {
	row.version = s.Size()
	barrier.groups, barrier.needsMarker = barrier.groups.union(row.stripes), true
}

func (s *State) addAffectedSigners(barrier *pendingBarrier, selection *signerSelection) {
	selection.visitRows(func(row *epochRow) { s.addAffectedRow(barrier, row) })
	for _, committee := range selection.committees {
		barrier.needsMarker = true
		s.views.markStale(committee)
	}
}

// openBarrier starts a barrier over the groups of the affected epochs. Without any,
// the facts are stored at once: an epoch registered later follows them in the log.
func (s *State) openBarrier(barrier *pendingBarrier) {
	if !barrier.needsMarker {
		s.storeFacts(barrier)
		return
	}
	s.Barriers.add(barrier, s.Size())
}

func (s *State) applyMarkers(barrierIDs []uint64) {
	for _, barrierID := range barrierIDs {
		if barrier := s.Barriers.remove(barrierID); barrier != nil {
			s.storeFacts(barrier)
		}
	}
	if hasCompactedRows := s.compactedEpoch.Version == s.Size(); hasCompactedRows {
		s.Epochs.removeCompactedRows()
		s.views.evictViews(func(view *Epoch) bool { return s.Epochs.findRow(view.ID) == nil })
	}
}

func (s *State) storeFacts(barrier *pendingBarrier) {
	if barrier.evidence != nil {
		s.storeEvidence(barrier.evidence)
	}
	s.storeRevokedLineage(barrier.revokedLineage)
	s.Barriers.forgetEdges(barrier.edges)
	for _, pending := range barrier.ranges {
		// A later barrier may have completed first, and compacted the epoch.
		if row := s.Epochs.findRow(pending.epochID); row != nil {
			next := row.closure.Value()
			next.stored = next.stored.join(pending.rounds)
			s.setClosure(row, next)
		}
	}
	for _, restore := range barrier.restores {
		s.Groups.storeRestore(restore)
	}
}
