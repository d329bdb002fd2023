package lookup

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
)

// FanOut verifiers get each lookup for which a call waits, so that no
// single one delays it. That many also confirm a small group size.
const FanOut = 3

// chooser decides which verifiers get a lookup.
type chooser struct {
	links *linkpool.Pool
	// recentLinks are the last links that answered. A lookup on them needs no handshake.
	recentLinks [FanOut]*linkpool.Link
}

// chooseLookupLinks prefers links that have just answered. It then draws from the
// known nodes and the seeds, so it depends on no particular one of them.
func (c *chooser) chooseLookupLinks() []*linkpool.Link {
	return c.addRandomLinks(c.pruneRecentLinks(), FanOut)
}

// chooseRefreshLinks returns one link for a background read: a new one until
// FanOut verifiers have answered, and then any of those. A revoked node that
// got every such request could hide its revocation for as long as it ran.
func (c *chooser) chooseRefreshLinks() []*linkpool.Link {
	recent := c.pruneRecentLinks()
	links := c.addRandomLinks(recent, min(len(recent)+1, FanOut))
	if len(links) > len(recent) || len(links) == 0 {
		return links[len(recent):]
	}
	return []*linkpool.Link{links[c.links.Random.IntN(len(links))]}
}

// chooseLinksAfterFailure returns a recent link and a random one, because the recent verifiers may all have an old
// address book, as a retired group that still runs does. If both are seeds or owners of failed, it adds a node of another group.
func (c *chooser) chooseLinksAfterFailure(failed *linkpool.Group) []*linkpool.Link {
	recent := c.pruneRecentLinks()
	links := slices.Delete(c.addRandomLinks(recent, len(recent)+1), min(1, len(recent)), len(recent))
	if slices.ContainsFunc(links, func(link *linkpool.Link) bool { return link.HasGroup() && !link.IsInGroup(failed) }) {
		return links
	}
	if others := slices.DeleteFunc(c.links.Directory.ListGroups(), func(id topology.GroupID) bool { return id == failed.ID }); len(others) > 0 {
		g := c.links.GetOrAddGroup(others[c.links.Random.IntN(len(others))], failed.Layout)
		links = linkpool.AppendLink(links, g.OpenVoteLink(c.links.Random.IntN(g.Layout.Replicas), true))
	}
	return links
}

// pruneRecentLinks closes the recent links that are no longer usable, and returns the others.
func (c *chooser) pruneRecentLinks() (links []*linkpool.Link) {
	for _, link := range c.recentLinks {
		c.links.CloseIfUnusable(link)
		links = linkpool.AppendLink(links, link)
	}
	return links
}

// addRandomLinks extends links to count verifiers, if that many are known.
func (c *chooser) addRandomLinks(links []*linkpool.Link, count int) []*linkpool.Link {
	if len(links) >= count {
		return links
	}
	layout, seeds := c.links.Directory.GetLayout(), c.links.Directory.ListSeeds()
	var nodeIDs []topology.NodeID
	if layout.Replicas > 0 {
		nodeIDs = c.links.Directory.ListNodeIDs()
	}
	for _, index := range c.links.Random.Perm(len(nodeIDs) + len(seeds)) {
		switch {
		case len(links) == count:
			return links
		case index < len(nodeIDs):
			links = linkpool.AppendLink(links, c.links.GetOrAddGroup(layout.Group(nodeIDs[index]), layout).OpenVoteLink(layout.Slot(nodeIDs[index]), true))
		case !c.links.Directory.IsEndpointRetired(seeds[index-len(nodeIDs)]):
			links = linkpool.AppendLink(links, c.links.OpenEndpointLink(linkpool.Address{Endpoint: seeds[index-len(nodeIDs)], Protocol: clientwire.VoteProtocol}))
		}
	}
	return links
}

func (c *chooser) recordAnswer(link *linkpool.Link) {
	if !slices.Contains(c.recentLinks[:], link) {
		copy(c.recentLinks[1:], c.recentLinks[:])
		c.recentLinks[0] = link
	}
}

// forgetAnswers makes the next lookup ask other verifiers.
func (c *chooser) forgetAnswers() { clear(c.recentLinks[:]) }
