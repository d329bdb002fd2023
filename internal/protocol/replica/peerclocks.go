package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// maxClockLead is how far the local clock may be ahead of all peers' before correctTime distrusts it.
	maxClockLead = time.Minute
	// maxClockLag is how far the local clock may be behind the group's median before correctTime distrusts it.
	maxClockLag = time.Second
	// minClockSampleCount keeps one peer's slow clock from lowering a time.
	minClockSampleCount = 2
)

// clockSample pairs the time in a peer's message with the local time of its arrival.
type clockSample struct{ peerTime, arrival time.Time }

func (s clockSample) estimatePeerTime(now time.Time) time.Time {
	return s.peerTime.Add(now.Sub(s.arrival))
}

// peerClocks has, by slot, the last sample of each other owner of the group.
type peerClocks [topology.MaxReplicas]clockSample

func (p *peerClocks) recordSample(slot int, peerUnixMilli uint64, now time.Time) {
	p[slot] = clockSample{time.UnixMilli(int64(peerUnixMilli)), now}
}

// correctTime returns now, unless the peers' clocks refute it. Too early a time lets retention prune early, so
// a majority can raise it, but only all peers together can lower it.
// Samples age by the monotonic clock, so a step of the local wall clock does not affect them.
// With isTieLate, half of the sampled clocks can raise it too.
func (p *peerClocks) correctTime(now time.Time, isTieLate bool) time.Time {
	offsets := make([]time.Duration, 0, len(p)+1)
	for _, sample := range p {
		if !sample.arrival.IsZero() {
			offsets = append(offsets, sample.estimatePeerTime(now).Sub(now))
		}
	}
	if len(offsets) < minClockSampleCount {
		return now
	}
	if highest := slices.Max(offsets); highest < -maxClockLead {
		return now.Add(highest)
	}
	offsets = append(offsets, 0)
	slices.Sort(offsets)
	median := offsets[(len(offsets)-1)/2]
	if isTieLate {
		median = offsets[len(offsets)/2]
	}
	if median > maxClockLag {
		return now.Add(median)
	}
	return now
}

// EstimatePeerTime returns what the clock of the owner in slot shows, if it has run on since its last message.
func (r *Replica) EstimatePeerTime(slot int) (peerTime time.Time, isSampled bool) {
	sample := r.rechecks.clocks[slot]
	return sample.estimatePeerTime(r.host.Now), !sample.arrival.IsZero()
}

// GetGroupTime returns the time by which this owner dates marks. Its peers
// copy a mark with its time, so one from a wrong clock could never be corrected.
// Owners keep a mark's earliest time, and a re-check's latest, so only a mark takes the later side of a tie.
func (r *Replica) GetGroupTime() time.Time { return r.rechecks.clocks.correctTime(r.host.Now, true) }

// GetAgeReferenceTime returns the time from which this owner measures the ages of marks. Too late a time
// lets retention prune early, so the peers' clocks can only lower it.
func (r *Replica) GetAgeReferenceTime() time.Time {
	return slices.MinFunc([]time.Time{r.host.Now, r.GetGroupTime()}, time.Time.Compare)
}
