package paxos

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// contentionState keeps the owners from preempting each other forever, whatever the
// latency of the network and the disks. It affects only progress.
type contentionState struct {
	// ballot is the highest one seen for the entry at index, and changeCount is how often it has risen.
	index       uint64
	ballot      wire.Ballot
	changeCount int
	// latencies are the durations of this node's last two phases. The lesser one counts,
	// because a phase that spans an outage says nothing about the next.
	latencies [2]time.Duration
}

// ObserveBallot notes that a proposer is using ballot for the next entry.
func (p *Proposer) ObserveBallot(ballot wire.Ballot) {
	h, c := p.host, &p.contention
	switch size := h.Registry.Size(); {
	case c.index != size || c.ballot == wire.Ballot{}:
		c.index, c.changeCount = size, 0
	case ballot.IsBefore(c.ballot):
		return
	case c.ballot.Round < ballot.Round:
		c.changeCount++
	}
	c.ballot = ballot
	p.preferredSlot, p.idleSince = int(ballot.Slot)%h.Layout.Replicas, h.Now
}

// isEntryContested reports whether any proposer has begun the next entry.
func (p *Proposer) isEntryContested() bool {
	return p.contention.index == p.host.Registry.Size() && p.contention.ballot != wire.Ballot{}
}

func (c *contentionState) recordLatency(latency time.Duration) {
	c.latencies = [2]time.Duration{latency, c.latencies[0]}
}

// GetTakeoverDelay returns how long this node leaves work to the preferred proposer.
func (p *Proposer) GetTakeoverDelay() time.Duration {
	c, replicas := &p.contention, p.host.Layout.Replicas
	step := takeoverStep + 2*min(c.latencies[0], c.latencies[1])
	for count := c.changeCount; count > 0 && step < maxTakeoverStep && p.isEntryContested(); count-- {
		step *= 2
	}
	return time.Duration((p.host.Slot-p.preferredSlot+replicas)%replicas) * min(step, maxTakeoverStep)
}
