package registrylog

import (
	"errors"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// InstallAddressBook stores and gossips a signed address book, if it is newer than the current one.
func (l *Log) InstallAddressBook(signed authority.Signed) error {
	isNewer, err := l.addresses.Install(signed)
	if isNewer {
		message := l.addresses.GetSigned()
		l.overlay.SendToNeighbors(&message)
	}
	return err
}

func (l *Log) handleAddressBook(from host.Peer, m *wire.AddressBook) {
	err := l.InstallAddressBook(m.Signed)
	if err != nil && !errors.Is(err, authority.ErrSuperseded) { // A peer may just be behind.
		l.host.GetLogger().Warn("rejected an address book", "peer", from.Node, "error", err)
	}
}

// GetAddressBook is [addressbook.Keeper.GetBook].
func (l *Log) GetAddressBook() *topology.AddressBook { return l.addresses.GetBook() }

// GetSignedAddressBook is [addressbook.Keeper.GetSigned].
func (l *Log) GetSignedAddressBook() wire.AddressBook { return l.addresses.GetSigned() }

// SendAddressBook is [addressbook.Keeper.SendBook].
func (l *Log) SendAddressBook(to host.Peer) { l.addresses.SendBook(to) }

// GetKeys is [addressbook.Keeper.GetKeys].
func (l *Log) GetKeys(node topology.NodeID) topology.KeyState { return l.addresses.GetKeys(node) }

// GetAuthorityChain is [addressbook.Keeper.GetAuthorityChain].
func (l *Log) GetAuthorityChain() authority.Chain { return l.addresses.GetAuthorityChain() }
