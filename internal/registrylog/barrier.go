package registrylog

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/host"
	"github.com/wilhaven/qcmesh/internal/quorum"
	"github.com/wilhaven/qcmesh/internal/topology"
	"github.com/wilhaven/qcmesh/internal/wire"
)

const maxBarrierResendInterval = time.Second

// barrierState is a registry owner's progress on one pending fact. Every
// registry owner tracks every barrier, so any of them can finish it, and each
// barrier completes independently of the others.
type barrierState struct {
	id, size uint64
	// waiting has the groups that have not confirmed yet.
	waiting  []groupTally
	since    time.Time
	nextSend time.Time
}

type groupTally struct {
	group topology.GroupID
	tally quorum.Tally
}

func (b *barrierState) isComplete() bool { return len(b.waiting) == 0 }

// reconcileBarriers makes l.barriers mirror the registry's pending barriers.
func (l *Log) reconcileBarriers() {
	if l.host.Group != topology.RegistryGroup {
		return
	}
	known := make(map[uint64]*barrierState, len(l.barriers))
	for _, barrier := range l.barriers {
		known[barrier.id] = barrier
	}
	l.barriers = nil
	for _, pending := range l.host.Registry.GetPendingBarriers() {
		barrier := known[pending.ID]
		if barrier == nil {
			barrier = &barrierState{id: pending.ID, size: pending.Size, since: l.host.Now}
			barrier.nextSend = l.host.Now.Add(2 * l.getTakeoverDelay())
			for _, group := range pending.Groups {
				barrier.waiting = append(barrier.waiting, groupTally{group: group})
			}
		}
		l.barriers = append(l.barriers, barrier)
	}
}

// driveBarriers sends one request to each owner that a due barrier waits for.
func (l *Log) driveBarriers() {
	h := l.host
	if len(l.barriers) == 0 || !l.isAcceptor() {
		return
	}
	request := &wire.Barrier{Dependency: h.DependOn(h.Registry.Size())}
	asked := make(map[host.Peer]bool)
	for _, barrier := range l.barriers {
		if !h.IsDue(barrier.nextSend) {
			continue
		}
		barrier.nextSend = h.Now.Add(min(resendInterval+h.Now.Sub(barrier.since)/4, maxBarrierResendInterval))
		// Sending the entry ahead saves each owner a pull from this one node.
		entries := l.buildEntries(barrier.size-1, maxPushBytes)
		for index := range barrier.waiting {
			valid := barrier.waiting[index].tally.GetValid()
			for slot := range h.Layout.Replicas {
				if owner := h.GetOwner(barrier.waiting[index].group, slot); !valid.Has(slot) && !asked[owner] {
					asked[owner] = true
					h.Send(owner, entries)
					h.Send(owner, request)
				}
			}
		}
	}
}

func (l *Log) handleBarrier(from host.Peer) {
	if l.canVote() {
		l.host.SendWhenDurable(from, &wire.BarrierReply{Size: l.host.Registry.Size(), Vector: *l.host.Vector})
	}
}

func (l *Log) handleBarrierReply(from host.Peer, m *wire.BarrierReply) {
	layout := l.host.Layout
	group := layout.Group(from.Node)
	for _, barrier := range l.barriers {
		index := slices.IndexFunc(barrier.waiting, func(waiting groupTally) bool { return waiting.group == group })
		if index < 0 || m.Size < barrier.size {
			continue
		}
		tally := &barrier.waiting[index].tally
		tally.Add(layout.Slot(from.Node), &m.Vector)
		if tally.GetValid().Count() >= layout.Majority() {
			barrier.waiting = slices.Delete(barrier.waiting, index, index+1)
		}
	}
}
