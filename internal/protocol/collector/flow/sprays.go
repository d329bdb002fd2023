package flow

import (
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// IsSprayHeld reports whether the owners would hold a call of client because key is sprayed.
// If not, it counts the call toward the limit of such a key.
func (c *Controller) IsSprayHeld(key certificate.Key, client string, isRetry bool) bool {
	return c.sprays.IsSprayed(c.clock.Now(), key) &&
		!c.sprays.TakeTurn(c.clock.Now(), key, admission.Attempt{Client: client, ID: c.random.Uint64(), IsRetry: isRetry})
}

// RecordSprayHold notes that a call of client has failed because key is sprayed.
func (c *Controller) RecordSprayHold(key certificate.Key, client string, isRetry bool) {
	key.Committee = strings.Clone(key.Committee)
	c.sprays.RecordHold(c.clock.Now(), key, admission.Attempt{Client: client, IsRetry: isRetry})
}

// AreForgeriesHeld reports whether a forgery of client should be held without a request.
func (c *Controller) AreForgeriesHeld(client string) bool {
	return !c.clock.IsDue(c.forgeryHolds[client])
}

// RecordForgeryHold notes that a call of client has failed because the owners get too many forgeries.
func (c *Controller) RecordForgeryHold(client string) {
	if c.clock.IsDue(c.lastForgeryHold) {
		c.forgeryHolds = make(map[string]time.Time)
	}
	if !c.AreForgeriesHeld(client) {
		end := c.clock.Now().Add(timing.DrawBackoff(c.random, admission.ForgeryBackoff, 0))
		c.forgeryHolds[client], c.lastForgeryHold = end, getLater(c.lastForgeryHold, end)
	}
}
