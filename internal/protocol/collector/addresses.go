package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// getAddressBookVersion returns the version from which the directory has the address of node.
func (d *Directory) getAddressBookVersion(node topology.NodeID) uint64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.nodes[node].addressBookVersion
}

// getVotesWithNewerAddresses returns the voters whose address book is newer than the client's. That book may
// move an owner, or revoke another voter, so these votes count only once the client has read it.
func (a *attempt) getVotesWithNewerAddresses() (slots quorum.Slots) {
	for slot := range a.voted.All() {
		if a.votes[slot].AddressBookVersion > a.flow.group.addressBookVersion {
			slots |= bitset.Only(slot)
		}
	}
	return slots
}

// requestNewerAddresses asks each such voter for the addresses of its group.
func (c *Collector) requestNewerAddresses(a *attempt) {
	if a.getVotesWithNewerAddresses() == 0 {
		return
	}
	g := a.flow.group
	g.addressBookVersion = c.Directory.getAddressBookVersion(g.layout.Owner(g.id, 0))
	for slot := range a.getVotesWithNewerAddresses().All() {
		link := g.owners[slot].getConnectedLink()
		isAsked := func(l *lookup) bool { return l.group == g && slices.Contains(l.unanswered, link) }
		if link != nil && !slices.ContainsFunc(c.lookups.open, isAsked) {
			c.startLookup(&lookup{request: clientwire.Lookup{Key: a.call.Certificate.Key}, group: g}, []*Link{link})
		}
	}
}

// applyNewerAddresses continues the attempts of g if a lookup has brought a newer address book.
func (c *Collector) applyNewerAddresses(g *group) {
	g.addressBookVersion = c.Directory.getAddressBookVersion(g.layout.Owner(g.id, 0))
	for _, a := range slices.Clone(c.attempts) {
		if a.flow != nil && a.flow.group == g && a.phase == phaseVoting {
			c.askUnreachedOwners(a)
			c.advanceVoting(a)
		}
	}
}

// discardRevokedVotes removes the deciding votes whose keys the directory has revoked since
// their handshakes, and reports whether there were any.
func (c *Collector) discardRevokedVotes(a *attempt, deciding quorum.Slots) bool {
	g := a.flow.group
	for slot := range deciding.All() {
		if c.Directory.CheckKey(g.layout.Owner(g.id, slot), a.keyGenerations[slot]) != nil {
			a.voted &^= bitset.Only(slot)
			a.disconnected |= bitset.Only(slot)
		}
	}
	return deciding&^a.voted != 0
}
