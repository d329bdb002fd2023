package routing

import (
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
)

// The costs of choosing an endpoint. Each exceeds any number of open requests.
const (
	fullCost = 1 << (10 + iota)
	suspectCost
	avoidedCost
	silentCost
)

// A handshake costs a verifier as much as tens of requests. So a router that has
// a connection to a group opens at most dialBurst more at once, and then one per
// dialInterval. dialReserve tokens are only for calls with no other route.
const (
	dialInterval = 2 * time.Second
	dialBurst    = 2
	dialReserve  = 1
)

// dialBudget is a token bucket that is full from fullAt on.
type dialBudget struct{ fullAt time.Time }

// takeToken takes a token if that leaves reserve of them.
func (b *dialBudget) takeToken(reserve int, now time.Time) bool {
	used := max(b.fullAt.Sub(now), 0) + dialInterval
	if used > time.Duration(dialBurst-reserve)*dialInterval {
		return false
	}
	b.fullAt = now.Add(used)
	return true
}

func (b *dialBudget) returnToken() { b.fullAt = b.fullAt.Add(-dialInterval) }

// sendAttempt sends call to the best verifier that it has not tried, as soon as
// the window allows. It returns false if there is none, or the policy allows none.
func (r *Router) sendAttempt(call *Call, now time.Time) bool {
	if call.Policy == PolicySingle && call.attemptCount > 0 {
		return false
	}
	c := r.chooseConnection(call, now)
	switch {
	case c == nil && call.openCount > 0 && call.tried.Count() < len(call.Endpoints):
		call.nextHedge = now.Add(retryDelay) // the dial budget is exhausted
		return true
	case c == nil:
		return false
	case c.isFull(now):
		c.deferCall(call, now)
		return true
	}
	if index := slices.Index(call.Endpoints, c.endpoint); index >= 0 {
		call.tried |= bitset.Only(index)
		c.group = call.Endpoints
	} else {
		call.Relays = nil
	}
	c.send(call, now)
	return true
}

func (r *Router) chooseConnection(call *Call, now time.Time) *connection {
	endpoint, isFound := r.chooseEndpoint(call, now)
	preferred := r.connections[endpoint]
	if preferred != nil && preferred.isWorking(now) && !preferred.isFull(now) {
		return preferred
	}
	working := r.findWorking(call.Endpoints, call.tried, now)
	if working == nil {
		// Never in place of a full connection: the owners would get the request anyway.
		working = r.findWorking(call.Relays, 0, now)
	}
	if isFound && preferred == nil && r.permitDial(call, working != nil, now) {
		if len(r.connections) >= r.config.MaxConnections {
			r.closeLongestIdle(working)
		}
		preferred = r.openConnection(endpoint, now)
	}
	switch {
	case working != nil:
		return working
	case preferred != nil:
		return preferred
	}
	for index, endpoint := range call.Endpoints {
		if c := r.connections[endpoint]; c != nil && !call.tried.Has(index) {
			return c // it may only be slow
		}
	}
	return nil
}

// permitDial decides whether call may open a connection. If it has another
// route, that connection serves only later calls.
func (r *Router) permitDial(call *Call, hasOtherRoute bool, now time.Time) bool {
	if hasOtherRoute && call.attemptCount > 0 {
		return false
	}
	needsToken := false
	for _, endpoint := range call.Endpoints {
		c := r.connections[endpoint]
		if c == nil || len(c.open) >= spillThreshold || c.site.isDown(now) {
			continue
		}
		if needsToken = true; hasOtherRoute && c.isSilent && now.Sub(c.activeAt) < maxHedgeDelay {
			return false // most silences end by themselves
		}
	}
	reserve := 0
	if hasOtherRoute {
		reserve = dialReserve
	}
	return !needsToken || r.dialBudget.takeToken(reserve, now)
}

// findWorking returns the best working connection to endpoints, or nil.
func (r *Router) findWorking(endpoints []string, excluded bitset.Set, now time.Time) (best *connection) {
	bestCost := math.MaxInt
	for index, endpoint := range endpoints {
		c := r.connections[endpoint]
		if c == nil || excluded.Has(index) || !c.isWorking(now) || c.site.isDown(now) {
			continue
		}
		cost := r.estimateCost(endpoint, true, now)
		if c.isFull(now) {
			cost += fullCost
		}
		if cost < bestCost {
			best, bestCost = c, cost
		}
	}
	return best
}

// chooseEndpoint returns the best endpoint that call has not tried, connected or not.
func (r *Router) chooseEndpoint(call *Call, now time.Time) (best string, isFound bool) {
	bestCost := math.MaxInt
	for offset := 0; offset < len(call.Endpoints) && bestCost > 0; offset++ {
		if index := (r.rotation + offset) % len(call.Endpoints); !call.tried.Has(index) {
			if cost := r.estimateCost(call.Endpoints[index], call.attemptCount > 0, now); cost < bestCost {
				best, bestCost = call.Endpoints[index], cost
			}
		}
	}
	return best, bestCost < math.MaxInt
}

func (r *Router) estimateCost(endpoint string, isFallback bool, now time.Time) (cost int) {
	if r.isAvoided(endpoint, now) {
		cost = avoidedCost
	}
	c := r.connections[endpoint]
	if c != nil {
		if cost += len(c.open) / spillThreshold; c.isSilent {
			cost += silentCost
		} else if now.Sub(c.lateAt) < avoidanceInterval {
			cost++ // too little to unbalance a busy group
		}
	}
	// First attempts keep using a suspect site, since an answer ends the suspicion.
	if (isFallback || c == nil || !c.isEstablished) && r.findSite(endpoint).isSuspect(now) {
		cost += suspectCost
	}
	return cost
}

func (r *Router) isAvoided(endpoint string, now time.Time) bool {
	return len(r.avoidedUntil) > 0 && now.Before(r.avoidedUntil[endpoint])
}

func (r *Router) findSite(endpoint string) *site {
	if c := r.connections[endpoint]; c != nil && c.site != nil {
		return c.site
	}
	if r.config.GetSite == nil {
		return nil
	}
	return r.sites.getSite(r.config.GetSite(endpoint))
}
