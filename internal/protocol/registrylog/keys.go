package registrylog

import (
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// peerRevocations has the revocations of peers' address books that diverge from this node's, until a command merges the
// books. They are not stored, because each recovery exchanges the books again.
type peerRevocations struct {
	keys        map[topology.NodeID]topology.KeyState
	changeCount int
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
	for _, node := range own.ListMissingRevocations(book) {
		if keys := book.GetKeys(node); keys.MinGeneration > joined.keys[node].MinGeneration {
			if joined.keys == nil {
				joined.keys = make(map[topology.NodeID]topology.KeyState)
			}
			joined.keys[node] = keys
			joined.changeCount++
		}
	}
}

// CountPeerRevocations returns a number that grows when GetKeys changes because of a peer's divergent address book.
func (l *Log) CountPeerRevocations() int { return l.peerRevocations.changeCount }

// GetKeys returns which keys of node are revoked. The first release revoked a
// node by name in the registry log. Such an entry covers the keys which that
// release issued, all of generation 0, and so no later replacement.
func (l *Log) GetKeys(node topology.NodeID) topology.KeyState {
	keys := l.addressBook.book.GetKeys(node)
	if joined := l.peerRevocations.keys[node]; joined.MinGeneration > keys.MinGeneration {
		keys = joined
	}
	if keys.MinGeneration == 0 && l.host.Registry.IsNodeRevoked(node) {
		return topology.KeyState{MinGeneration: 1, AwaitsReplacement: true, MayStillRun: true}
	}
	return keys
}

// GetSignedAddressBook returns the newest address book as peers exchange it.
func (l *Log) GetSignedAddressBook() wire.AddressBook { return l.addressBook.message }

// SendAddressBook sends the newest address book to a peer.
func (l *Log) SendAddressBook(to host.Peer) { l.host.Send(to, &l.addressBook.message) }
