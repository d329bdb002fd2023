package registrylog

import (
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// dropsActiveGroup reports whether signed is from a later authority generation than current, and lacks one of its groups that
// the registry has activated. Only a rotation that has not seen the mesh writes such a book, with which no node could become ready.
func (l *Log) dropsActiveGroup(signed authority.Signed, current *topology.AddressBook) bool {
	book, err := topology.OpenAddressBook(l.host.Genesis.Anchor, nil, signed)
	activeCount := min(len(current.Nodes), l.host.Registry.GroupCount()*l.host.Layout.Replicas)
	if err != nil || book.Version < current.Version || topology.IsSameGeneration(book.Version, current.Version) || len(book.Nodes) >= activeCount {
		return false
	}
	l.host.Logger.Error("rejected an address book that lacks an active group; the previous authority key stays valid until `qcmesh authority rotate --discard-address-book`",
		"version", book.Version, "nodeCount", len(book.Nodes), "expectedNodeCount", activeCount)
	return true
}

// chooseInitialBook returns the stored book if the configured one drops an active group.
func (l *Log) chooseInitialBook(configured authority.Signed) authority.Signed {
	if signed, book := l.readStoredBook(); book != nil && l.dropsActiveGroup(configured, book) {
		return signed
	}
	return configured
}

// saveConfiguredGroups stores the address book if only the configuration has one of its added groups.
func (l *Log) saveConfiguredGroups() {
	storedCount := l.host.Genesis.GroupCount * l.host.Layout.Replicas
	if _, book := l.readStoredBook(); book != nil {
		storedCount = len(book.Nodes)
	}
	if len(l.addressBook.book.Nodes) > storedCount {
		l.host.PutUnreported(addressBookKey, 0, &l.addressBook.message)
	}
}

// readStoredBook returns nil if the store has no valid book. loadAddressBook reports an invalid one.
func (l *Log) readStoredBook() (authority.Signed, *topology.AddressBook) {
	var stored wire.AddressBook
	if !l.host.Load(addressBookKey, &stored) {
		return nil, nil
	}
	book, _ := topology.OpenAddressBook(l.host.Genesis.Anchor, nil, stored.Signed)
	return stored.Signed, book
}
