package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// HeldLoad is the least load of a hold that the identity's other requests would get too.
var HeldLoad = clientwire.Load{QueueTime: minHeldQueueTime, FairGap: minHeldQueueTime, IsHeavy: true}

// Feedback has, by slot, the load that each owner has reported for one attempt.
type Feedback [topology.MaxReplicas]clientwire.Load

// SetAll records the load of a coordinator, which answers for all owners.
func (f *Feedback) SetAll(load clientwire.Load) {
	for slot := range f {
		f[slot] = load
	}
}

// GetLoad returns the second highest value of each field, so that one slow or false owner cannot slow a client.
func (f *Feedback) GetLoad() (second clientwire.Load) {
	var highest clientwire.Load
	for _, load := range f {
		second.QueueTime, highest.QueueTime = max(second.QueueTime, min(load.QueueTime, highest.QueueTime)), max(highest.QueueTime, load.QueueTime)
		second.FairGap, highest.FairGap = max(second.FairGap, min(load.FairGap, highest.FairGap)), max(highest.FairGap, load.FairGap)
		second.IsHeavy, highest.IsHeavy = second.IsHeavy || load.IsHeavy && highest.IsHeavy, highest.IsHeavy || load.IsHeavy
		second.IsForgeryHeld, highest.IsForgeryHeld = second.IsForgeryHeld || load.IsForgeryHeld && highest.IsForgeryHeld, highest.IsForgeryHeld || load.IsForgeryHeld
	}
	return second
}

// GetHighestLoad returns the load with the longest queue time.
func (f *Feedback) GetHighestLoad() clientwire.Load {
	return slices.MaxFunc(f[:], func(a, b clientwire.Load) int { return cmp.Compare(a.QueueTime, b.QueueTime) })
}

// GetGroupQueueTime returns the longest queue time, unless one owner is so far behind that clients should rather avoid it.
func (f *Feedback) GetGroupQueueTime() time.Duration {
	return min(f.GetHighestLoad().QueueTime, f.GetLoad().QueueTime+slowOwnerMargin)
}

// FindSlowOwner returns the owner whose queue time is far above the others', or the empty set.
// GetLoad ignores that owner, so its queue would grow unless clients avoided it.
func (f *Feedback) FindSlowOwner() quorum.Slots {
	if highest := f.GetHighestLoad(); highest.QueueTime > f.GetLoad().QueueTime+slowOwnerMargin {
		return bitset.Only(slices.Index(f[:], highest))
	}
	return 0
}

// GetFallbackDelay returns the least time from an attempt's first vote until it asks the owners that have declined.
// The queues of congested owners differ by hundreds of milliseconds, and each such request adds to them.
func (f *Feedback) GetFallbackDelay(isPaced bool) time.Duration {
	if isPaced || f.GetHighestLoad().QueueTime > targetQueueTime { // f may have only that vote.
		return CongestedFallbackDelay
	}
	return FallbackDelay
}
