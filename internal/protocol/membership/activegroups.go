package membership

import (
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// breaksGroups reports whether signed is from a later authority generation than current, and lacks one of its groups that the registry has
// activated, or has one that was rightly retired, or lacks their added owners. Only a rotation that has not seen the mesh writes such a book, with which no node could become ready.
func (v *View) breaksGroups(signed authority.Signed, current *topology.AddressBook) bool {
	book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, nil, signed)
	if err != nil || book.Version < current.Version || topology.IsSameGeneration(book.Version, current.Version) {
		return false
	}
	if book.Shrinks(current) {
		return true
	}
	layout, state := v.host.Layout, v.host.Registry
	for group := range topology.GroupID(min(current.CountGroups(layout), state.GroupCount())) {
		isRetired := current.IsRetired(layout, group) && state.Groups.IsDrained(group) && state.Groups.GetUsage(group).UnprunedEpochCount == 0
		if !book.Has(layout.Owner(group, 0)) || isRetired && !book.IsRetired(layout, group) {
			return true
		}
	}
	return false
}

// chooseInitialBook returns the stored book if the configured one breaks or shrinks its groups.
func (v *View) chooseInitialBook(configured authority.Signed) authority.Signed {
	signed, stored := v.readStoredBook()
	if stored == nil {
		return configured
	}
	book, err := topology.OpenAddressBook(v.host.Genesis.Anchor, nil, configured)
	if err == nil && book.Version >= stored.Version && book.Shrinks(stored) || v.breaksGroups(configured, stored) {
		return signed
	}
	return configured
}

// SaveConfiguredBook stores the address book if only the configuration has one of its added groups, revocations or growth steps.
func (v *View) SaveConfiguredBook() {
	own := v.addressBook.book
	_, stored := v.readStoredBook()
	if stored == nil {
		stored = &topology.AddressBook{Nodes: make([]topology.Address, v.host.Genesis.GroupCount*v.host.Genesis.Replicas)}
	}
	if len(own.Nodes) > len(stored.Nodes) || own.Growth != stored.Growth || len(stored.ListMissingRevocations(own)) > 0 {
		if v.HasPeerRevocations() { // Some may be from the stored book.
			v.host.PutUnreported(peerRevocationsKey, 0, &v.peerRevocations)
		}
		v.host.PutUnreported(addressBookKey, 0, &v.addressBook.message)
	}
	if len(v.unadopted.messages) > 0 {
		v.host.PutUnreported(unadoptedBooksKey, 0, &v.unadopted)
	}
}

// readStoredBook returns nil if the store has no valid book. loadAddressBook reports an invalid one.
func (v *View) readStoredBook() (authority.Signed, *topology.AddressBook) {
	var stored wire.AddressBook
	if !v.host.Load(addressBookKey, &stored) {
		return nil, nil
	}
	book, _ := topology.OpenAddressBook(v.host.Genesis.Anchor, nil, stored.Signed)
	return stored.Signed, book
}
