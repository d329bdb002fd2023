package linkpool

import (
	"errors"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// minUnreachableTime keeps a call that fails early from naming the owners whose votes are on their way.
const minUnreachableTime = 250 * time.Millisecond

// Describe names the group, and the owners whose last link has failed or is silent.
func (g *Group) Describe() *certificate.Group {
	described := &certificate.Group{ID: uint32(g.ID)}
	for slot := range g.owners {
		o, link := &g.owners[slot], g.owners[slot].voteLink
		hasFailed := g.GetConnectedLink(slot) == nil && o.failureCount > 0 && !errors.Is(o.lastError, errUnneeded)
		if hasFailed || link.IsOpen() && link.openCount > 0 && g.pool.clock.IsDue(link.activeAt.Add(minUnreachableTime)) {
			described.UnreachableOwners = append(described.UnreachableOwners, g.Layout.Owner(g.ID, slot).String())
		}
	}
	return described
}
