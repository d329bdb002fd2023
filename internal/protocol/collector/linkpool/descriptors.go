package linkpool

// CountOpenLinks returns the number of vote links that are connecting or connected.
func (g *Group) CountOpenLinks() (count int) {
	for slot := range g.owners {
		if g.owners[slot].voteLink.IsOpen() {
			count++
		}
	}
	return count
}

// FreeDescriptor follows the dial of failed, which found no file descriptor. If needy lacks a majority of links
// without it, it closes an idle link, and allows a redial after DescriptorReleaseDelay. It reports whether it did.
func (p *Pool) FreeDescriptor(needy *Group, failed *Link) bool {
	if needy.CountOpenLinks() >= needy.Layout.Majority() {
		return false
	}
	evicted := p.chooseEvictedLink(needy)
	if evicted == nil {
		return false
	}
	p.closeLink(evicted, errUnneeded)
	failed.owner.redialAt = p.clock.Now().Add(DescriptorReleaseDelay)
	return true
}

// CloseIdleLink frees a file descriptor for another connection of the process, if any link is idle.
func (p *Pool) CloseIdleLink() {
	if evicted := p.chooseEvictedLink(nil); evicted != nil {
		p.closeLink(evicted, errUnneeded)
	}
}

// chooseEvictedLink returns an idle link that needy's votes do not use, or nil. It prefers one
// that no majority needs, and then the least recently used.
func (p *Pool) chooseEvictedLink(needy *Group) (oldest *Link) {
	for _, g := range p.listGroups() {
		for slot := range g.owners {
			if link := g.owners[slot].verifyLink; link.IsOpen() && link.isConnected && link.openCount == 0 {
				return link
			}
			switch link := g.GetConnectedLink(slot); {
			case g == needy, link == nil, link.openCount > 0:
			case g.CountOpenLinks() > g.Layout.Majority():
				return link
			case oldest == nil || link.activeAt.Before(oldest.activeAt):
				oldest = link
			}
		}
	}
	return oldest
}
