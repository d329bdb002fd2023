package linkpool

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// prober finds the links that a power loss has broken. No reset reaches an idle link, so each group's
// next call would wait for that reset and then for handshakes. Instead, each group that is found without a majority
// of links causes requests to ProbeFanOut others. That search reaches all groups of a restarted mesh in a few
// round trips, and ends at once in a healthy one. The preconnector then dials them.
type prober struct {
	pool      *Pool
	startedAt time.Time
	pending   []topology.GroupID
}

// handleClose continues the search if a request has found that link is broken, and its group has just lost its majority.
func (p *prober) handleClose(link *Link) {
	o := link.owner
	if o == nil || link != o.voteLink || !link.isConnected || link.openCount == 0 ||
		o.group.getConnectedSlots().Count() != o.group.Layout.Majority()-1 {
		return
	}
	if p.pool.clock.IsDue(p.startedAt.Add(timing.AttemptTimeout)) {
		p.startedAt, p.pending = p.pool.clock.Now(), p.pool.listShuffledGroups()
	}
	for count := 0; count < ProbeFanOut && len(p.pending) > 0; p.pending = p.pending[1:] {
		if g := p.pool.groups[p.pending[0]]; g != nil && p.probeIdleLinks(g) {
			count++
		}
	}
}

// probeIdleLinks sends an empty audit, whose reply no attempt awaits, and reports whether g had an idle link.
func (p *prober) probeIdleLinks(g *Group) (hasSent bool) {
	for slot := range g.getConnectedSlots().All() {
		if link := g.owners[slot].voteLink; link.openCount == 0 {
			p.pool.Send(link, p.pool.Encode(&clientwire.AuditRequest{ID: p.pool.NewRequestID()}))
			hasSent = true
		}
	}
	return hasSent
}
