package lookup

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// prober allows one lookup of a placement at a time while no verifier answers. Each lookup dials up to maxLinks
// verifiers, and after a rollover nearly every call has another unknown epoch. See journal/bugs/lookups-without-answers.md.
type prober struct {
	resolver *Resolver
	timer    timing.Timer
	// isActive is set from the end of a lookup that no verifier has answered until any answer.
	isActive bool
	// waiting are the calls without a lookup, oldest first.
	waiting []Waiter
}

// isBlocked reports whether a further lookup of a placement must wait.
func (p *prober) isBlocked() bool {
	return p.isActive && slices.ContainsFunc(p.resolver.open, func(l *lookup) bool { return len(l.calls) > 0 })
}

// setActive resumes the waiting calls in a later event, because their attempts must not start within that of another call.
func (p *prober) setActive(isActive bool) {
	if p.isActive = isActive; len(p.waiting) > 0 {
		p.resolver.clock.SetTimer(&p.timer, p.resolver.clock.Now())
	}
}

// HandleTimeout implements timing.Handler.
func (p *prober) HandleTimeout() {
	for len(p.waiting) > 0 && !p.isBlocked() {
		call := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		call.Resume()
	}
}
