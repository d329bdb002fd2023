package linkpool

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// preconnector opens a majority of every group in the background. It starts when a call that had
// to dial gets a verdict: the client is new or verifiers have restarted, so other groups lack links too.
type preconnector struct {
	pool    *Pool
	timer   timing.Timer
	pending []topology.GroupID
	spares  spareDialer
}

// Preconnect starts the background dials to all groups, unless they are running.
func (p *Pool) Preconnect() { p.preconnector.start() }

func (p *preconnector) start() {
	isForwarder := len(p.pool.Directory.ListSeeds()) == 0
	if p.timer.IsSet() || p.pool.IsCoordinated || isForwarder {
		return
	}
	p.timer.Handler, p.pending = p, p.pool.listShuffledGroups()
	p.pool.clock.SetTimer(&p.timer, p.pool.clock.Now().Add(preconnectInterval))
}

func (p *Pool) listShuffledGroups() []topology.GroupID {
	groups := p.Directory.ListGroups()
	p.Random.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
	return groups
}

// HandleTimeout keeps MaxPreconnectDials handshakes open, so busy verifiers slow it down.
func (p *preconnector) HandleTimeout() {
	for len(p.pending) > 0 && !p.pool.isClosed && !p.pool.IsFull() {
		g := p.pool.GetOrAddGroup(p.pending[0], p.pool.Directory.GetLayout())
		if g.LacksMajority() && p.pool.countHandshakes() >= MaxPreconnectDials {
			p.pool.clock.SetTimer(&p.timer, p.pool.clock.Now().Add(preconnectInterval))
			return
		}
		g.openMajority()
		p.pending = p.pending[1:]
	}
	p.spares.start()
}

// spareDialer opens the other links as they become due, also in groups that get no call. A group
// with only a majority of links cannot hide the next failure of an owner.
type spareDialer struct {
	pool  *Pool
	timer timing.Timer
	endAt time.Time
}

func (s *spareDialer) start() {
	s.timer.Handler, s.endAt = s, s.pool.clock.Now().Add(MinSpareDialDelay+SpareDialJitter)
	s.pool.clock.SetTimer(&s.timer, s.pool.clock.Now().Add(SpareDialInterval))
}

func (s *spareDialer) HandleTimeout() {
	if s.pool.isClosed {
		return
	}
	for _, id := range s.pool.Directory.ListGroups() {
		g := s.pool.GetOrAddGroup(id, s.pool.Directory.GetLayout())
		if g.getConnectedSlots().Count() < g.Layout.Majority() {
			continue // The group is down or has restarted, and majorities come first.
		}
		for slot := range (g.GetAllSlots() &^ g.GetOpenSlots()).All() {
			g.OpenVoteLink(slot, false)
		}
	}
	if !s.pool.clock.IsDue(s.endAt) {
		s.pool.clock.SetTimer(&s.timer, s.pool.clock.Now().Add(SpareDialInterval))
	}
}

func (p *Pool) countHandshakes() (count int) {
	for _, link := range p.open {
		if !link.isConnected && link.owner != nil && !link.isStalled() {
			count++
		}
	}
	return count
}
