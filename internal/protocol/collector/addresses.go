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

// handleAnnouncement takes the place of the lookup that the next vote on link would cause.
func (c *Collector) handleAnnouncement(link *Link, announcement *clientwire.LookupReply) {
	c.Directory.joinAnnouncement(link, announcement)
	c.limitGroupVersions()
	layout := topology.Layout{Replicas: c.Directory.getReplicas()}
	if layout.Replicas == 0 {
		return
	}
	if g := c.groups[layout.Group(link.Node)]; g != nil && announcement.AddressBookVersion > g.addressBookVersion {
		c.applyNewerAddresses(g)
	}
}

// limitGroupVersions follows a directory that has corrected a false version.
func (c *Collector) limitGroupVersions() {
	for _, g := range c.groups {
		g.addressBookVersion = min(g.addressBookVersion, c.Directory.getAddressBookVersion(g.layout.Owner(g.id, 0)))
	}
}

// handleLateVote reads the addresses of an owner that has a newer address book. That book may revoke the faster owners.
func (c *Collector) handleLateVote(link *Link, vote *clientwire.Vote) {
	if c.isDue(link.addressCheckAt) && vote.AddressBookVersion > c.Directory.getAddressBookVersion(link.Node) {
		c.checkAddresses(link)
	}
}

// handleMissingVote checks the addresses of an owner that only abstains, because an abstention has no version.
func (c *Collector) handleMissingVote(link *Link) {
	if c.isDue(link.addressCheckAt) && c.isDue(link.votedAt.Add(addressCheckInterval)) {
		c.checkAddresses(link)
	}
}

func (c *Collector) checkAddresses(link *Link) {
	link.addressCheckAt = c.now.Add(addressCheckInterval)
	if len(c.Directory.seeds) > 0 && !link.isClosed && !c.isClosed { // a verifier has its own address book
		request := clientwire.Lookup{FirstEpochID: noPlacements, AddressBookVersion: c.Directory.getAddressBookVersion(link.Node)}
		c.startLookup(&lookup{request: request}, []*Link{link})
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
