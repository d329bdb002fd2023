package lookup

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
)

// RequestAddresses asks the owner at link, which may be nil, for the addresses of g, to which key belongs.
func (r *Resolver) RequestAddresses(g *linkpool.Group, link *linkpool.Link, key certificate.Key) {
	isAsked := func(l *lookup) bool { return l.group == g && slices.Contains(l.unanswered, link) }
	if link != nil && !slices.ContainsFunc(r.open, isAsked) {
		r.startLookup(&lookup{request: clientwire.Lookup{Key: key}, group: g}, []*linkpool.Link{link})
	}
}

// HandleAnnouncement takes the place of the lookup that the next vote on link would cause.
func (r *Resolver) HandleAnnouncement(link *linkpool.Link, announcement *clientwire.LookupReply) {
	r.directory.JoinReply(directory.Origin{Node: link.Node, KeyGeneration: link.GetKeyGeneration(), Link: link}, &clientwire.LookupReply{AddressBookVersion: announcement.AddressBookVersion, Nodes: announcement.Nodes}, false)
	r.pool.LimitGroupVersions()
	layout := r.directory.GetLayout()
	if layout.Replicas == 0 {
		return
	}
	if g := r.pool.GetGroup(layout.Group(link.Node)); g != nil && announcement.AddressBookVersion > g.AddressBookVersion {
		r.handleAddresses(g)
	}
}

// HandleLateVote reads the addresses of an owner that has a newer address book. That book may revoke the faster owners.
func (r *Resolver) HandleLateVote(link *linkpool.Link, vote *clientwire.Vote) {
	if r.clock.IsDue(link.AddressCheckAt) && vote.AddressBookVersion > r.directory.GetAddressBookVersion(link.Node) {
		r.CheckAddresses(link)
	}
}

// HandleMissingVote checks the addresses of an owner that only abstains, because an abstention has no version.
func (r *Resolver) HandleMissingVote(link *linkpool.Link) {
	if r.clock.IsDue(link.AddressCheckAt) && r.clock.IsDue(link.VotedAt.Add(AddressCheckInterval)) {
		r.CheckAddresses(link)
	}
}

// CheckAddresses reads the address book of the verifier at link, if it is newer.
func (r *Resolver) CheckAddresses(link *linkpool.Link) {
	link.AddressCheckAt = r.clock.Now().Add(AddressCheckInterval)
	if r.directory.HasSeeds() && link.IsOpen() && !r.isClosed { // a verifier has its own address book
		request := clientwire.Lookup{FirstEpochID: directory.NoPlacements, AddressBookVersion: r.directory.GetAddressBookVersion(link.Node)}
		r.startLookup(&lookup{request: request}, []*linkpool.Link{link})
	}
}
