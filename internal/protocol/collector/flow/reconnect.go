package flow

import (
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// HandleReconnect ends the backoff of the group's paused flows, because a majority of links has just connected.
// After a restart, handshakes can outlast an attempt. The flows still send one attempt at a time until a verdict.
func (c *Controller) HandleReconnect(group topology.GroupID) {
	var paused []*Flow
	for key, f := range c.flows {
		if key.Group == group && !f.failure.IsZero() {
			paused = append(paused, f)
		}
	}
	slices.SortFunc(paused, func(a, b *Flow) int { return strings.Compare(a.key.Client, b.key.Client) }) // for a deterministic simulation
	for _, f := range paused {
		f.pausedUntil, f.pacer = time.Time{}, admission.Pacer{}
		f.scheduleTimer()
	}
}
