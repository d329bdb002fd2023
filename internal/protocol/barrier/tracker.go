// Package barrier finds out when a majority of every affected group holds a registry entry. A fact that lowers a weight is only
// pending until then, because gossip gives no real-time guarantee. The owners of the registry group share the requests (relay.go).
package barrier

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
	"github.com/wilhaven/qcmesh/internal/protocol/membership"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	// resendInterval separates the first transmissions of a request. It is short because answers wait for new evidence to be stored.
	resendInterval = 100 * time.Millisecond
	// maxRelayLag is how many entries a registry owner may lack and still be used as
	// a relay. Mistaking a slow one for a failed one doubles the requester's packets.
	maxRelayLag = 2
)

// Tracker collects the confirmations of the registry's pending barriers at one owner of the registry group.
type Tracker struct {
	host    *host.Host
	members *membership.View
	// buildPush returns the entries from an index on that are small enough to precede a request.
	buildPush func(startIndex uint64) *wire.LogEntries
	entries   []*entryBarriers
	relay     relayState
	// ownerSizes has, by slot, the longest log from which an owner of this group sent entries.
	ownerSizes [topology.MaxReplicas]uint64
}

// NewTracker returns a Tracker that knows of no barrier until Reconcile.
func NewTracker(h *host.Host, members *membership.View, buildPush func(startIndex uint64) *wire.LogEntries) *Tracker {
	return &Tracker{host: h, members: members, buildPush: buildPush}
}

// IsBusy reports whether a barrier is pending.
func (t *Tracker) IsBusy() bool { return len(t.entries) > 0 }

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
	if state.Barriers.CountWithSize(e.size) == len(e.barriers) {
		return
	}
	isMarked := func(barrier *barrierState) bool { return !state.Barriers.IsPending(barrier.id) }
	e.barriers, e.completeCount = slices.DeleteFunc(e.barriers, isMarked), 0
	for _, barrier := range e.barriers {
		e.recordIfComplete(barrier)
	}
	for index := range e.waiting {
		e.waiting[index].barriers = slices.DeleteFunc(e.waiting[index].barriers, isMarked)
	}
	e.waiting = slices.DeleteFunc(e.waiting, func(waiting groupTally) bool { return len(waiting.barriers) == 0 })
}

// HasDueMarker reports whether a complete barrier justifies a log entry for its marker. The
// marker first waits up to resendInterval for the other barriers of the same entry, because
// a request usually needs them all, and each entry costs every node an fsync.
func (t *Tracker) HasDueMarker() bool {
	for _, entry := range t.entries {
		if entry.completeCount > 0 {
			return len(entry.waiting) == 0 || t.host.IsDue(entry.since.Add(resendInterval))
		}
	}
	return false
}

// ListCompleteBarriers returns the IDs for which the next entry may have markers.
func (t *Tracker) ListCompleteBarriers() []uint64 {
	var ids []uint64
	for _, entry := range t.entries {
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
func (t *Tracker) ListAwaitedGroups() []topology.GroupID {
	isAwaited := map[topology.GroupID]bool{}
	for _, entry := range t.entries {
		if entry.isSent && t.host.IsDue(entry.since.Add(resendInterval)) {
			for index := range entry.waiting {
				isAwaited[entry.waiting[index].group] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isAwaited))
}

// Reconcile follows the growth of the log. The first request for a new barrier waits for requestDelay.
func (t *Tracker) Reconcile(requestDelay time.Duration) {
	h := t.host
	if h.Group != topology.RegistryGroup {
		return
	}
	var lastID uint64
	t.entries = slices.DeleteFunc(t.entries, func(entry *entryBarriers) bool {
		lastID = entry.barriers[len(entry.barriers)-1].id
		entry.removeMarked(h.Registry)
		return len(entry.barriers) == 0
	})
	var entry *entryBarriers
	for _, pending := range h.Registry.Barriers.ListAfter(lastID) {
		if entry == nil || entry.size != pending.Size {
			entry = &entryBarriers{size: pending.Size, since: h.Now, nextSend: h.Now.Add(requestDelay)}
			t.entries = append(t.entries, entry)
		}
		entry.addBarrier(&pending)
	}
}

// SendRequests sends the requests of the barriers that are due. The first
// attempt goes through relays, and later ones depend on no other node.
func (t *Tracker) SendRequests() {
	h := t.host
	if len(t.entries) == 0 {
		return
	}
	var direct, relayed [topology.MaxReplicas][]topology.GroupID // by slot
	startIndex := h.Registry.Size()
	for _, entry := range t.entries {
		if !h.IsDue(entry.nextSend) {
			continue
		}
		t.skipRetiredGroups(entry)
		for slot := range h.Layout.Replicas {
			if !entry.isSent && t.canRelay(slot) {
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
		t.askOwners(groups, slot, startIndex)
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
func (t *Tracker) askOwners(groups []topology.GroupID, slot int, startIndex uint64) {
	if len(groups) == 0 {
		return
	}
	h := t.host
	entries, request := t.buildPush(startIndex), &wire.Barrier{Dependency: h.DependOn(h.Registry.Size())}
	for _, group := range groups {
		h.Send(h.GetOwner(group, slot), entries)
		h.Send(h.GetOwner(group, slot), request)
	}
}

// HandleReply counts a confirmation, and keeps it for a requester that uses this node as a relay.
func (t *Tracker) HandleReply(from host.Peer, m *wire.BarrierReply) {
	confirmation := wire.Confirmation{Node: from.Node, Reply: *m}
	t.addConfirmation(confirmation)
	t.queueConfirmation(confirmation)
}

func (t *Tracker) addConfirmation(confirmation wire.Confirmation) {
	layout := t.host.Layout
	group := layout.Group(confirmation.Node)
	for _, entry := range t.entries {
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

// skipRetiredGroups ends the wait of an entry's barriers for retired groups. Their epochs were all
// pruned, so they accept nothing, even if a restored log has yet to replay the prunes.
func (t *Tracker) skipRetiredGroups(entry *entryBarriers) {
	for index, waiting := range slices.Backward(entry.waiting) {
		if t.members.GetAddressBook().IsRetired(t.host.Layout, waiting.group) {
			entry.endWait(index)
		}
	}
}
