package linkpool

import (
	"errors"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// A client of a large mesh uses each link once in seconds. If each link had to find out that its site is lost, each would
// hold a request that TCP retransmits every second, and all of those would arrive within the second of the site's return.
// So the links to one site share what they observe. See journal/decisions/silent-sites.md.
const (
	// minSiteSilence is the shortest time after which unanswered requests make a site silent. A remote site gets twice the time of a vote.
	minSiteSilence = 50 * time.Millisecond
	// SiteProbeInterval separates the probes of a silent site that voters can hear. Each probe of a lost site leaves
	// TCP retransmitting on two more links, so without such a report they are UnheardSiteProbeInterval apart.
	SiteProbeInterval, UnheardSiteProbeInterval = time.Second, 20 * time.Second
	// MaxRedialSpread bounds the time over which a client spreads its handshakes with a site that has returned.
	MaxRedialSpread = 40 * time.Second
)

// site is what the vote links to the owners of one site have observed since the last frame on any of them.
type site struct {
	// firstAsked is the owner that got the first request, at firstAskedAt.
	firstAsked   *owner
	firstAskedAt time.Time
	// silentAt is zero until a second owner has been asked, because one owner may fail alone.
	silentAt time.Time
	// skippedAt is the last time at which a group did without the site.
	skippedAt time.Time
	probedAt  time.Time
	// returnedAt is the end of the last outage. It outlasts an answer.
	returnedAt time.Time
}

// getOrAddSite returns nil for topology.NoSite.
func (p *Pool) getOrAddSite(id topology.SiteID) *site {
	if id != topology.NoSite && p.sites[id] == nil {
		p.sites[id] = new(site)
	}
	return p.sites[id]
}

// getSite returns nil unless l is the vote link of an owner that has a site.
func (l *Link) getSite() *site {
	if l.owner == nil || l.owner.voteLink != l {
		return nil
	}
	return l.owner.site
}

func (s *site) isSilent(clock *timing.Clock) bool {
	return s != nil && !s.silentAt.IsZero() && clock.IsDue(s.silentAt)
}

// wasSilentBefore reports whether s was silent while other still answered. A queue
// near the client makes every site silent, and must not cause requests to one that is lost.
func (s *site) wasSilentBefore(other *site) bool {
	return s != nil && !s.silentAt.IsZero() && s.silentAt.Add(SiteProbeInterval).Before(other.firstAskedAt)
}

func (p *Pool) recordSiteRequest(link *Link) {
	switch s := link.getSite(); {
	case s == nil:
	case s.firstAsked == nil:
		s.firstAsked, s.firstAskedAt = link.owner, p.clock.Now()
	case s.firstAsked != link.owner && s.silentAt.IsZero():
		s.silentAt = p.clock.Now().Add(max(minSiteSilence, 2*link.pings.getLateDelay()))
	}
}

// RecordSiteAnswer follows a handshake or any frame on link, and ends the silence of its site.
func (p *Pool) RecordSiteAnswer(link *Link) {
	s := link.getSite()
	if s == nil {
		return
	}
	if outage := s.skippedAt.Sub(s.firstAskedAt); !s.skippedAt.IsZero() && outage >= SiteProbeInterval {
		p.spreadRedials(s, min(2*outage, MaxRedialSpread))
		s.returnedAt = p.clock.Now()
	}
	*s = site{returnedAt: s.returnedAt}
}

// spreadRedials gives each owner of s a random time within spread, before which it is dialed only if a majority needs it.
// All clients notice a site's restart together, and their handshakes would otherwise delay its recovery and their own calls.
// The first quarter of spread is left to that recovery.
func (p *Pool) spreadRedials(s *site, spread time.Duration) {
	for _, g := range p.listGroups() {
		for slot := range g.owners {
			if o := &g.owners[slot]; o.site == s {
				o.deferredUntil = p.clock.Now().Add(spread - time.Duration(p.random.Int64N(int64(spread*3/4))))
			}
		}
	}
}

// IsSkipped reports whether the owner at slot gets only the requests that are needed: its site is silent or its
// redial is deferred, and the links to other owners are enough for a majority.
func (g *Group) IsSkipped(slot int) bool {
	o, clock := &g.owners[slot], g.pool.clock
	if !g.IsSiteSilent(slot) && (o.voteLink.IsOpen() || clock.IsDue(o.deferredUntil)) {
		return false
	}
	usableCount := 0
	for index := range g.owners {
		if other := &g.owners[index]; other.voteLink.IsOpen() && (!g.IsSiteSilent(index) || o.site.wasSilentBefore(other.site)) {
			usableCount++
		}
	}
	return usableCount >= g.Layout.Majority()
}

// IsSiteSilent reports whether two owners in the site of the one at slot have left requests unanswered, and no other has answered since.
func (g *Group) IsSiteSilent(slot int) bool { return g.owners[slot].site.isSilent(g.pool.clock) }

// isProbeDue requires a silent site. isHeard means that a voter hears it.
func (s *site) isProbeDue(clock *timing.Clock, isHeard bool) bool {
	if isHeard {
		return clock.IsDue(s.probedAt.Add(SiteProbeInterval))
	}
	return clock.IsDue(s.probedAt.Add(UnheardSiteProbeInterval)) && clock.IsDue(s.silentAt.Add(UnheardSiteProbeInterval))
}

// ProbeSilentSites pings or dials those of the owners at slots whose site is silent and due for a probe. areHeard means that a voter hears them.
func (g *Group) ProbeSilentSites(slots quorum.Slots, areHeard bool) {
	p := g.pool
	for slot := range slots.All() {
		if !g.IsSiteSilent(slot) || !g.owners[slot].site.isProbeDue(p.clock, areHeard) {
			slots &^= bitset.Only(slot)
		}
	}
	for slot := range slots.All() {
		s := g.owners[slot].site // A dial may change it.
		// A link with an open request needs no ping, because the answer would end the silence too.
		if link := g.OpenVoteLink(slot, true); link != nil && link.openCount == 0 {
			s.probedAt = p.clock.Now()
			if link.isConnected {
				p.environment.Send(link, pingFrame)
			}
		}
	}
}

// recordSiteClose handles the connections that a site has lost in a restart, each of which is reset at its next packet.
func (p *Pool) recordSiteClose(link *Link, cause error) {
	switch s := link.getSite(); {
	case s == nil || !link.isConnected:
	case s.isSilent(p.clock):
		s.probedAt = time.Time{} // The next probe may find an owner to dial.
	case errors.Is(cause, syscall.ECONNRESET) && link.connectedAt.Before(s.returnedAt):
		p.RecordSiteAnswer(link)
	}
}
