package collector

import "time"

// Timeouts and retries.
const (
	// AttemptTimeout lets an owner use its full 1.5 s, within the promised 2 s.
	AttemptTimeout = 1700 * time.Millisecond
	// The delay before a retry starts at firstRetryDelay, so a short outage costs little.
	// It doubles up to maxRetryDelay, so a long one gets few requests.
	firstRetryDelay = 100 * time.Millisecond
	maxRetryDelay   = time.Second
	// coordinatorTimeout is how long a coordinator may answer nothing before its attempts
	// ask for votes. An overloaded one keeps answering, and is not abandoned.
	coordinatorTimeout = 500 * time.Millisecond
	// linkTimeout closes a link that has answered none of its requests for this long. A working
	// verifier answers each within 2 s.
	linkTimeout = 10 * time.Second
	// progressCheckInterval separates the checks of an attempt that lacks a verdict (progress.go),
	// and bounds the rate at which they dial one owner.
	progressCheckInterval = 250 * time.Millisecond
	// minStallTime lets TCP repeat a lost segment twice before such a check replaces its link.
	minStallTime = time.Second
	// descriptorReleaseDelay is the time for the driver to close a link's socket.
	descriptorReleaseDelay = 10 * time.Millisecond
	// markComparisonTimeout is how long a refusal waits for further votes if its own differ in their marks.
	markComparisonTimeout = 500 * time.Millisecond
	// maxDrainTime is how long after the last verdict a closing client waits for the other owners.
	maxDrainTime = 250 * time.Millisecond
	// maxRequestsPerOwner ends a repair that false votes would prolong.
	maxRequestsPerOwner = 8
)

// Flow control (flow.go).
const (
	// initialWindow lets a new client send a burst without waiting for the window to grow.
	initialWindow = 512
	// maxWindow exceeds what a group admits, so only the group's own signals limit a client.
	maxWindow = 8192
	// Each verdict changes the window by one of these, so it is stable when a fifth of the
	// verdicts report congestion.
	windowDecrease, windowIncrease = 0.5, 0.125
	// flowRetention is how long a verifier keeps the idle flow of one of its clients.
	flowRetention = time.Minute
	// maxLag is how many requests of ended attempts an owner may leave unanswered. A
	// slower one is skipped, so it costs no memory and catches up by anti-entropy.
	maxLag = 512
	// spillThreshold is the number of open requests at one coordinator from which a second
	// owner coordinates too. That keeps connections few and frames coalesced.
	spillThreshold = 32
)

// The directory and its lookups.
const (
	// lookupFanOut verifiers get each lookup for which a call waits, so that no
	// single one delays it.
	lookupFanOut = 3
	// A lookup asks one more verifier if all so far were unreachable, and after lookupHedgeDelay and each
	// doubling of it. It asks at most maxLookupLinks or, if nothing waits for it, lookupFanOut.
	lookupHedgeDelay = 250 * time.Millisecond
	maxLookupLinks   = 16
	// minRefreshInterval bounds the background reads of the directory that votes can cause.
	minRefreshInterval = 250 * time.Millisecond
	// addressCheckInterval bounds the reads of one owner's addresses that its late votes and abstentions cause.
	addressCheckInterval = time.Second
	// maxRefreshInterval bounds the age of the directory.
	maxRefreshInterval = time.Minute
	// A directory forgets a committee's lowest epoch beyond maxEpochsPerCommittee,
	// and all placements beyond maxCommittees. Either costs one lookup.
	maxEpochsPerCommittee = 4
	maxCommittees         = 1 << 16
)

// maxVerifiedProofs bounds the cache of proofs that need no second check.
const maxVerifiedProofs = 256

// minFallbackDelay is the least time between an attempt's first vote and the repeat of its declined
// requests. The queues of busy owners differ by tens of milliseconds, and a repeat adds to them.
const minFallbackDelay = 100 * time.Millisecond
