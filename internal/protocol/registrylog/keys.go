package registrylog

import (
	"bytes"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var peerRevocationsKey = storage.Key{Space: host.SpaceAddressBook, Round: 1}

// peerRevocations has the revocations of peers' address books that diverge from this node's, until a
// rotation. They are stored, because the nodes that have those books may never return.
type peerRevocations struct {
	// keys is indexed by NodeID.
	keys []topology.KeyState
	// version is that of the node's own book at the last change.
	version     uint64
	changeCount int
}

func (r *peerRevocations) Code(c *codec.Coder) {
	codec.Uint(c, &r.version)
	codec.Slice(c, &r.keys, (*topology.KeyState).Code)
}

func (r *peerRevocations) getKeys(node topology.NodeID) topology.KeyState {
	if int(node) >= len(r.keys) {
		return topology.KeyState{}
	}
	return r.keys[node]
}

// loadPeerRevocations must follow loadAddressBook.
func (l *Log) loadPeerRevocations() {
	var stored peerRevocations
	if l.host.Load(peerRevocationsKey, &stored) && topology.IsSameGeneration(stored.version, l.addressBook.book.Version) {
		l.peerRevocations = stored
	}
}

// joinPeerRevocations ignores a book that no command could merge with this node's.
func (l *Log) joinPeerRevocations(signed authority.Signed) {
	own, joined := l.addressBook.book, &l.peerRevocations
	book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, l.GetAuthorityChain(), signed)
	if err != nil || !topology.IsSameGeneration(book.Version, own.Version) {
		return
	}
	if _, err := own.Merge(l.host.Layout, book); err != nil {
		return
	}
	previousCount := joined.changeCount
	for _, node := range own.ListMissingRevocations(book) {
		if keys := book.GetKeys(node); keys.MinGeneration > joined.getKeys(node).MinGeneration {
			joined.keys = append(joined.keys, make([]topology.KeyState, max(0, int(node)+1-len(joined.keys)))...)
			joined.keys[node] = keys
			joined.changeCount++
		}
	}
	if joined.changeCount != previousCount {
		joined.version = own.Version
		l.host.Put(peerRevocationsKey, 0, joined)
		l.sendToNeighbors(&wire.AddressBook{Signed: bytes.Clone(signed)}) // A client may read the nodes from any of them.
	}
}

// CountPeerRevocations returns a number that grows when GetKeys changes because of a peer's divergent address book.
func (l *Log) CountPeerRevocations() int { return l.peerRevocations.changeCount }

// HasPeerRevocations reports whether a peer's divergent address book has added a revocation since the last rotation.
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
