// Package flow is a client's flow control: it decides when a call may start an attempt.
package flow

import (
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

const (
	// InitialWindow lets a new client send a burst without waiting for the window to grow.
	InitialWindow = 512
	// maxWindow exceeds what a group admits, so only the group's own signals limit a client.
	maxWindow = 8192
	// Each verdict changes the window by one of these, so it is stable when a fifth of the
	// verdicts report congestion.
	windowDecrease, windowIncrease = 0.5, 0.125
	// Retention is how long a verifier keeps the idle flow of one of its clients.
	Retention = time.Minute
)

// Waiter is a call in a backlog.
type Waiter interface {
	IsFinished() bool
	GetDeadline() time.Time
	// Resume routes the call again, unless it no longer waits.
	Resume()
}

// Key identifies a flow.
type Key struct {
	Group topology.GroupID
	// Client is the identity for which a verifier asks, or empty.
	Client string
}

// Controller holds the flows of one collector.
type Controller struct {
	clock  *timing.Clock
	random *rand.Rand
	flows  map[Key]*Flow
}

// NewController returns a controller without flows.
func NewController(clock *timing.Clock, random *rand.Rand) *Controller {
	return &Controller{clock: clock, random: random, flows: make(map[Key]*Flow)}
}

// GetOrAddFlow returns the flow with key.
func (c *Controller) GetOrAddFlow(key Key) *Flow {
	f := c.flows[key]
	if f == nil {
		f = &Flow{controller: c, key: key, window: InitialWindow}
		f.timer.Handler, c.flows[key] = f, f
	}
	return f
}

// CountFlows returns the number of flows in memory.
func (c *Controller) CountFlows() int { return len(c.flows) }
