package peerset

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// Loss has the owners for which no statement can vouch.
type Loss struct {
	// stale includes replaced.
	stale, replaced quorum.Slots
}

// GetStale returns all of its owners.
func (l Loss) GetStale() quorum.Slots { return l.stale }

// Intersect returns what both l and other have.
func (l Loss) Intersect(other Loss) Loss {
	return Loss{l.stale & other.stale, l.replaced & other.replaced}
}

// FindLoss includes the owners whose replies do not count, if they call their own disks stale.
func (s *Set) FindLoss() Loss {
	counted := s.GetReserved() | bitset.Only(s.host.Slot)
	loss := Loss{s.abandonedStale, s.abandonedStale}
	for slot := range s.host.Layout.Replicas {
		trust := quorum.Trusted
		if counted.Has(slot) {
			trust = s.JudgeOwner(slot)
		} else if reply := s.replies[slot]; reply != nil {
			trust = reply.Trust
		}
		if trust == quorum.Replaced || trust == quorum.New && s.query.HasHistory() {
			loss.replaced |= bitset.Only(slot)
		} else if trust == quorum.Stale {
			loss.stale |= bitset.Only(slot)
		}
	}
	loss.stale |= loss.replaced
	return loss
}

// IsLossFatal reports whether the recovery needs a restore order, even if all other owners answer and are trusted.
func (s *Set) IsLossFatal(loss Loss) bool {
	layout := s.host.Layout
	recovering := s.selectAnswered(func(slot int) bool { return !s.replies[slot].Active })
	best := quorum.ReadSet{
		OriginalCount: layout.Replicas - loss.replaced.Count(), TrustedCount: layout.Replicas - loss.stale.Count(),
		ActiveCount: (s.host.GetOtherOwners() &^ loss.stale &^ recovering).Count(),
	}
	return !s.disk.HasRestoreOrder() && !best.IsSufficient(layout)
}

// NeedsResumeForFirstStart reports whether a group with some new disks needs its unvouched ones too, once its first start is
// confirmed. It must ask before that, because the group that confirms it may wait for this one's answers in turn.
func (s *Set) NeedsResumeForFirstStart() bool {
	if s.query.HasHistory() || s.GetReserved() != s.host.GetOtherOwners() || s.SelectByTrust(quorum.Unvouched) == 0 {
		return false
	}
	return (s.SelectByTrust(quorum.Trusted)|s.SelectByTrust(quorum.New)).Count() < s.host.Layout.Majority() && !s.IsLossFatal(s.FindLoss())
}
