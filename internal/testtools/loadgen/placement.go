package loadgen

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// GetStripes returns the groups that serve the committee at an index.
func (r *Run) GetStripes(committee uint32) topology.Stripes { return r.stripes[committee] }

// FindScheduledKey returns the key of the first request of a kind that is due
// after offset in the timed part.
func (r *Run) FindScheduledKey(kind history.Kind, offset time.Duration) (committee uint32, round uint64, found bool) {
	for _, request := range r.timed {
		if request.offset >= offset && request.kind == kind {
			s := r.subjects[request.subject]
			return s.committee, s.round, true
		}
	}
	return 0, 0, false
}
