package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// chooseLookupLinks prefers links that have just answered. It then draws from the
// known nodes and the seeds, so it depends on no particular one of them.
func (c *Collector) chooseLookupLinks() []*Link {
	return c.addRandomLinks(c.filterRecentLinks(), lookupFanOut)
}

// chooseRefreshLinks returns one link for a background read: a new one until
// lookupFanOut verifiers have answered, and then any of those. A revoked node that
// got every such request could hide its revocation for as long as it ran.
func (c *Collector) chooseRefreshLinks() []*Link {
	recent := c.filterRecentLinks()
	links := c.addRandomLinks(recent, min(len(recent)+1, lookupFanOut))
	if len(links) > len(recent) || len(links) == 0 {
		return links[len(recent):]
	}
	return []*Link{links[c.Random.IntN(len(links))]}
}

// chooseOtherLink returns one link that is not a recent one, if any is known. The recent
// verifiers may all answer with an old address book, as a retired group that still runs does.
func (c *Collector) chooseOtherLink() []*Link {
	recent := c.filterRecentLinks()
	if links := c.addRandomLinks(recent, len(recent)+1); len(links) > len(recent) {
		return links[len(recent):]
	}
	return c.chooseRefreshLinks()
}

// filterRecentLinks closes the recent links that are no longer usable, and returns the others.
func (c *Collector) filterRecentLinks() (links []*Link) {
	for _, link := range c.lookups.recentLinks {
		c.closeIfUnusable(link)
		links = appendLink(links, link)
	}
	return links
}

// addRandomLinks extends links to count verifiers, if that many are known.
func (c *Collector) addRandomLinks(links []*Link, count int) []*Link {
	if len(links) >= count {
		return links
	}
	layout, seeds := topology.Layout{Replicas: c.Directory.getReplicas()}, c.Directory.seeds
	var nodeIDs []topology.NodeID
	if layout.Replicas > 0 {
		nodeIDs = c.Directory.listNodeIDs()
	}
	for _, index := range c.Random.Perm(len(nodeIDs) + len(seeds)) {
		switch {
		case len(links) == count:
			return links
		case index < len(nodeIDs):
			links = appendLink(links, c.getOrAddGroup(layout.Group(nodeIDs[index]), layout).openVoteLink(c, layout.Slot(nodeIDs[index]), true))
		case !c.Directory.isEndpointRetired(seeds[index-len(nodeIDs)]):
			links = appendLink(links, c.openEndpointLink(linkAddress{seeds[index-len(nodeIDs)], clientwire.VoteProtocol}))
		}
	}
	return links
}

// appendLink adds link if it is open and leads to another endpoint than those of links.
func appendLink(links []*Link, link *Link) []*Link {
	if link == nil || link.isClosed || slices.ContainsFunc(links, func(other *Link) bool { return other.Endpoint == link.Endpoint }) {
		return links
	}
	return append(links, link)
}

func (s *lookupState) recordAnswer(link *Link) {
	if !slices.Contains(s.recentLinks[:], link) {
		copy(s.recentLinks[1:], s.recentLinks[:])
		s.recentLinks[0] = link
	}
}
