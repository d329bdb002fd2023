package registry

import (
	"cmp"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Barrier stands for a weight-lowering item that is in the log but not stored.
// Once a majority of each group durably holds the log's first Size entries, a
// marker with the barrier's ID may be appended.
type Barrier struct {
	// ID counts from 1. Size is the log size that includes the item's entry.
	ID, Size uint64
	// Groups lists the groups of the affected epochs in ascending order.
	Groups []topology.GroupID
}

// pendingBarrier is a barrier with the facts that its marker makes stored.
type pendingBarrier struct {
	Barrier
	evidence *LoggedEvidence
	edges    []lineage.Edge
	ranges   []pendingRanges
	restores []Restore
}

// pendingRanges is an epoch's seal and prune as of a barrier's entry. A barrier
// covers a log prefix, so it also stores the epoch's earlier seals and prunes.
type pendingRanges struct {
	epoch *Epoch
	closedRounds
}

// GetPendingBarriers returns, in a new slice, the barriers without a marker in
// ascending order of ID.
func (s *State) GetPendingBarriers() []Barrier {
	barriers := make([]Barrier, len(s.barriers))
	for index, pending := range s.barriers {
		barriers[index] = pending.Barrier
	}
	return barriers
}

// openBarrier raises the version of the affected epochs, which may repeat, and
// starts a barrier over their groups. Without any, the facts are stored at once:
// an epoch registered later follows them in the log.
func (s *State) openBarrier(barrier *pendingBarrier, affected []*Epoch) {
	if len(affected) == 0 {
		s.storeFacts(barrier)
		return
	}
	isAffected := make([]bool, len(s.groups))
	for _, epoch := range affected {
		epoch.Version = s.Size()
		for _, id := range epoch.Stripes {
			if !isAffected[id] {
				isAffected[id] = true
				barrier.Groups = append(barrier.Groups, id)
			}
		}
	}
	slices.Sort(barrier.Groups)
	for _, edge := range barrier.edges {
		setMapEntry(&s.isEdgePending, edge, true)
	}
	s.lastBarrierID++
	barrier.ID, barrier.Size = s.lastBarrierID, s.Size()
	s.barriers = append(s.barriers, barrier)
}

func (s *State) applyMarker(barrierID uint64) {
	index, found := slices.BinarySearchFunc(s.barriers, barrierID, func(barrier *pendingBarrier, id uint64) int {
		return cmp.Compare(barrier.ID, id)
	})
	if found {
		s.storeFacts(s.barriers[index])
		s.barriers = slices.Delete(s.barriers, index, index+1)
	}
}

func (s *State) storeFacts(barrier *pendingBarrier) {
	if barrier.evidence != nil {
		s.storeEvidence(barrier.evidence)
	}
	for _, edge := range barrier.edges {
		delete(s.isEdgePending, edge)
	}
	for _, pending := range barrier.ranges {
		pending.epoch.stored.extend(pending.closedRounds)
	}
	for _, restore := range barrier.restores {
		restored := &s.groups[restore.Group]
		restored.storedRestoreID = max(restored.storedRestoreID, restore.ID)
	}
}
