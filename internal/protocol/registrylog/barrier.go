package registrylog

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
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
	isSent   bool
}

type groupTally struct {
	group topology.GroupID
	tally quorum.Tally
}

func (b *barrierState) isComplete() bool { return len(b.waiting) == 0 }

// hasDueMarker reports whether a complete barrier justifies an entry. For one
// resend interval it waits for the other barriers of its entry: a request
// usually needs them all, and each entry costs every node an fsync.
func (l *Log) hasDueMarker() bool {
	index := slices.IndexFunc(l.barriers, (*barrierState).isComplete)
	if index < 0 {
		return false
	}
	oldest := l.barriers[index]
	return l.host.IsDue(oldest.since.Add(resendInterval)) ||
		!slices.ContainsFunc(l.barriers, func(other *barrierState) bool { return other.size == oldest.size && !other.isComplete() })
}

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

// driveBarriers sends the requests of the barriers that are due. The first
// attempt goes through relays, and later ones depend on no other node.
func (l *Log) driveBarriers() {
	h := l.host
	if len(l.barriers) == 0 || !l.isAcceptor() {
		return
	}
	var direct, relayed [topology.MaxReplicas][]topology.GroupID // by slot
	startIndex := h.Registry.Size()
	for _, barrier := range l.barriers {
		if !h.IsDue(barrier.nextSend) {
			continue
		}
		for slot := range h.Layout.Replicas {
			if !barrier.isSent && l.canRelay(slot) {
				relayed[slot] = barrier.addUnconfirmedGroups(relayed[slot], slot)
			} else {
				direct[slot] = barrier.addUnconfirmedGroups(direct[slot], slot)
			}
		}
		// The newest entry is the one that gossip is least likely to have delivered.
		barrier.isSent, startIndex = true, barrier.size-1
		barrier.nextSend = h.Now.Add(min(resendInterval+h.Now.Sub(barrier.since)/4, maxBarrierResendInterval))
	}
	for slot, groups := range relayed {
		if len(groups) > 0 {
			h.Send(h.GetOwner(h.Group, slot), &wire.Relay{Dependency: h.DependOn(h.Registry.Size()), StartIndex: startIndex, Groups: groups})
		}
	}
	for slot, groups := range direct {
		l.askOwners(groups, slot, startIndex)
	}
}

// addUnconfirmedGroups adds the groups that wait for their owner at slot to the
// sorted set groups.
func (b *barrierState) addUnconfirmedGroups(groups []topology.GroupID, slot int) []topology.GroupID {
	for index := range b.waiting {
		if waiting := &b.waiting[index]; !waiting.tally.GetValid().Has(slot) {
			groups = append(groups, waiting.group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// askOwners sends a barrier request to the owner at slot of each group. The
// entries from startIndex on go ahead of it, which saves each owner a pull.
func (l *Log) askOwners(groups []topology.GroupID, slot int, startIndex uint64) {
	if len(groups) == 0 {
		return
	}
	h := l.host
	entries, request := l.buildEntries(startIndex, maxPushBytes), &wire.Barrier{Dependency: h.DependOn(h.Registry.Size())}
	for _, group := range groups {
		h.Send(h.GetOwner(group, slot), entries)
		h.Send(h.GetOwner(group, slot), request)
	}
}

func (l *Log) handleBarrier(from host.Peer) {
	if l.canVote() {
		l.host.SendWhenDurable(from, &wire.BarrierReply{Size: l.host.Registry.Size(), Vector: *l.host.Vector})
	}
}

func (l *Log) handleBarrierReply(from host.Peer, m *wire.BarrierReply) {
	confirmation := wire.Confirmation{Node: from.Node, Reply: *m}
	l.countConfirmation(confirmation)
	l.queueConfirmation(confirmation)
}

func (l *Log) countConfirmation(confirmation wire.Confirmation) {
	layout := l.host.Layout
	group := layout.Group(confirmation.Node)
	for _, barrier := range l.barriers {
		index := slices.IndexFunc(barrier.waiting, func(waiting groupTally) bool { return waiting.group == group })
		if index < 0 || confirmation.Reply.Size < barrier.size {
			continue
		}
		tally := &barrier.waiting[index].tally
		tally.Add(layout.Slot(confirmation.Node), &confirmation.Reply.Vector)
		if tally.GetValid().Count() >= layout.Majority() {
			barrier.waiting = slices.Delete(barrier.waiting, index, index+1)
		}
	}
}
