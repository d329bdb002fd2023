package lookup

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
)

// chooseLookupLinks prefers links that have just answered. It then draws from the
// known nodes and the seeds, so it depends on no particular one of them.
func (r *Resolver) chooseLookupLinks() []*linkpool.Link {
	return r.addRandomLinks(r.filterRecentLinks(), FanOut)
}

// chooseRefreshLinks returns one link for a background read: a new one until
// FanOut verifiers have answered, and then any of those. A revoked node that
// got every such request could hide its revocation for as long as it ran.
func (r *Resolver) chooseRefreshLinks() []*linkpool.Link {
	recent := r.filterRecentLinks()
	links := r.addRandomLinks(recent, min(len(recent)+1, FanOut))
	if len(links) > len(recent) || len(links) == 0 {
		return links[len(recent):]
	}
	return []*linkpool.Link{links[r.random.IntN(len(links))]}
}

// chooseOtherLink returns one link that is not a recent one, if any is known. The recent
// verifiers may all answer with an old address book, as a retired group that still runs does.
// Successive calls draw without replacement, so one pass reaches every verifier.
func (r *Resolver) chooseOtherLink() []*linkpool.Link {
	recent := r.filterRecentLinks()
	nodeIDs, seeds := r.directory.ListLookupTargets()
	targetCount := len(nodeIDs) + len(seeds)
	// The rest of one pass and a whole further one have every target.
	for range len(r.untriedTargets) + targetCount {
		if len(r.untriedTargets) == 0 {
			r.untriedTargets = r.random.Perm(targetCount)
		}
		index := r.untriedTargets[0]
		if r.untriedTargets = r.untriedTargets[1:]; index >= targetCount {
			continue
		}
		if links := appendLink(recent, r.openTargetLink(index, nodeIDs, seeds)); len(links) > len(recent) {
			return links[len(recent):]
		}
	}
	return r.chooseRefreshLinks()
}

// filterRecentLinks closes the recent links that are no longer usable, and returns the others.
func (r *Resolver) filterRecentLinks() (links []*linkpool.Link) {
	for _, link := range r.recentLinks {
		r.pool.CloseIfUnusable(link)
		links = appendLink(links, link)
	}
	return links
}

// chooseFurtherLink returns a link to a verifier that is not in asked, or nil. It prefers
// another group, because the recent links often lead to one, which may have failed as a whole.
func (r *Resolver) chooseFurtherLink(asked []*linkpool.Link) *linkpool.Link {
	layout := r.directory.GetLayout()
	isInAskedGroup := func(node topology.NodeID) bool {
		return slices.ContainsFunc(asked, func(link *linkpool.Link) bool {
			return link.HasOwner() && layout.Group(link.Node) == layout.Group(node)
		})
	}
	nodeIDs, seeds := r.directory.ListLookupTargets()
	links := r.addLinksFrom(slices.Clip(asked), len(asked)+1, slices.DeleteFunc(slices.Clone(nodeIDs), isInAskedGroup), nil)
	if links = r.addLinksFrom(links, len(asked)+1, nodeIDs, seeds); len(links) > len(asked) {
		return links[len(asked)]
	}
	return nil
}

// addRandomLinks extends links to count verifiers, if that many are known.
func (r *Resolver) addRandomLinks(links []*linkpool.Link, count int) []*linkpool.Link {
	if len(links) >= count {
		return links
	}
	nodeIDs, seeds := r.directory.ListLookupTargets()
	return r.addLinksFrom(links, count, nodeIDs, seeds)
}

func (r *Resolver) addLinksFrom(links []*linkpool.Link, count int, nodeIDs []topology.NodeID, seeds []string) []*linkpool.Link {
	for _, index := range r.random.Perm(len(nodeIDs) + len(seeds)) {
		if len(links) == count {
			break
		}
		links = appendLink(links, r.openTargetLink(index, nodeIDs, seeds))
	}
	return links
}

// openTargetLink returns a link to the element at index of nodeIDs followed by seeds, or nil if that owner is skipped.
func (r *Resolver) openTargetLink(index int, nodeIDs []topology.NodeID, seeds []string) *linkpool.Link {
	if index >= len(nodeIDs) {
		return r.pool.OpenEndpointLink(linkpool.Address{Endpoint: seeds[index-len(nodeIDs)], Protocol: clientwire.VoteProtocol})
	}
	layout := r.directory.GetLayout()
	if g, slot := r.pool.GetOrAddGroup(layout.Group(nodeIDs[index]), layout), layout.Slot(nodeIDs[index]); !g.IsSkipped(slot) {
		return g.OpenVoteLink(slot, true)
	}
	return nil
}

// appendLink adds link if it is open and leads to another endpoint than those of links.
func appendLink(links []*linkpool.Link, link *linkpool.Link) []*linkpool.Link {
	if !link.IsOpen() || slices.ContainsFunc(links, func(other *linkpool.Link) bool { return other.Endpoint == link.Endpoint }) {
		return links
	}
	return append(links, link)
}

// RecordAnswer makes link the first choice of later lookups.
func (r *Resolver) RecordAnswer(link *linkpool.Link) {
	if r.prober.isActive {
		r.prober.setActive(false)
	}
	if !slices.Contains(r.recentLinks[:], link) {
		copy(r.recentLinks[1:], r.recentLinks[:])
		r.recentLinks[0] = link
	}
}

// RemoveClosedLinks reports whether any recent link was closed.
func (r *Resolver) RemoveClosedLinks() (hasRemoved bool) {
	for index, link := range r.recentLinks {
		if link != nil && !link.IsOpen() {
			r.recentLinks[index], hasRemoved = nil, true
		}
	}
	return hasRemoved
}
