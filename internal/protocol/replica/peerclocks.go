package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// maxClockLead is how far the local clock may be ahead of all peers' before limitTime distrusts it.
	maxClockLead = time.Minute
	// minClockSampleCount keeps one peer's slow clock from lowering a time.
	minClockSampleCount = 2
)

// clockSample pairs the time in a peer's message with the local time of its arrival.
type clockSample struct{ peerTime, arrival time.Time }

// peerClocks has, by slot, the last sample of each other owner of the group.
type peerClocks [topology.MaxReplicas]clockSample

func (p *peerClocks) recordSample(slot int, peerUnixMilli uint64, now time.Time) {
	p[slot] = clockSample{time.UnixMilli(int64(peerUnixMilli)), now}
}

// limitTime returns now or, if that is over maxClockLead ahead of all peers, the time of the most advanced peer.
// Samples age by the monotonic clock, so a step of the local wall clock does not affect them.
func (p *peerClocks) limitTime(now time.Time) time.Time {
	var latest time.Time
	sampleCount := 0
	for _, sample := range p {
		if sample.arrival.IsZero() {
			continue
		}
		sampleCount++
		if peerTime := sample.peerTime.Add(now.Sub(sample.arrival)); peerTime.After(latest) {
			latest = peerTime
		}
	}
	if sampleCount >= minClockSampleCount && now.Sub(latest) > maxClockLead {
		return latest
	}
	return now
}
