package membership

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

// ObserveUnverifiedVersion notes the book version that an unverified link has announced, and reports whether to ask
// for that book by gossip. The requests are paced, because the sender may answer one with a further announcement.
func (v *View) ObserveUnverifiedVersion(version uint64) (mustRequest bool) {
	h := v.host
	if version <= v.addressBook.book.Version {
		return false
	}
	v.unverifiedBookVersion, v.unverifiedBookExpiry = version, h.Now.Add(unverifiedBookTimeout)
	if mustRequest = version > v.offer.version && h.IsDue(v.nextOfferRequest); mustRequest {
		v.nextOfferRequest = h.Now.Add(offerProbeInterval)
	}
	return mustRequest
}

// ConsiderOffer ignores a book that changes this node, because that process must get it from a verified peer, or stay as it is.
func (v *View) ConsiderOffer(sender topology.NodeID, signed authority.Signed) {
	h, current := v.host, v.addressBook.book
	book, err := topology.OpenAddressBook(h.Genesis.Anchor, v.GetAuthorityChain(), signed)
	if err != nil || book.Version <= max(current.Version, v.offer.version) {
		return
	}
	var displaced []topology.NodeID
	for node, address := range current.All() {
		if next := book.Find(node); next == nil || next.Peer != address.Peer || next.Keys.MinGeneration != address.Keys.MinGeneration {
			displaced = append(displaced, node)
		}
	}
	if slices.Contains(displaced, sender) && !slices.Contains(displaced, h.ID) {
		v.offer = offeredBook{signed: bytes.Clone(signed), version: book.Version, displaced: displaced, silentSince: h.Now}
	}
}

// ObserveSender notes a message from the process at the address of node.
func (v *View) ObserveSender(node topology.NodeID) {
	if slices.Contains(v.offer.displaced, node) {
		v.offer.silentSince = v.host.Now
	}
}

// ProbeOffer probes the displaced nodes with a message that every process answers.
func (v *View) ProbeOffer() {
	switch h, offer := v.host, &v.offer; {
	case offer.signed == nil:
	case offer.version <= v.addressBook.book.Version || !v.MayLackAddressBook():
		*offer = offeredBook{}
	case h.IsDue(offer.nextSend.Add(host.MaxPauseDuration)):
		offer.silentSince, offer.nextSend = h.Now, h.Now // No probe has left for that long.
	case h.IsDue(offer.silentSince.Add(offerProbeDuration)):
		signed := offer.signed
		*offer = offeredBook{}
		h.Logger.Warn("taking an address book from a moved peer, because none of the machines that it replaces answers", "error", v.InstallAddressBook(signed))
	case h.IsDue(offer.nextSend):
		offer.nextSend = h.Now.Add(offerProbeInterval)
		for _, node := range offer.displaced {
			h.Send(host.Peer{Node: node}, new(wire.LinkChallenge))
		}
	}
}
