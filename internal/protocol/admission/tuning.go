package admission

import "time"

// journal/decisions/overload-control.md and credits.md have the gain of each rule.

// The queue (queue.go).
const (
	// maxOptionalQueueTime is the wait for a worker from which a verifier is congested, and declines optional requests.
	maxOptionalQueueTime = 10 * time.Millisecond
	// A prechecked vote costs no more than the later copy of a declined record. So an owner declines one only if it is
	// far behind the queue time that clients aim for, or if a burst of many identities needs an early signal.
	maxPrecheckedOptionalQueueTime = 2 * targetQueueTime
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
	// With more identities that have open requests, their bursts would fill the queue, so each may have only one.
	maxBurstingIdentities = MaxCertificates / (4 * LightBurst)
	// With twice as many beyond its share, Poisson arrivals at half of that share are almost always light.
	maxLightExcess = 2 * LightBurst
	// lightCostFactor is how much more a light client's call costs than one of a batch. It has its own packets, to all owners.
	lightCostFactor = 1.5
	// The rate of a burst's first second is no measure of the capacity. So the fair gap exceeds defaultFairGap only as far as light
	// identities keep waiting. These are its changes per second.
	extraGapIncrease, extraGapDecrease = 0.15, 0.05
	// shareFactor allows for the optional requests, which only a light identity sends to a busy owner.
	shareFactor = 1.5
	// congestionPeriod outlasts the moments in which the queue of a saturated verifier is empty.
	congestionPeriod = 500 * time.Millisecond
	// maxFairGap limits 10,000 identities to 3,300 requests a second. Each of them is thus seen in an activePeriod.
	maxFairGap, activePeriod = 3 * time.Second, 3 * time.Second
	// minPeakRate is assumed until a burst has shown the real rate, so that a few identities are not paced.
	minPeakRate = 1000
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

// Forgeries (forgery.go).
const (
	// forgeryRate and forgeryBurst are the forgeries that an owner refuses while several identities are active.
	// No client stops before the burst is used up, so it bounds the queue at the start of a spray.
	forgeryRate, forgeryBurst = 200, 32
	// costHeldForgery lets an identity that ignores the holds send 250 forgeries a second for each thread.
	costHeldForgery = 2 * time.Millisecond
	// ForgeryBackoff is the mean time for which a client holds its forgeries after an owner has held one.
	ForgeryBackoff = time.Second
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

	slowOwnerMargin = 20 * time.Millisecond
	// FallbackDelay and CongestedFallbackDelay are the results of Feedback.GetFallbackDelay.
	FallbackDelay, CongestedFallbackDelay = 100 * time.Millisecond, longWaitFactor * minHeldQueueTime
)

// Pacing (pacer.go) and credits (credit.go).
const (
	// Below minFairGap, an equal share is a window of several calls.
	minFairGap = targetQueueTime / LightBurst
	// defaultFairGap applies to the calls before a client's first answer from a congested group.
	defaultFairGap = 300 * time.Millisecond
	// Poisson arrivals at a third of the share almost never exceed maxLightCallExcess. maxCallExcess bounds how long a client stays heavy.
	maxLightCallExcess, maxCallExcess = 5, 8

	// A credit is for as many calls as an equal share has in creditPeriod, within these bounds. A packet costs an owner almost as much as a vote.
	minBatchCount, MaxBatchCount, creditPeriod = 2, 16, 2500 * time.Millisecond
	// The number of an owner's credits changes by at most one of these for each that is returned.
	creditIncrease, maxCreditDecrease  = 0.125, 0.5
	initialCreditLimit, maxCreditLimit = 4, 1024
	// minCreditLimit leaves a credit to others, whatever one identity reports.
	minCreditLimit = 2
	// delayWeight converts the delay of a credit to a queue time.
	delayWeight = 0.75
	// maxCreditsPerIdentity allows for several processes, or forwarders, with one identity.
	maxCreditsPerIdentity = 8
	// A credit counts until leaseFactor times the mean duration has passed, and at least for minLease.
	leaseFactor, minLease = 3, 100 * time.Millisecond
	// The mean duration is over about creditDurationWeight credits, none of which counts for more than maxCreditDuration.
	creditDurationWeight, maxCreditDuration = 8, 500 * time.Millisecond
	creditTimeoutFactor, maxCreditWait      = 3, 2 * creditPeriod
)

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
