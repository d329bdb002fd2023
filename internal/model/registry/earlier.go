package registry

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// EarlierSeal has the rounds of an epoch that were sealed when the tracking of seals began.
type EarlierSeal struct {
	epochID uint32
	sealed  roundPrefix
}

// Code implements codec.Value.
func (e *EarlierSeal) Code(c *codec.Coder) {
	codec.Uint(c, &e.epochID)
	codec.Uint(c, &e.sealed.last)
	c.Bool(&e.sealed.hasRounds)
}

// StartSealTracking makes WasSealed refer to the current log. It takes memory for each epoch that changes until StopSealTracking.
// To continue an earlier tracking instead, pass all results of its TakeEarlierSeals up to the current log.
func (s *State) StartSealTracking(earlier ...EarlierSeal) {
	s.earlierSeals, s.untakenSeals = make(map[uint32]roundPrefix), nil
	for _, seal := range earlier {
		s.earlierSeals[seal.epochID] = seal.sealed
	}
}

// TakeEarlierSeals returns those of the epochs that have first changed since the last call.
func (s *State) TakeEarlierSeals() (taken []EarlierSeal) {
	taken, s.untakenSeals = s.untakenSeals, nil
	return taken
}

// StopSealTracking releases the memory of StartSealTracking.
func (s *State) StopSealTracking() { s.earlierSeals, s.untakenSeals = nil, nil }

// retainEarlierSeal must precede each change of the closure of row.
func (s *State) retainEarlierSeal(row *epochRow) {
	if _, isRetained := s.earlierSeals[row.id]; s.earlierSeals != nil && !isRetained {
		s.earlierSeals[row.id] = row.closure.Value().logged.sealed
		s.untakenSeals = append(s.untakenSeals, EarlierSeal{row.id, s.earlierSeals[row.id]})
	}
}

// WasSealed reports whether round is known to have been sealed at StartSealTracking.
func (s *State) WasSealed(epoch *Epoch, round uint64) bool {
	if sealed, isChanged := s.earlierSeals[epoch.ID]; isChanged {
		return sealed.contains(round)
	}
	return s.earlierSeals != nil && epoch.ID != CompactedEpochID && epoch.IsSealed(round)
}

// ResolveEdgePrefix is Resolve for the first edgeCount edges of the lineage. It may omit relations, but adds none.
func (s *State) ResolveEdgePrefix(epoch *Epoch, edgeCount int) *lineage.Relations {
	if edgeCount == s.graph.EdgeCount() {
		return s.Resolve(epoch)
	}
	return s.graph.RelateByEdgePrefix(s.appendMemberNodes(nil, epoch), edgeCount)
}
