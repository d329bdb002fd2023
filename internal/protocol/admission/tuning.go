package admission

import "time"

// journal/decisions/overload-control.md has the gain of each rule.

// The queue (queue.go).
const (
	// maxOptionalQueueTime is the wait for a worker from which a verifier is congested, and declines optional requests.
	maxOptionalQueueTime = 10 * time.Millisecond
	// A heavy identity's request for a verdict is held after a wait between these, by its priority. The hold
	// arrives before a Go client abandons its coordinator, at 500 ms.
	minHeldQueueTime, maxHeldQueueTime = 250 * time.Millisecond, 400 * time.Millisecond
	// longWaitFactor extends that wait for a light identity, and for a vote, whose hold would waste the other owners' votes.
	longWaitFactor = 3
	// MaxUnheldLength is the length up to which no waiting request is held.
	MaxUnheldLength = 256
	// MinHeavyOpenLimit and minLightOpenLimit are the numbers of open requests from which the lowest priorities are held.
	MinHeavyOpenLimit, minLightOpenLimit = MaxCertificates * 3 / 4, MaxCertificates * 15 / 16
	// maxPerKey keeps a flood for one key from taking the node's capacity.
	maxPerKey, maxPerKeyAndIdentity = 256, 32
)

// Equal shares (light.go).
const (
	// LightBurst is the number of open requests that a light identity may have. A client with that many waiting calls has a backlog.
	LightBurst = 4
	// With twice as many beyond its share, Poisson arrivals at half of that share are almost always light.
	maxLightExcess = 2 * LightBurst
	// fairGapFactor lets clients send less than the peak rate, which is noisy, so that a backlog drains.
	fairGapFactor = 1.4
	// shareFactor allows for the optional requests, which only a light identity sends to a busy owner.
	shareFactor = 1.5
	// congestionPeriod outlasts the moments in which the queue of a saturated verifier is empty.
	congestionPeriod = 500 * time.Millisecond
	// maxGap limits 10,000 identities to 3,300 requests a second. Each of them is thus seen in an activePeriod.
	maxGap, activePeriod = 3 * time.Second, 3 * time.Second
	// The peak rate falls by 40% a second.
	rateSampleInterval, peakRateDecay = 100 * time.Millisecond, 0.95
)

// Sprays (spray.go).
const (
	// A key is sprayed once sprayRefusalCount of its repeats were refused in one sprayPeriod.
	sprayRefusalCount, sprayPeriod = 128, time.Second
	// These are the attempts per second and key. A collector's are fewer, because every verifier may forward a spray.
	ownerTurnRate, collectorTurnRate, turnBurst = 128, 16, 32
)

// The window (window.go, feedback.go).
const (
	// targetQueueTime fills the batches of signatures, and lets a caller with a short timeout get verdicts.
	targetQueueTime = 30 * time.Millisecond
	// InitialWindow lets a new client send a burst without waiting for the window to grow.
	InitialWindow = 512
	// maxWindow exceeds what a group admits, so only the group's own load limits a client.
	maxWindow = 8192
	// Each answer changes a heavy identity's window by at most one of these.
	maxWindowDecrease, windowIncrease = 0.5, 0.125

	// A paced backlog sends up to maxBatchCount requests together, if their tokens take at most maxBatchDelay.
	maxBatchCount, maxBatchDelay = 4, time.Second
	// firstGapFactor exceeds 1, so that the queue of a burst's start drains.
	firstGapFactor = 2.5
	// Larger values of these make the queue time oscillate, because a client learns of it once per batch.
	gapGain, gapDecreasePerSecond = 1, 0.4
	// Below minGap, the window limits the rate more than the gap does.
	minGap = targetQueueTime / maxBatchCount
	// maxJitter, in gaps per answer, spreads the batches of all clients over the time between two.
	maxJitter = 1.25

	slowOwnerMargin = 20 * time.Millisecond
	// FallbackDelay and CongestedFallbackDelay are the results of Feedback.GetFallbackDelay.
	FallbackDelay, CongestedFallbackDelay = 100 * time.Millisecond, longWaitFactor * minHeldQueueTime
)
