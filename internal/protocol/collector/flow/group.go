// Package flow is the client's flow control. It decides when a call may start an attempt,
// and which owners are too busy for optional requests.
package flow

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Group has the flows to one group of owners.
type Group struct {
	links  *linkpool.Group
	clock  *timing.Clock
	random *rand.Rand
	flows  map[string]*Flow // by identity
	// declines is indexed by slot.
	declines []declineState
}

// declineState keeps optional requests from an owner that has declined one. Reading and declining
// a request costs the owner half as much as a vote.
type declineState struct {
	// The state ends after remainingCount attempts, or at expiresAt.
	remainingCount int
	expiresAt      time.Time
}

// NewGroup returns a group without flows. It only reads links.
func NewGroup(links *linkpool.Group, clock *timing.Clock, random *rand.Rand) *Group {
	return &Group{links: links, clock: clock, random: random, flows: make(map[string]*Flow), declines: make([]declineState, links.Layout.Replicas)}
}

// GetOrAddFlow returns the flow of client, which is empty for the collector's own identity.
func (g *Group) GetOrAddFlow(client string) *Flow {
	f := g.flows[client]
	if f == nil {
		f = &Flow{group: g, client: client, window: InitialWindow}
		f.timer.Handler, g.flows[client] = f, f
	}
	return f
}

// RecordDecline makes the owner at slot busy.
func (g *Group) RecordDecline(slot int) {
	g.declines[slot] = declineState{remainingCount: DeclineAttemptCount, expiresAt: g.clock.Now().Add(DeclineRetention)}
}

// TakeBusyOwners returns the owners that have declined recently, and counts an attempt for each.
func (g *Group) TakeBusyOwners() (busy quorum.Slots) {
	for slot := range g.declines {
		if state := &g.declines[slot]; state.remainingCount > 0 && !g.clock.IsDue(state.expiresAt) {
			state.remainingCount--
			busy |= bitset.Only(slot)
		}
	}
	return busy
}

func (g *Group) hasBusyOwner(now time.Time) bool {
	return slices.ContainsFunc(g.declines, func(state declineState) bool { return now.Before(state.expiresAt) })
}

// Status describes a flow.
type Status struct {
	Window        float64
	Gap           time.Duration
	BacklogLength int
}

// GetStatuses returns those of the flows, by identity.
func (g *Group) GetStatuses() map[string]Status {
	statuses := make(map[string]Status)
	for client, f := range g.flows {
		statuses[client] = Status{f.window, f.gap, len(f.backlog)}
	}
	return statuses
}
