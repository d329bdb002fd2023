// Package barrier waits until a majority of every affected group durably holds a log entry. Gossip
// gives no real-time guarantee, so a fact that lowers a weight is only pending until then.
package barrier

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Log is the node's replicated log, as a barrier uses it.
type Log interface {
	// BuildPush returns a message with the entries from start on, or with a prefix of them.
	BuildPush(start uint64) *wire.LogEntries
	// GetOwnerSize returns the longest log that this group's owner at slot has shown.
	GetOwnerSize(slot int) uint64
}

// AddressBooks is addressbook.Keeper without the methods that change it.
type AddressBooks interface {
	GetBook() *topology.AddressBook
}

// Tracker is a registry owner's progress on all pending barriers.
type Tracker struct {
	host      *host.Host
	log       Log
	addresses AddressBooks
	// entries is in log order.
	entries []*entryBarriers
}

// NewTracker returns a tracker that is empty until Reconcile.
func NewTracker(h *host.Host, log Log, addresses AddressBooks) *Tracker {
	return &Tracker{host: h, log: log, addresses: addresses}
}

// HasPending reports whether a barrier lacks its marker.
func (t *Tracker) HasPending() bool { return len(t.entries) > 0 }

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

// ListComplete returns the IDs of the barriers whose markers may be appended.
func (t *Tracker) ListComplete() []uint64 {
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

// Reconcile mirrors the registry's pending barriers. It leaves new ones to the preferred
// proposer for twice takeoverDelay.
func (t *Tracker) Reconcile(takeoverDelay time.Duration) {
	h := t.host
	if h.GetGroup() != topology.RegistryGroup {
		return
	}
	var lastID uint64
	t.entries = slices.DeleteFunc(t.entries, func(entry *entryBarriers) bool {
		lastID = entry.barriers[len(entry.barriers)-1].id
		entry.removeMarked(h.GetRegistry())
		return len(entry.barriers) == 0
	})
	var entry *entryBarriers
	for _, pending := range h.GetRegistry().ListBarriersAfter(lastID) {
		if entry == nil || entry.size != pending.Size {
			entry = &entryBarriers{size: pending.Size, since: h.Now(), nextSend: h.Now().Add(2 * takeoverDelay)}
			t.entries = append(t.entries, entry)
		}
		entry.addBarrier(&pending)
	}
}

// Drive sends the requests of the barriers that are due. The first
// attempt goes through relays, and later ones depend on no other node.
func (t *Tracker) Drive() {
	h := t.host
	if len(t.entries) == 0 {
		return
	}
	var direct, relayed [topology.MaxReplicas][]topology.GroupID // by slot
	startIndex := h.GetRegistry().Size()
	for _, entry := range t.entries {
		if !h.IsDue(entry.nextSend) {
			continue
		}
		t.skipRetiredGroups(entry)
		for slot := range h.GetLayout().Replicas {
			if !entry.isSent && t.canRelay(slot) {
				relayed[slot] = entry.addUnconfirmedGroups(relayed[slot], slot)
			} else {
				direct[slot] = entry.addUnconfirmedGroups(direct[slot], slot)
			}
		}
		// The request is preceded by the newest entry that it covers, which is the one that
		// gossip is least likely to have delivered.
		entry.isSent, startIndex = true, entry.size-1
		entry.nextSend = h.Now().Add(min(resendInterval+h.Now().Sub(entry.since)/4, maxResendInterval))
	}
	for slot, groups := range relayed {
		if len(groups) > 0 {
			h.Send(h.GetOwner(h.GetGroup(), slot), &wire.Relay{Dependency: h.DependOn(h.GetRegistry().Size()), StartIndex: startIndex, Groups: groups})
		}
	}
	for slot, groups := range direct {
		askOwners(h, t.log, groups, slot, startIndex)
	}
}

// askOwners sends a barrier request to the owner at slot of each group. The
// entries from startIndex on go ahead of it, which saves each owner a pull.
func askOwners(h *host.Host, log Log, groups []topology.GroupID, slot int, startIndex uint64) {
	if len(groups) == 0 {
		return
	}
	entries, request := log.BuildPush(startIndex), &wire.Barrier{Dependency: h.DependOn(h.GetRegistry().Size())}
	for _, group := range groups {
		h.Send(h.GetOwner(group, slot), entries)
		h.Send(h.GetOwner(group, slot), request)
	}
}

// AddConfirmation counts an owner's reply for each barrier whose entry that owner holds.
func (t *Tracker) AddConfirmation(confirmation wire.Confirmation) {
	layout := t.host.GetLayout()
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

// skipRetiredGroups ends the wait of an entry's barriers for retired groups. Their epochs were all
// pruned, so they accept nothing, even if a restored log has yet to replay the prunes.
func (t *Tracker) skipRetiredGroups(entry *entryBarriers) {
	for index, waiting := range slices.Backward(entry.waiting) {
		if t.addresses.GetBook().IsRetired(t.host.GetLayout(), waiting.group) {
			entry.endWait(index)
		}
	}
}

// canRelay reports whether the registry owner at slot is another node and appears to run.
// A running one pushes every new entry to this node, so its known log size stays current.
func (t *Tracker) canRelay(slot int) bool {
	return slot != t.host.GetSlot() && t.log.GetOwnerSize(slot)+maxRelayLag >= t.host.GetRegistry().Size()
}

// HandleRelayReply counts the forwarded replies, and asks the relay for more while a group has not confirmed.
func (t *Tracker) HandleRelayReply(from host.Peer, m *wire.RelayReply) {
	for _, confirmation := range m.Confirmations {
		t.AddConfirmation(confirmation)
	}
	if slices.ContainsFunc(t.entries, func(entry *entryBarriers) bool { return len(entry.waiting) > 0 }) {
		t.host.Send(from, &wire.Relay{Dependency: t.host.DependOn(0)})
	}
}
