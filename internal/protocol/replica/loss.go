package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// diskLoss has the owners for which no statement can vouch.
type diskLoss struct {
	// stale includes replaced.
	stale, replaced quorum.Slots
}

// isFatal reports whether the group needs a restore, even if all other owners answer and are trusted.
func (l diskLoss) isFatal(layout topology.Layout) bool {
	trustedCount := layout.Replicas - l.stale.Count()
	return !quorum.ReadSet{OriginalCount: layout.Replicas - l.replaced.Count(), TrustedCount: trustedCount, ActiveCount: trustedCount}.IsSufficient(layout)
}

// findLoss includes the owners whose replies do not count, if they call their own disks stale.
func (r *Replica) findLoss() diskLoss {
	a, counted := &r.recovery, r.getReserved()|bitset.Only(r.host.Slot)
	loss := diskLoss{a.abandonedStale, a.abandonedStale}
	for slot := range r.host.Layout.Replicas {
		trust := quorum.Trusted
		if counted.Has(slot) {
			trust = r.judgeOwner(slot)
		} else if reply := a.reservations[slot]; reply != nil {
			trust = reply.Trust
		}
		if trust == quorum.Replaced || trust == quorum.New && r.hasHistory() {
			loss.replaced |= bitset.Only(slot)
		} else if trust == quorum.Stale {
			loss.stale |= bitset.Only(slot)
		}
	}
	loss.stale |= loss.replaced
	return loss
}

// isLossFatal reports whether loss keeps the recovery from ending without a restore order.
func (r *Replica) isLossFatal(loss diskLoss) bool {
	layout := r.host.Layout
	if layout.Replicas == 2 && r.getActivePeers() == 0 && r.selectAnswered(func(int) bool { return true }) != 0 && loss.replaced != 0 {
		return r.recovery.restoreID == 0 // The other owner cannot become active again.
	}
	return r.recovery.restoreID == 0 && loss.isFatal(layout)
}

// needsRestore reports whether two attempts have found the same fatal loss. The replies
// of one attempt may be from different times, at each of which fewer disks were stale.
func (r *Replica) needsRestore() bool {
	loss, earlier := r.findLoss(), r.recovery.earlierLoss
	return r.isLossFatal(diskLoss{loss.stale & earlier.stale, loss.replaced & earlier.replaced})
}

// confirmLoss repeats the attempt that is the first to find a fatal loss.
func (r *Replica) confirmLoss() {
	if loss := r.findLoss(); r.isLossFatal(loss) && !r.needsRestore() {
		r.recovery.earlierLoss = loss
		r.startAttempt()
	}
}
