package membership

import (
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var (
	peerRevocationsKey = storage.Key{Space: host.SpaceAddressBook, Round: 5}
	// earlierPeerRevocationsKey has the format of earlier releases, without key hashes.
	earlierPeerRevocationsKey = storage.Key{Space: host.SpaceAddressBook, Round: 1}
)

// peerRevocations has the revocations that this node's address book lacks: those of peers' divergent books, and of its
// own earlier ones. Only a rotation ends them. They are stored, because the nodes that have those books may never return.
type peerRevocations struct {
	keys map[topology.NodeID]topology.KeyState
	// version is that of the node's own book at the last change.
	version     uint64
	changeCount int
}

func (r *peerRevocations) Code(c *codec.Coder) {
	codec.Uint(c, &r.version)
	nodes := r.listNodes()
	codec.Slice(c, &nodes, func(node *topology.NodeID, c *codec.Coder) {
		codec.Uint(c, node)
		keys := r.keys[*node]
		keys.Code(c)
		keys.Hash.Code(c)
		r.setKeys(*node, keys)
	})
}

// earlierPeerRevocations is only decoded. It has one element per node.
type earlierPeerRevocations peerRevocations

func (r *earlierPeerRevocations) Code(c *codec.Coder) {
	codec.Uint(c, &r.version)
	var states []topology.KeyState
	codec.Slice(c, &states, (*topology.KeyState).Code)
	for index, keys := range states {
		(*peerRevocations)(r).setKeys(topology.NodeID(index), keys)
	}
}

func (r *peerRevocations) listNodes() []topology.NodeID { return slices.Sorted(maps.Keys(r.keys)) }

func (r *peerRevocations) getKeys(node topology.NodeID) topology.KeyState { return r.keys[node] }

func (r *peerRevocations) setKeys(node topology.NodeID, keys topology.KeyState) {
	if r.keys == nil {
		r.keys = map[topology.NodeID]topology.KeyState{}
	}
	r.keys[node] = keys
}

// keepRevocations adds the revocations that the node's book lacks, unless version is from an earlier authority generation.
// A superseded key may be stolen, and can sign revocations for a node that has missed the rotation.
func (v *View) keepRevocations(getKeys func(topology.NodeID) topology.KeyState, version uint64) (isChanged bool) {
	own, joined := v.addressBook.book, &v.peerRevocations
	if version < own.Version && !topology.IsSameGeneration(version, own.Version) {
		return false
	}
	for node := range own.All() {
		if keys := getKeys(node); keys.MinGeneration > v.GetBookKeys(node).MinGeneration {
			joined.setKeys(node, keys)
			joined.version, isChanged = own.Version, true
			joined.changeCount++
		}
	}
	return isChanged
}

// loadPeerRevocations must follow loadAddressBook. The configured book may lack revocations of the stored one.
func (v *View) loadPeerRevocations() {
	var stored peerRevocations
	isStored := v.host.Load(peerRevocationsKey, &stored) || v.host.Load(earlierPeerRevocationsKey, (*earlierPeerRevocations)(&stored))
	if isStored && topology.IsSameGeneration(stored.version, v.addressBook.book.Version) {
		v.keepRevocations(stored.getKeys, stored.version)
	}
	if signed, book := v.readStoredBook(); book != nil && v.addressBook.chain.CheckExtends(authority.GetChain(signed)) == nil {
		v.keepRevocations(book.GetKeys, book.Version)
	}
}

// carryRevocations follows the adoption of the successor of previous.
func (v *View) carryRevocations(previous *topology.AddressBook) {
	known := v.peerRevocations
	v.peerRevocations.keys = nil
	v.keepRevocations(known.getKeys, previous.Version)
	if v.keepRevocations(previous.GetKeys, previous.Version) || len(known.keys) > 0 {
		v.host.Put(peerRevocationsKey, 0, &v.peerRevocations)
	}
}

// joinPeerRevocations ignores a book whose changes no command could merge, such as new keys for a majority, and
// one of a superseded key, which may be stolen.
func (v *View) joinPeerRevocations(signed authority.Signed) {
	own := v.addressBook.book
	book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, v.GetAuthorityChain(), signed)
	if err != nil || !topology.IsSameGeneration(book.Version, own.Version) {
		return
	}
	// The keys in which this node's book is ahead do not count against the other, which may be an earlier one that a peer has kept.
	for _, node := range book.ListMissingRevocations(own) {
		if address := book.Find(node); address != nil {
			*address = *own.Find(node)
		}
	}
	if _, err := own.Merge(v.host.Layout, book); err == nil && v.keepRevocations(book.GetKeys, book.Version) {
		v.host.Put(peerRevocationsKey, 0, &v.peerRevocations)
		v.keepUnadoptedBook(signed)
	}
}

// CountPeerRevocations returns a number that grows when GetKeys or GetAuthorityChain changes because of an unadopted address book.
func (v *View) CountPeerRevocations() int { return v.peerRevocations.changeCount }

// HasPeerRevocations reports whether the node knows a revocation that its address book lacks.
func (v *View) HasPeerRevocations() bool { return len(v.peerRevocations.keys) > 0 }

// GetBookKeys returns which keys of node are revoked by this node's address book or a peer's.
func (v *View) GetBookKeys(node topology.NodeID) topology.KeyState {
	keys := v.addressBook.book.GetKeys(node)
	if joined := v.peerRevocations.getKeys(node); joined.MinGeneration > keys.MinGeneration {
		return joined
	}
	return keys
}

// GetKeys returns which keys of node are revoked. The first release revoked a
// node by name in the registry log. Such an entry covers the keys which that
// release issued, all of generation 0, and so no later replacement.
func (v *View) GetKeys(node topology.NodeID) topology.KeyState {
	keys := v.GetBookKeys(node)
	if keys.MinGeneration == 0 && v.host.Registry.Identities.IsNodeRevoked(node) {
		return topology.KeyState{MinGeneration: 1, AwaitsReplacement: true, MayStillRun: true}
	}
	return keys
}

// GetSignedAddressBook returns the newest address book as peers exchange it.
func (v *View) GetSignedAddressBook() wire.AddressBook { return v.addressBook.message }

// SendAddressBook sends the newest address book to a peer.
func (v *View) SendAddressBook(to host.Peer) { v.host.Send(to, &v.addressBook.message) }
