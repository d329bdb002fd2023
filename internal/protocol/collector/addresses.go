package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
)

// getVotesWithNewerAddresses returns the voters whose address book is newer than the client's. That book may
// move an owner, or revoke another voter, so these votes count only once the client has read it.
func (a *attempt) getVotesWithNewerAddresses() (slots quorum.Slots) {
	for slot := range a.voted.All() {
		if a.votes[slot].AddressBookVersion > a.group.AddressBookVersion {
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
	g := a.group
	g.UpdateAddressBookVersion()
	for slot := range a.getVotesWithNewerAddresses().All() {
		c.lookups.RequestAddresses(g, g.GetConnectedLink(slot), a.call.Certificate.Key)
	}
}

// applyNewerAddresses continues the attempts of g if a lookup has brought a newer address book.
func (c *Collector) applyNewerAddresses(g *linkpool.Group) {
	g.UpdateAddressBookVersion()
	for _, a := range slices.Clone(c.attempts.open) {
		if a.group == g && a.phase == phaseVoting {
			c.askUnreachedOwners(a)
			c.advanceVoting(a)
		}
	}
}

// discardRevokedVotes removes the deciding votes whose keys the directory has revoked since
// their handshakes, and reports whether there were any.
func (a *attempt) discardRevokedVotes(nodes *Directory, deciding quorum.Slots) bool {
	g := a.group
	for slot := range deciding.All() {
		if nodes.CheckKey(g.Layout.Owner(g.ID, slot), a.keyGenerations[slot]) != nil {
			a.voted &^= bitset.Only(slot)
			a.disconnected |= bitset.Only(slot)
		}
	}
	return deciding&^a.voted != 0
}
