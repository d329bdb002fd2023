package registrylog

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// entryBarriers is a registry owner's progress on the pending facts of one entry.
// They need the same confirmations, so they share one tally per group. Every
// registry owner tracks every barrier, so any of them can finish it, and each
// barrier completes independently of the others.
type entryBarriers struct {
	size          uint64
	barriers      []*barrierState
	completeCount int
	// waiting has the groups that have not confirmed yet.
	waiting  []groupTally
	since    time.Time
	nextSend time.Time
	isSent   bool
}

type barrierState struct {
	id                uint64
	waitingGroupCount int
}

type groupTally struct {
	group    topology.GroupID
	tally    quorum.Tally
	barriers []*barrierState
}

// searchGroup returns the index that group has or would have in the sorted e.waiting.
func (e *entryBarriers) searchGroup(group topology.GroupID) (index int, found bool) {
	return sort.Find(len(e.waiting), func(index int) int { return cmp.Compare(group, e.waiting[index].group) })
}

func (e *entryBarriers) addBarrier(pending *registry.Barrier) {
	barrier := &barrierState{id: pending.ID}
	for _, group := range pending.Groups {
		index, found := e.searchGroup(group)
		if !found {
			e.waiting = slices.Insert(e.waiting, index, groupTally{group: group})
		}
		e.waiting[index].barriers = append(e.waiting[index].barriers, barrier)
		barrier.waitingGroupCount++
	}
	e.barriers = append(e.barriers, barrier)
	e.recordIfComplete(barrier)
}

func (e *entryBarriers) recordIfComplete(barrier *barrierState) {
	if barrier.waitingGroupCount == 0 {
		e.completeCount++
	}
}

// removeMarked forgets the barriers whose markers are in the log.
func (e *entryBarriers) removeMarked(state *registry.State) {
	if state.CountBarriers(e.size) == len(e.barriers) {
		return
	}
	isMarked := func(barrier *barrierState) bool { return !state.IsBarrierPending(barrier.id) }
	e.barriers, e.completeCount = slices.DeleteFunc(e.barriers, isMarked), 0
	for _, barrier := range e.barriers {
		e.recordIfComplete(barrier)
	}
	for index := range e.waiting {
		e.waiting[index].barriers = slices.DeleteFunc(e.waiting[index].barriers, isMarked)
	}
	e.waiting = slices.DeleteFunc(e.waiting, func(waiting groupTally) bool { return len(waiting.barriers) == 0 })
}

// hasDueMarker reports whether a complete barrier justifies a log entry for its marker. The
// marker first waits up to resendInterval for the other barriers of the same entry, because
// a request usually needs them all, and each entry costs every node an fsync.
func (l *Log) hasDueMarker() bool {
	for _, entry := range l.barriers {
		if entry.completeCount > 0 {
			return len(entry.waiting) == 0 || l.host.IsDue(entry.since.Add(resendInterval))
		}
	}
	return false
}

func (l *Log) listCompleteBarriers() []uint64 {
	var ids []uint64
	for _, entry := range l.barriers {
		if entry.completeCount == 0 {
			continue
		}
		for _, barrier := range entry.barriers {
			if barrier.waitingGroupCount == 0 {
				ids = append(ids, barrier.id)
			}
		}
	}
	return ids
}

// ListAwaitedGroups returns, in ascending order, the groups that this node has asked to confirm
// a pending barrier, and that have not done so within resendInterval of its entry.
func (l *Log) ListAwaitedGroups() []topology.GroupID {
	isAwaited := map[topology.GroupID]bool{}
	for _, entry := range l.barriers {
		if entry.isSent && l.host.IsDue(entry.since.Add(resendInterval)) {
			for index := range entry.waiting {
				isAwaited[entry.waiting[index].group] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isAwaited))
}

// reconcileBarriers makes l.barriers mirror the registry's pending barriers.
func (l *Log) reconcileBarriers() {
	h := l.host
	if h.Group != topology.RegistryGroup {
		return
	}
	var lastID uint64
	l.barriers = slices.DeleteFunc(l.barriers, func(entry *entryBarriers) bool {
		lastID = entry.barriers[len(entry.barriers)-1].id
		entry.removeMarked(h.Registry)
		return len(entry.barriers) == 0
	})
	var entry *entryBarriers
	for _, pending := range h.Registry.ListBarriersAfter(lastID) {
		if entry == nil || entry.size != pending.Size {
			entry = &entryBarriers{size: pending.Size, since: h.Now, nextSend: h.Now.Add(2 * l.getTakeoverDelay())}
			l.barriers = append(l.barriers, entry)
		}
		entry.addBarrier(&pending)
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
	for _, entry := range l.barriers {
		if !h.IsDue(entry.nextSend) {
			continue
		}
		l.skipRetiredGroups(entry)
		for slot := range h.Layout.Replicas {
			if !entry.isSent && l.canRelay(slot) {
				relayed[slot] = entry.addUnconfirmedGroups(relayed[slot], slot)
			} else {
				direct[slot] = entry.addUnconfirmedGroups(direct[slot], slot)
			}
		}
		// The request is preceded by the newest entry that it covers, which is the one that
		// gossip is least likely to have delivered.
		entry.isSent, startIndex = true, entry.size-1
		entry.nextSend = h.GetResendTime(entry.since, resendInterval)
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
func (e *entryBarriers) addUnconfirmedGroups(groups []topology.GroupID, slot int) []topology.GroupID {
	for index := range e.waiting {
		if waiting := &e.waiting[index]; !waiting.tally.GetValid().Has(slot) {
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
	l.addConfirmation(confirmation)
	l.queueConfirmation(confirmation)
}

func (l *Log) addConfirmation(confirmation wire.Confirmation) {
	layout := l.host.Layout
	group := layout.Group(confirmation.Node)
	for _, entry := range l.barriers {
		index, found := entry.searchGroup(group)
		if !found || confirmation.Reply.Size < entry.size {
			continue
		}
		tally := &entry.waiting[index].tally
		tally.Add(layout.Slot(confirmation.Node), &confirmation.Reply.Vector)
		if tally.GetValid().Count() >= layout.Majority() {
			entry.endWait(index)
		}
	}
}

// endWait stops waiting for the group at index in e.waiting.
func (e *entryBarriers) endWait(index int) {
	for _, barrier := range e.waiting[index].barriers {
		barrier.waitingGroupCount--
		e.recordIfComplete(barrier)
	}
	e.waiting = slices.Delete(e.waiting, index, index+1)
}
