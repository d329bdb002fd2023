package registrylog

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
func (l *Log) keepRevocations(getKeys func(topology.NodeID) topology.KeyState, version uint64) (isChanged bool) {
	own, joined := l.addressBook.book, &l.peerRevocations
	if version < own.Version && !topology.IsSameGeneration(version, own.Version) {
		return false
	}
	for node := range own.All() {
		if keys := getKeys(node); keys.MinGeneration > l.GetBookKeys(node).MinGeneration {
			joined.setKeys(node, keys)
			joined.version, isChanged = own.Version, true
			joined.changeCount++
		}
	}
	return isChanged
}

// loadPeerRevocations must follow loadAddressBook. The configured book may lack revocations of the stored one.
func (l *Log) loadPeerRevocations() {
	var stored peerRevocations
	isStored := l.host.Load(peerRevocationsKey, &stored) || l.host.Load(earlierPeerRevocationsKey, (*earlierPeerRevocations)(&stored))
	if isStored && topology.IsSameGeneration(stored.version, l.addressBook.book.Version) {
		l.keepRevocations(stored.getKeys, stored.version)
	}
	if signed, book := l.readStoredBook(); book != nil && l.addressBook.chain.CheckExtends(authority.GetChain(signed)) == nil {
		l.keepRevocations(book.GetKeys, book.Version)
	}
}

// carryRevocations follows the adoption of the successor of previous.
func (l *Log) carryRevocations(previous *topology.AddressBook) {
	known := l.peerRevocations
	l.peerRevocations.keys = nil
	l.keepRevocations(known.getKeys, previous.Version)
	if l.keepRevocations(previous.GetKeys, previous.Version) || len(known.keys) > 0 {
		l.host.Put(peerRevocationsKey, 0, &l.peerRevocations)
	}
}

// joinPeerRevocations ignores a book whose changes no command could merge, such as new keys for a majority, and
// one of a superseded key, which may be stolen.
func (l *Log) joinPeerRevocations(signed authority.Signed) {
	own := l.addressBook.book
	book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, l.GetAuthorityChain(), signed)
	if err != nil || !topology.IsSameGeneration(book.Version, own.Version) {
		return
	}
	// The keys in which this node's book is ahead do not count against the other, which may be an earlier one that a peer has kept.
	for _, node := range book.ListMissingRevocations(own) {
		if address := book.Find(node); address != nil {
			*address = *own.Find(node)
		}
	}
	if _, err := own.Merge(l.host.Layout, book); err == nil && l.keepRevocations(book.GetKeys, book.Version) {
		l.host.Put(peerRevocationsKey, 0, &l.peerRevocations)
		l.keepUnadoptedBook(signed)
	}
}

// CountPeerRevocations returns a number that grows when GetKeys or GetAuthorityChain changes because of an unadopted address book.
func (l *Log) CountPeerRevocations() int { return l.peerRevocations.changeCount }

// HasPeerRevocations reports whether the node knows a revocation that its address book lacks.
func (l *Log) HasPeerRevocations() bool { return len(l.peerRevocations.keys) > 0 }

// GetBookKeys returns which keys of node are revoked by this node's address book or a peer's.
func (l *Log) GetBookKeys(node topology.NodeID) topology.KeyState {
	keys := l.addressBook.book.GetKeys(node)
	if joined := l.peerRevocations.getKeys(node); joined.MinGeneration > keys.MinGeneration {
		return joined
	}
	return keys
}

// GetKeys returns which keys of node are revoked. The first release revoked a
// node by name in the registry log. Such an entry covers the keys which that
// release issued, all of generation 0, and so no later replacement.
func (l *Log) GetKeys(node topology.NodeID) topology.KeyState {
	keys := l.GetBookKeys(node)
	if keys.MinGeneration == 0 && l.host.Registry.IsNodeRevoked(node) {
		return topology.KeyState{MinGeneration: 1, AwaitsReplacement: true, MayStillRun: true}
	}
	return keys
}

// GetSignedAddressBook returns the newest address book as peers exchange it.
func (l *Log) GetSignedAddressBook() wire.AddressBook { return l.addressBook.message }

// SendAddressBook sends the newest address book to a peer.
func (l *Log) SendAddressBook(to host.Peer) { l.host.Send(to, &l.addressBook.message) }
