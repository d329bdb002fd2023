package registry

import "github.com/wilhaven/qcmesh/internal/base/codec"

// PruneHorizon states that no record which the log has pruned had a mark later than UnixMilli.
// It lets a report for a later period call itself complete, and has no effect on verdicts.
type PruneHorizon struct {
	// PruneVersion is the GetPruneVersion that the statement is about. With any other, it has no effect.
	PruneVersion uint64
	UnixMilli    int64
}

// Code implements codec.Value.
func (h *PruneHorizon) Code(c *codec.Coder) {
	codec.Uint(c, &h.PruneVersion)
	codec.Uint(c, &h.UnixMilli)
}

// GetPruneHorizon returns a time that no pruned mark exceeds. It is unknown from
// the entry of a prune until that of the next PruneHorizon.
func (s *Reader) GetPruneHorizon() (unixMilli int64, isKnown bool) {
	return s.pruneHorizon.UnixMilli, s.pruneHorizon.PruneVersion == s.pruneVersion && !s.hasPendingPrune()
}

// NeedsPruneHorizon reports whether the log has stored a prune since its last PruneHorizon.
func (s *Reader) NeedsPruneHorizon() bool { return s.pruneHorizon.PruneVersion != s.pruneVersion }

func (s *Reader) hasPendingPrune() bool {
	for _, barrier := range s.barriers {
		for _, pending := range barrier.ranges {
			if row := s.epochs.findRow(pending.epochID); row != nil && row.closure.Value().logged.pruned != row.closure.Value().stored.pruned {
				return true
			}
		}
	}
	return false
}

func (c *change) addPruneHorizon(horizon PruneHorizon) {
	if c.state.NeedsPruneHorizon() && horizon.PruneVersion == c.state.pruneVersion {
		c.facts.PruneHorizon, c.status = horizon, UpdateNew
	}
}
