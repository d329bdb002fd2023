// Package flow is a client's flow control: it decides when a call may start an attempt.
package flow

import (
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

const (
	// After a decline, a random number of up to maxOmissionCount attempts of a backlog ask only a majority.
	// Reading and declining a request costs an owner almost as much as a vote.
	maxOmissionCount = 32
	// Retention is how long a verifier keeps the idle flow of one of its clients.
	Retention = time.Minute
)

// Key identifies a flow.
type Key struct {
	Group topology.GroupID
	// Client is the identity for which a verifier asks, or empty.
	Client string
}

// Controller holds the flows of one collector.
type Controller struct {
	clock     *timing.Clock
	issuers   Issuers
	random    *rand.Rand
	flows     map[Key]*Flow
	abandoned map[clientwire.RequestID]*abandonedAttempt
	sprays    admission.SprayFilter[certificate.Key]
	// forgeryHolds has, by identity, until when its forgeries are held. lastForgeryHold is the latest of those times.
	forgeryHolds    map[string]time.Time
	lastForgeryHold time.Time
}

// NewController returns a controller without flows.
func NewController(clock *timing.Clock, random *rand.Rand, issuers Issuers) *Controller {
	return &Controller{
		clock: clock, random: random, issuers: issuers,
		flows: make(map[Key]*Flow), abandoned: make(map[clientwire.RequestID]*abandonedAttempt),
	}
}

// GetOrAddFlow returns the flow with key.
func (c *Controller) GetOrAddFlow(key Key) *Flow {
	f := c.flows[key]
	if f == nil {
		f = &Flow{controller: c, key: key, window: admission.NewWindow(admission.InitialWindow)}
		f.timer.Handler, c.flows[key] = f, f
	}
	return f
}

// CountFlows returns the number of flows in memory.
func (c *Controller) CountFlows() int { return len(c.flows) }
