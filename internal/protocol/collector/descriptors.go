package collector

import (
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"syscall"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// IsDescriptorError reports whether err means that the process or the system has no free file descriptor.
func IsDescriptorError(err error) bool {
	resolution, isResolution := errors.AsType[*net.DNSError](err) // it keeps only the text of its cause
	return slices.ContainsFunc([]error{syscall.EMFILE, syscall.ENFILE}, func(cause error) bool {
		return errors.Is(err, cause) || isResolution && strings.Contains(resolution.Err, cause.Error())
	})
}

func (g *group) countOpenLinks() (count int) {
	for slot := range g.owners {
		if g.owners[slot].voteLink.isOpen() {
			count++
		}
	}
	return count
}

// redialWithFreedDescriptor follows a dial that found no file descriptor. If the attempts with the IDs in affected
// lack a majority of links without it, it closes an idle link, and has them dial again. It reports whether it did.
func (c *Collector) redialWithFreedDescriptor(failed *Link, affected []clientwire.RequestID) bool {
	if len(affected) == 0 || c.byID[affected[0]].phase != phaseVoting {
		return false
	}
	needy := c.byID[affected[0]].flow.group
	if needy.countOpenLinks() >= needy.layout.Majority() {
		return false
	}
	evicted := c.chooseEvictedLink(needy)
	if evicted == nil {
		return false
	}
	c.closeLink(evicted, errUnneeded)
	failed.owner.redialAt = c.now.Add(descriptorReleaseDelay)
	for _, id := range affected {
		a := c.byID[id]
		a.progressCheckAt = failed.owner.redialAt
		c.scheduleVotingTimeout(a)
	}
	return true
}

// CloseIdleLink frees a file descriptor for another connection of the process, if any link is idle.
func (c *Collector) CloseIdleLink() {
	if evicted := c.chooseEvictedLink(nil); evicted != nil {
		c.closeLink(evicted, errUnneeded)
	}
}

// chooseEvictedLink returns an idle link that needy's votes do not use, or nil. It prefers one
// that no majority needs, and then the least recently used.
func (c *Collector) chooseEvictedLink(needy *group) (oldest *Link) {
	for _, id := range slices.Sorted(maps.Keys(c.groups)) {
		g := c.groups[id]
		for slot := range g.owners {
			if link := g.owners[slot].verifyLink; link.isOpen() && link.isConnected && link.openCount == 0 {
				return link
			}
			switch link := g.owners[slot].getConnectedLink(); {
			case g == needy, link == nil, link.openCount > 0:
			case g.countOpenLinks() > g.layout.Majority():
				return link
			case oldest == nil || link.activeAt.Before(oldest.activeAt):
				oldest = link
			}
		}
	}
	return oldest
}
