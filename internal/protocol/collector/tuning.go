package collector

import "time"

const (
	// progressCheckInterval separates the checks of an attempt that lacks a verdict (progress.go),
	// and bounds the rate at which they dial one owner.
	progressCheckInterval = 250 * time.Millisecond
	// maxSkipTime is how long an attempt does without the owners of a restarted site, and without a probe of a silent one.
	maxSkipTime = time.Second
	// markComparisonTimeout is how long a refusal waits for further votes if its own differ in their marks.
	markComparisonTimeout = 500 * time.Millisecond
	// maxDrainTime is how long after the last verdict a closing client waits for the other owners.
	maxDrainTime = 250 * time.Millisecond
	// maxVerifiedProofs bounds the cache of proofs that need no second check.
	maxVerifiedProofs = 256
)
