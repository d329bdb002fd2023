package registry

import "github.com/wilhaven/qcmesh/internal/model/lineage"

// StartSealTracking makes WasSealed refer to the current log. It takes memory for each epoch that changes until StopSealTracking.
func (s *State) StartSealTracking() { s.earlierSeals = make(map[uint32]roundPrefix) }

// StopSealTracking releases the memory of StartSealTracking.
func (s *State) StopSealTracking() { s.earlierSeals = nil }

// retainEarlierSeal must precede each change of the closure of row.
func (s *State) retainEarlierSeal(row *epochRow) {
	if _, isRetained := s.earlierSeals[row.id]; s.earlierSeals != nil && !isRetained {
		s.earlierSeals[row.id] = row.closure.Value().logged.sealed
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
