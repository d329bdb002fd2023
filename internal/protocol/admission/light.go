package admission

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// usage is what one identity asks of a Queue, without its repeats.
type usage struct {
	openCount int
	// isBacklogged is that of the identity's last request.
	isBacklogged bool
	// finishRound exceeds fairShares.round by the identity's requests beyond its share.
	finishRound float64
	// countedPeriod is the last in which fairShares.activeCount has included the identity.
	countedPeriod time.Time
}

// fairShares divides a verifier's throughput equally among the active identities.
type fairShares struct {
	open *pool
	// round is the virtual time of fair queueing: the number of requests that each identity could have had.
	round float64
	// Between these times, identities are limited to their shares.
	congestedSince, congestedUntil time.Time

	// These count the identities with a request in the activePeriod from period, and in the one before it.
	period                           time.Time
	activeCount, previousActiveCount int

	// peakRate is the recent maximum of served requests a second. servedCount were served since sampledAt.
	peakRate    float64
	sampledAt   time.Time
	servedCount int
	// lightQueueTime is that of the last light request. extraGap grows while it exceeds targetQueueTime, and otherwise shrinks.
	lightQueueTime, extraGap time.Duration
	behindAt                 time.Time
}

// isLight is the only definition of a light identity. Its client has no backlog, and it has few requests open or beyond
// its share. Both limits grow by half of the mean identity's open requests. All other identities are heavy.
func (f *fairShares) isLight(u *usage) bool {
	holderCount, burst := f.open.holderCount.Load(), LightBurst
	if f.hasManyIdentities() {
		burst = 1
	}
	allowance := int(f.open.used.Load() / (2 * max(holderCount, 1)))
	return !u.isBacklogged && u.openCount <= burst+allowance && u.finishRound-f.round <= float64(maxLightExcess+allowance)
}

func (f *fairShares) hasManyIdentities() bool {
	return f.open.holderCount.Load() > maxBurstingIdentities
}

func (f *fairShares) countActive() float64 {
	return float64(max(f.activeCount, f.previousActiveCount, 1))
}

// getFairGap returns clientwire.Load.FairGap.
func (f *fairShares) getFairGap(now time.Time) time.Duration {
	if !now.Before(f.congestedUntil) {
		return 0
	}
	return scale(time.Second, min(lightCostFactor/f.getShareRate(), (defaultFairGap+f.extraGap).Seconds()))
}

// getShareRate returns the calls per second of an equal share.
func (f *fairShares) getShareRate() float64 {
	return shareFactor * max(f.peakRate, minPeakRate) / f.countActive()
}

// getBatchCount returns clientwire.Credit.CallCount.
func (f *fairShares) getBatchCount() int {
	return int(min(max(f.getShareRate()*creditPeriod.Seconds(), minBatchCount), MaxBatchCount))
}

// isBehind reports whether a request has lately waited for longer than it should.
func (f *fairShares) isBehind(now time.Time) bool { return now.Sub(f.behindAt) < congestionPeriod }

// recordCongestion extends the congestion by as long as it has lasted, so that a short one soon ends all pacing.
func (f *fairShares) recordCongestion(now time.Time) {
	if !now.Before(f.congestedUntil) {
		f.congestedSince = now
	}
	f.congestedUntil = now.Add(min(targetQueueTime+now.Sub(f.congestedSince), congestionPeriod))
}

func (f *fairShares) recordAdmission(now time.Time, u *usage) {
	u.openCount++
	if now.Sub(f.period) >= activePeriod {
		f.period, f.activeCount, f.previousActiveCount = now, 0, f.activeCount
	}
	if u.countedPeriod != f.period {
		u.countedPeriod = f.period
		f.activeCount++
	}
	if now.Before(f.congestedUntil) {
		u.finishRound = min(max(u.finishRound, f.round)+1, f.round+maxLightExcess+LightBurst)
	} else {
		u.finishRound = 0
	}
}

func (f *fairShares) recordService(now time.Time, load clientwire.Load) {
	if load.QueueTime > targetQueueTime {
		f.behindAt = now
	}
	f.round += shareFactor / f.countActive()
	if elapsed := now.Sub(f.sampledAt); elapsed >= rateSampleInterval {
		f.peakRate = max(float64(f.servedCount)/elapsed.Seconds(), f.peakRate*peakRateDecay)
		change := -scale(elapsed, extraGapDecrease)
		if f.lightQueueTime > targetQueueTime {
			change = scale(rateSampleInterval, extraGapIncrease)
		}
		f.extraGap = min(max(f.extraGap+change, 0), maxFairGap-defaultFairGap)
		f.sampledAt, f.servedCount = now, 0
	}
	if f.servedCount++; !load.IsHeavy {
		f.lightQueueTime = load.QueueTime
	}
}
