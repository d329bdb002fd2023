package collector

import "time"

const (
	// progressCheckInterval separates the checks of an attempt that lacks a verdict (progress.go),
	// and bounds the rate at which they dial one owner.
	progressCheckInterval = 250 * time.Millisecond
	// minFallbackDelay is the least time between an attempt's first vote and the repeat of its declined
	// requests. The queues of busy owners differ by tens of milliseconds, and a repeat adds to them.
	minFallbackDelay = 100 * time.Millisecond
	// markComparisonTimeout is how long a refusal waits for further votes if its own differ in their marks.
	markComparisonTimeout = 500 * time.Millisecond
	// maxDrainTime is how long after the last verdict a closing client waits for the other owners.
	maxDrainTime = 250 * time.Millisecond
	// maxRequestsPerOwner ends a repair that false votes would prolong.
	maxRequestsPerOwner = 8
	// maxVerifiedProofs bounds the cache of proofs that need no second check.
	maxVerifiedProofs = 256
)
