package host

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Bounds on what may wait for a slow disk.
const (
	maxUnsyncedBytes  = 16 << 20
	maxOutboxMessages = 32 << 10
)

// envelope addresses a message that waits until the log is durable up to position.
type envelope struct {
	position storage.Position
	to       Peer
}

// continuation is a function that waits until the log is durable up to position.
type continuation struct {
	position storage.Position
	run      func()
}

// Send transmits a message that promises nothing about this node's disk. No
// method of Host retains a message.
func (h *Host) Send(to Peer, message wire.Message) { h.transmit(to, h.encode(message)) }

// SendToOwnAddress transmits message over the network to the process that listens
// at this node's address in the address book, which may be another copy of it.
func (h *Host) SendToOwnAddress(message wire.Message) {
	if h.err == nil {
		h.Environment.Send(Peer{Node: h.ID}, h.encode(message))
	}
}

func (h *Host) encode(message wire.Message) wire.Encoded {
	h.encoded = wire.Append(&h.coder, h.encoded[:0], message)
	if h.Layout.HasAddedOwner {
		wire.MarkAddedOwner(h.encoded)
	}
	return h.encoded
}

func (h *Host) transmit(to Peer, message wire.Encoded) {
	switch {
	case h.err != nil || h.isStopping:
	case to == Peer{Node: h.ID}:
		h.loopback.Push(message)
	default:
		h.Environment.Send(to, message)
	}
}

// Broadcast sends message to the owners of group, except those in answered.
func (h *Host) Broadcast(group topology.GroupID, answered quorum.Slots, message wire.Message) {
	encoded := h.encode(message)
	for slot := range h.Layout.Replicas {
		if !answered.Has(slot) {
			h.transmit(h.GetOwner(group, slot), encoded)
		}
	}
}

// SendWhenDurable sends message once every write so far is durable. That covers
// the reply to a duplicate request whose first write is still syncing.
func (h *Host) SendWhenDurable(to Peer, message wire.Message) {
	if end := h.Store.GetEnd(); end <= h.durableEnd {
		h.Send(to, message)
	} else if len(h.outbox) < maxOutboxMessages {
		h.outbox = append(h.outbox, envelope{end, to})
		h.outboxMessages.Push(h.encode(message))
	}
}

// RunWhenDurable calls run once every write so far is durable.
func (h *Host) RunWhenDurable(run func()) {
	if end := h.Store.GetEnd(); end <= h.durableEnd {
		run()
	} else {
		h.continuations = append(h.continuations, continuation{end, run})
	}
}

// HandleDurable releases what waited for positions up to end.
func (h *Host) HandleDurable(end storage.Position) {
	h.durableEnd = max(h.durableEnd, end)
	count := 0
	for ; count < len(h.outbox) && h.outbox[count].position <= end; count++ {
		h.transmit(h.outbox[count].to, h.outboxMessages.At(count))
	}
	h.outbox = slices.Delete(h.outbox, 0, count)
	h.outboxMessages.Drop(count)
	for len(h.continuations) > 0 && h.continuations[0].position <= end {
		run := h.continuations[0].run
		h.continuations = h.continuations[1:]
		run()
	}
}

// GetDurableEnd returns the position up to which the log is durable.
func (h *Host) GetDurableEnd() storage.Position { return h.durableEnd }

// IsBacklogged reports that the disk is too far behind, or too full, to take more records.
// A recovery goes on with a full disk, because a prune needs an active majority.
func (h *Host) IsBacklogged() bool {
	return h.GetUnsyncedSize() > maxUnsyncedBytes || h.IsDiskFull && h.Active
}

// DeliverLoopback passes the messages that this node sent to itself to handle,
// and reports whether there were any.
func (h *Host) DeliverLoopback(handle func(Peer, *wire.Queue)) bool {
	hasMessages := h.loopback.Len() > 0
	for h.loopback.Len() > 0 {
		h.loopback, h.delivering = h.delivering, h.loopback
		handle(Peer{Node: h.ID}, &h.delivering)
		h.delivering.Drop(h.delivering.Len())
	}
	return hasMessages
}
