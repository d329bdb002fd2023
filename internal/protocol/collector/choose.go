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

// chooseFurtherLink returns a link to a verifier that is not in asked, or nil. It prefers
// another group, because the recent links often lead to one, which may have failed as a whole.
func (c *Collector) chooseFurtherLink(asked []*Link) *Link {
	layout := topology.Layout{Replicas: c.Directory.getReplicas()}
	isInAskedGroup := func(node topology.NodeID) bool {
		return slices.ContainsFunc(asked, func(link *Link) bool { return link.owner != nil && layout.Group(link.Node) == layout.Group(node) })
	}
	nodeIDs, seeds := c.Directory.listLookupTargets()
	links := c.addLinksFrom(slices.Clip(asked), len(asked)+1, slices.DeleteFunc(slices.Clone(nodeIDs), isInAskedGroup), nil)
	if links = c.addLinksFrom(links, len(asked)+1, nodeIDs, seeds); len(links) > len(asked) {
		return links[len(asked)]
	}
	return nil
}

// listLookupTargets returns the known nodes, and the fallback endpoints that are neither among them nor retired.
func (d *Directory) listLookupTargets() (nodeIDs []topology.NodeID, seeds []string) {
	isKnown := make(map[string]bool)
	if d.getReplicas() > 0 {
		nodeIDs = d.listNodeIDs()
	}
	for _, id := range nodeIDs {
		isKnown[d.getNode(id).Endpoint] = true
	}
	return nodeIDs, slices.DeleteFunc(d.listFallbackEndpoints(), func(seed string) bool { return isKnown[seed] || d.isEndpointRetired(seed) })
}

// listFallbackEndpoints returns the seeds, and the endpoints that only one verifier's report has replaced.
func (d *Directory) listFallbackEndpoints() []string {
	seeds := d.ListSeeds()
	endpoints := slices.Clone(seeds)
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, id := range d.nodeIDs {
		if previous := d.nodes[id].previousEndpoint; previous != "" && !slices.Contains(seeds, previous) {
			endpoints = append(endpoints, previous)
		}
	}
	return endpoints
}

// addRandomLinks extends links to count verifiers, if that many are known.
func (c *Collector) addRandomLinks(links []*Link, count int) []*Link {
	if len(links) >= count {
		return links
	}
	nodeIDs, seeds := c.Directory.listLookupTargets()
	return c.addLinksFrom(links, count, nodeIDs, seeds)
}

func (c *Collector) addLinksFrom(links []*Link, count int, nodeIDs []topology.NodeID, seeds []string) []*Link {
	layout := topology.Layout{Replicas: c.Directory.getReplicas()}
	for _, index := range c.Random.Perm(len(nodeIDs) + len(seeds)) {
		switch {
		case len(links) == count:
			return links
		case index < len(nodeIDs):
			links = appendLink(links, c.getOrAddGroup(layout.Group(nodeIDs[index]), layout).openVoteLink(c, layout.Slot(nodeIDs[index]), true))
		default:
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

// removeClosedLinks reports whether any recent link was closed.
func (s *lookupState) removeClosedLinks() (hasRemoved bool) {
	for index, link := range s.recentLinks {
		if link != nil && link.isClosed {
			s.recentLinks[index], hasRemoved = nil, true
		}
	}
	return hasRemoved
}
