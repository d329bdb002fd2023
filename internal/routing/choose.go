package routing

import (
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/member"
)

// The costs of choosing an endpoint. Each exceeds any number of open requests.
const (
	fullCost = 1 << (10 + iota)
	avoidedCost
	silentCost
)

// sendAttempt sends call to the best endpoint that it has not tried, as soon as
// its window allows. It returns false if the policy allows no further endpoint.
func (r *Router) sendAttempt(call *Call, now time.Time) bool {
	if call.Policy == PolicySingle && call.attemptCount > 0 {
		return false
	}
	if call.tried.Count() == len(call.Endpoints) {
		return r.sendWithoutHandshake(call, now) // a relay may reach what this router cannot
	}
	index := r.chooseEndpoint(call, now)
	endpoint, isFirst := call.Endpoints[index], call.attemptCount == 0
	switch c := r.connections[endpoint]; {
	case c.isFull():
		r.deferCall(call)
	case (c == nil || !c.isEstablished.Load()) && r.sendWithoutHandshake(call, now):
		// Only a first attempt opens the connection for later calls. If hedges did,
		// a slow mesh with thousands of clients would do nothing but handshakes.
		if isFirst {
			r.getConnection(endpoint)
		}
	default:
		call.tried |= member.Only(index)
		r.getConnection(endpoint).send(call, now)
	}
	return true
}

// sendWithoutHandshake sends call on a working connection to another endpoint
// or to a relay, and reports whether there was one.
func (r *Router) sendWithoutHandshake(call *Call, now time.Time) bool {
	isWorking := func(endpoint string) bool {
		c := r.connections[endpoint]
		return c != nil && c.isEstablished.Load() && r.estimateCost(endpoint, now) < fullCost
	}
	for index, endpoint := range call.Endpoints {
		if !call.tried.Has(index) && isWorking(endpoint) {
			call.tried |= member.Only(index)
			r.connections[endpoint].send(call, now)
			return true
		}
	}
	index := slices.IndexFunc(call.Relays, isWorking)
	if index >= 0 {
		r.connections[call.Relays[index]].send(call, now)
		call.Relays = nil
	}
	return index >= 0
}

// chooseEndpoint returns the index of the best endpoint that call has not tried.
func (r *Router) chooseEndpoint(call *Call, now time.Time) int {
	best, bestCost := -1, math.MaxInt
	for offset := 0; offset < len(call.Endpoints) && bestCost > 0; offset++ {
		if index := (r.rotation + offset) % len(call.Endpoints); !call.tried.Has(index) {
			if cost := r.estimateCost(call.Endpoints[index], now); cost < bestCost {
				best, bestCost = index, cost
			}
		}
	}
	return best
}

func (r *Router) estimateCost(endpoint string, now time.Time) int {
	cost := 0
	if len(r.avoidedUntil) > 0 && now.Before(r.avoidedUntil[endpoint]) {
		cost = avoidedCost
	}
	if c := r.connections[endpoint]; c != nil {
		if cost += len(c.open) / spillThreshold; c.isSilent {
			cost += silentCost
		}
		if c.isFull() {
			cost += fullCost
		}
	}
	return cost
}
