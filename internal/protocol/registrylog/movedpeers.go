package registrylog

import (
	"bytes"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// offeredBook is a newer address book from an unverified link, which it explains by moving the sender. A node whose peers have all
// moved can get the book in no other way. It takes the book once no machine that the book moves or revokes has answered for
// offerProbeDuration, so the book from a copy of the mesh never displaces a running node.
type offeredBook struct {
	// signed is nil without an offer.
	signed  authority.Signed
	version uint64
	// displaced has the nodes that the book moves or revokes.
	displaced             []topology.NodeID
	silentSince, nextSend time.Time
}

// requestOffer makes the sender of an unverified link answer with its book of version. The request
// is paced, because that sender may answer it with a further announcement.
func (l *Log) requestOffer(from host.Peer, version uint64) {
	if h := l.host; version > l.offer.version && h.IsDue(l.nextOfferRequest) {
		l.nextOfferRequest = h.Now.Add(offerProbeInterval)
		h.Send(from, l.buildGossip())
	}
}

// considerOffer ignores a book that changes this node, because that process must get it from a verified peer, or stay as it is.
func (l *Log) considerOffer(sender topology.NodeID, signed authority.Signed) {
	h, current := l.host, l.addressBook.book
	book, err := topology.OpenAddressBook(h.Genesis.Anchor, l.GetAuthorityChain(), signed)
	if err != nil || book.Version <= max(current.Version, l.offer.version) {
		return
	}
	var displaced []topology.NodeID
	for node, address := range current.All() {
		if next := book.Find(node); next == nil || next.Peer != address.Peer || next.Keys.MinGeneration != address.Keys.MinGeneration {
			displaced = append(displaced, node)
		}
	}
	if slices.Contains(displaced, sender) && !slices.Contains(displaced, h.ID) {
		l.offer = offeredBook{signed: bytes.Clone(signed), version: book.Version, displaced: displaced, silentSince: h.Now}
	}
}

// ObserveSender notes a message from the process at the address of node.
func (l *Log) ObserveSender(node topology.NodeID) {
	if slices.Contains(l.offer.displaced, node) {
		l.offer.silentSince = l.host.Now
	}
}

// tickOffer probes the displaced nodes with a message that every process answers.
func (l *Log) tickOffer() {
	switch h, offer := l.host, &l.offer; {
	case offer.signed == nil:
	case offer.version <= l.addressBook.book.Version || !l.MayLackAddressBook():
		*offer = offeredBook{}
	case h.IsDue(offer.nextSend.Add(host.MaxPauseDuration)):
		offer.silentSince, offer.nextSend = h.Now, h.Now // No probe has left for that long.
	case h.IsDue(offer.silentSince.Add(offerProbeDuration)):
		signed := offer.signed
		*offer = offeredBook{}
		h.Logger.Warn("taking an address book from a moved peer, because none of the machines that it replaces answers", "error", l.InstallAddressBook(signed))
	case h.IsDue(offer.nextSend):
		offer.nextSend = h.Now.Add(offerProbeInterval)
		for _, node := range offer.displaced {
			h.Send(host.Peer{Node: node}, new(wire.LinkChallenge))
		}
	}
}
