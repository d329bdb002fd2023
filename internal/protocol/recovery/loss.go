package recovery

import (
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// diskLoss has the owners for which no statement can vouch.
type diskLoss struct {
	// stale includes replaced.
	stale, replaced quorum.Slots
}

// findLoss includes the owners whose replies do not count, if they call their own disks stale.
func (r *Recovery) findLoss() diskLoss {
	a, counted := &r.run, r.getReserved()|bitset.Only(r.host.Slot)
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

// isLossFatal reports whether the recovery needs a restore order, even if all other owners answer and are trusted.
func (r *Recovery) isLossFatal(loss diskLoss) bool {
	layout, a := r.host.Layout, &r.run
	recovering := r.selectAnswered(func(slot int) bool { return !a.reservations[slot].Active })
	best := quorum.ReadSet{
		OriginalCount: layout.Replicas - loss.replaced.Count(), TrustedCount: layout.Replicas - loss.stale.Count(),
		ActiveCount: (r.getOtherOwners() &^ loss.stale &^ recovering).Count(),
	}
	return a.restoreID == 0 && !best.IsSufficient(layout)
}

// needsRestore reports whether two attempts have found the same fatal loss. The replies
// of one attempt may be from different times, at each of which fewer disks were stale.
func (r *Recovery) needsRestore() bool {
	loss, earlier := r.findLoss(), r.run.earlierLoss
	return r.isLossFatal(diskLoss{loss.stale & earlier.stale, loss.replaced & earlier.replaced})
}

// confirmLoss repeats the attempt that is the first to find a fatal loss.
func (r *Recovery) confirmLoss() {
	if loss := r.findLoss(); r.isLossFatal(loss) && !r.needsRestore() {
		r.run.earlierLoss = loss
		r.startAttempt()
	}
}
