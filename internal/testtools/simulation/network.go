package simulation

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const maxLongDelay = 500 * time.Millisecond

// byteArrayPattern matches the hashes and signatures that a trace leaves out.
var byteArrayPattern = regexp.MustCompile(`\[(\d{1,3} ){20,}\d{1,3}\]`)

// packet is a message in transit. The message has been encoded and decoded, so
// it shares no memory with its sender.
type packet struct {
	from    *process
	to      host.Peer
	message wire.Message
	// hasAddedOwner is the flag in the encoding.
	hasAddedOwner bool
}

// filter intercepts the packets that match when they are sent.
type filter struct {
	matches func(*packet) bool
	// isHolding keeps the packets until the filter is removed. Otherwise they are lost.
	isHolding bool
	held      []*packet
}

type network struct {
	mesh    *mesh
	coder   codec.Coder
	buffer  []byte
	filters []*filter
	// orphanedProofCount counts the messages with proofs that arrived after their sender had stopped.
	orphanedProofCount int
	// onSend, if not nil, sees every packet.
	onSend func(*packet)
}

func (n *network) dropPackets(matches func(*packet) bool) *filter {
	n.filters = append(n.filters, &filter{matches: matches})
	return n.filters[len(n.filters)-1]
}

func (n *network) holdPackets(matches func(*packet) bool) *filter {
	f := n.dropPackets(matches)
	f.isHolding = true
	return f
}

func (n *network) removeFilter(f *filter) {
	n.filters = slices.DeleteFunc(n.filters, func(other *filter) bool { return other == f })
	for _, held := range f.held {
		n.transmit(held)
	}
	f.held = nil
}

func (n *network) removeFilters() {
	for len(n.filters) > 0 {
		n.removeFilter(n.filters[0])
	}
}

func (n *network) send(from *process, to host.Peer, message wire.Encoded) {
	for isSending := !n.mesh.drawBool(n.mesh.lossRate); isSending; isSending = n.mesh.drawBool(n.mesh.duplicationRate) {
		n.route(&packet{from, to, n.decodeMessage(from, message), wire.HasAddedOwner(message)})
	}
}

func (n *network) decodeMessage(from *process, message wire.Encoded) wire.Message {
	decoded, err := wire.Decode(&n.coder, bytes.Clone(message))
	if err != nil {
		reportViolation("the wire format", "%s sent %x: %v", from, message, err)
	}
	return decoded
}

func (n *network) route(p *packet) {
	p.from.observeFence(p.message)
	n.mesh.imports.observeMessage(p.from, p.message)
	if n.onSend != nil {
		n.onSend(p)
	}
	for _, f := range n.filters {
		if f.matches(p) {
			if f.isHolding {
				f.held = append(f.held, p)
			}
			return
		}
	}
	n.transmit(p)
}

// transmit gives each packet its own delay, which reorders them.
func (n *network) transmit(p *packet) {
	n.mesh.schedule(n.mesh.drawNetworkDelay(), func() { n.deliver(p) })
}

func (m *mesh) drawNetworkDelay() time.Duration {
	if m.drawBool(m.longDelayRate) {
		return m.drawDuration(maxLongDelay)
	}
	return m.drawDuration(m.maxNetworkDelay)
}

// deliver resolves an address only now, so a packet can reach a process that
// started after it was sent. A link leads to one process only.
func (n *network) deliver(p *packet) {
	m, destination := n.mesh, n.mesh.getNode(p.to.Node)
	receiver := destination.findAddressedProcess(p.from)
	if p.to.Link != 0 {
		receiver = m.processes[p.to.Link-1]
	}
	if receiver == nil || !receiver.isRunning() {
		return
	}
	if m.trace != nil {
		m.logf("%s > %s %T %s", p.from, receiver, p.message, byteArrayPattern.ReplaceAllString(fmt.Sprintf("%+v", p.message), "…"))
	}
	n.observeDelivery(p, receiver)
	receiver.runEvent(func() {
		from := host.Peer{Node: p.from.node.id, Link: p.from.link}
		if p.to.Link != 0 {
			from.Link = 0 // A reply arrives on the link that its receiver has dialed.
		}
		if !receiver.admitPeer(from, p.from) {
			return
		}
		n.buffer = wire.Append(&n.coder, n.buffer[:0], p.message)
		if p.hasAddedOwner {
			wire.MarkAddedOwner(n.buffer)
		}
		receiver.verifier.HandleMessage(from, n.buffer)
		clear(n.buffer) // exposes a handler that retains the bytes
	})
}

func (n *network) observeDelivery(p *packet, receiver *process) {
	m, slot := n.mesh, p.from.verifier.Slot
	if vector := findAcknowledgementVector(p.message); vector != nil {
		m.markIf(obsoleteReply, vector[slot] < p.from.node.incarnation)
	}
	switch message := p.message.(type) {
	case *wire.MergeReply:
		receiver.mergeReplyEvents[slot] = m.eventCount
		m.markIf(repeatedReply, len(message.FurtherIDs) > 0)
	case *wire.Proofs:
		if !p.from.isRunning() {
			n.orphanedProofCount++
		}
	case *wire.Fence:
		m.markIf(obsoleteFence, !p.from.isRunning())
	case *wire.FenceReply:
		m.markIf(copiedVote, message.Acceptor.HasValue())
	case *wire.ProposalReply:
		m.markIf(preemptedProposer, int(message.State.Promised.Slot) != receiver.verifier.Slot)
	case *wire.KeyCopyReply:
		m.markIf(copiedKey, !message.Value.IsEmpty())
	case *wire.ScanReply:
		m.markIf(copyAfterRelocation, message.RelocationEnd > message.Next)
	}
}

// findAcknowledgementVector returns the vector of a reply that counts toward a
// majority, and nil for any other message.
func findAcknowledgementVector(message wire.Message) *quorum.Vector {
	switch reply := message.(type) {
	case *wire.MergeReply:
		return &reply.Vector
	case *wire.ReadReply:
		return &reply.Vector
	case *wire.ProposalReply:
		return &reply.Vector
	case *wire.SyncReply:
		return &reply.Vector
	case *wire.BarrierReply:
		return &reply.Vector
	}
	return nil
}
