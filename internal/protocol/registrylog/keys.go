package registrylog

import (
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// GetKeys returns which keys of node are revoked. The first release revoked a
// node by name in the registry log. Such an entry covers the keys which that
// release issued, all of generation 0, and so no later replacement.
func (l *Log) GetKeys(node topology.NodeID) topology.KeyState {
	keys := l.addressBook.book.GetKeys(node)
	if keys.MinGeneration == 0 && l.host.Registry.IsNodeRevoked(node) {
		return topology.KeyState{MinGeneration: 1, AwaitsReplacement: true, MayStillRun: true}
	}
	return keys
}

// GetSignedAddressBook returns the newest address book as peers exchange it.
func (l *Log) GetSignedAddressBook() wire.AddressBook { return l.addressBook.message }

// SendAddressBook sends the newest address book to a peer.
func (l *Log) SendAddressBook(to host.Peer) { l.host.Send(to, &l.addressBook.message) }
