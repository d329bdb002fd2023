package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// rehearsedVersion exceeds every restore ID and address book version of the real mesh.
const rehearsedVersion = 1 << 60

var rehearsedEntry = codec.Append(nil, &registry.Entry{Updates: []authority.Signed{
	meshAuthority.Sign(&registry.Update{Restores: []registry.Restore{{ID: rehearsedVersion}}}),
}})

// addRehearsal gives a stray copy what a rehearsal with a copy of the authority's key leaves:
// a registry log that ends with a later restore, and a newer address book.
func (p *process) addRehearsal() {
	m, v := p.mesh, p.verifier
	m.mark(divergedStrayCopy)
	book := m.addressBook
	book.Version, book.Nodes = rehearsedVersion, slices.Clone(book.Nodes)
	p.runEvent(func() {
		start := v.Registry.Checkpoint()
		v.Log.Handle(host.Peer{Node: v.ID}, &wire.LogEntries{Start: start, Entries: [][]byte{rehearsedEntry}, Latest: start})
		v.Log.Handle(host.Peer{Node: v.ID}, &wire.AddressBook{Signed: meshAuthority.Sign(&book)})
	})
}

// checkAddressBook requires that no stray copy's address book has reached p.
func (p *process) checkAddressBook() {
	if p.verifier.Log.Members.GetAddressBook().Version == rehearsedVersion {
		reportViolation("the address book", "%s has adopted the address book of a stray copy", p)
	}
}
