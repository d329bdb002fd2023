package linkpool

import (
	"errors"
	"syscall"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// MayRedialAtOnce reports whether the closed link l was reset, and that is its owner's first failure since a
// reply. A machine that has lost power resets each old connection at its first request, and accepts a new one.
func (l *Link) MayRedialAtOnce() bool {
	return l.isConnected && l.owner != nil && l.owner.failureCount == 1 && errors.Is(l.owner.lastError, syscall.ECONNRESET)
}

// FindReconnectedGroup returns the group of link, which has just connected, if a majority of its vote links is connected now.
func (p *Pool) FindReconnectedGroup(link *Link) (id topology.GroupID, isFound bool) {
	if link.owner == nil || link.owner.voteLink != link {
		return 0, false
	}
	g, connectedCount := p.groups[p.directory.GetLayout().Group(link.Node)], 0
	if g == nil {
		return 0, false
	}
	for slot := range g.owners {
		if g.GetConnectedLink(slot) != nil {
			connectedCount++
		}
	}
	return g.ID, connectedCount >= g.Layout.Majority()
}

// IsDelayedByHandshake reports whether the verifier has had less than firstReplyTimeout to answer on link, because
// it has not completed the handshake, although the network loses no packet.
func (p *Pool) IsDelayedByHandshake(link *Link) bool {
	if link.isConnected {
		return !link.isClosed && !p.clock.IsDue(link.connectedAt.Add(firstReplyTimeout))
	}
	return !link.isClosed && !p.environment.IsStalled(link)
}
