package linkpool

import "time"

const (
	// CoordinatorTimeout is how long a coordinator may answer nothing before its attempts
	// ask for votes. An overloaded one keeps answering, and is not abandoned.
	CoordinatorTimeout = 500 * time.Millisecond
	// LinkTimeout closes a link that has answered none of its requests for this long. A working
	// verifier answers each within 2 s.
	LinkTimeout = 10 * time.Second
	// MaxLag is how many requests of ended attempts an owner may leave unanswered. A
	// slower one is skipped, so it costs no memory and catches up by anti-entropy.
	MaxLag = 512
	// MaxStalledLag is that limit for a link that a partition has stalled. The retries of 667 clients that were
	// cut off for three minutes would otherwise overload each verifier at their return.
	MaxStalledLag = 2
	// spillThreshold is the number of open requests at one coordinator from which a second
	// owner coordinates too. That keeps connections few and frames coalesced.
	spillThreshold = 32
	// An attempt is overdue after twice its group's usual latency, and at least MinStallCheckDelay.
	MinStallCheckDelay = 30 * time.Millisecond
	// MinStallTime lets TCP repeat a lost segment once, after 200 ms, before its link is replaced.
	MinStallTime = 250 * time.Millisecond
	// A stalled replacement is dialed again after a quarter of the stall's age, and at most maxReplacementInterval.
	maxReplacementInterval = 750 * time.Millisecond
	// Spare links wait until all clients have had time to reach a majority, and are then spread out.
	// After a verdict at the usual latency, they wait at most MinSpareDialDelay more.
	MinSpareDialDelay, SpareDialJitter = 4 * time.Second, 16 * time.Second
	SpareDialInterval                  = time.Second
	// With these, a new client reaches 120 groups that are 20 ms away in about a second.
	MaxPreconnectDials = 18
	preconnectInterval = 10 * time.Millisecond
	// With ProbeFanOut, the search for broken links spreads if over a quarter of the groups have restarted.
	ProbeFanOut = 4
	// ReservedDescriptors are never used for links.
	ReservedDescriptors = 32
	// A client has no spare links for a time after its process has run out of descriptors. That time doubles
	// whenever the spare links have caused it again.
	minExhaustionPause, maxExhaustionPause = 10 * time.Second, 10 * time.Minute
)
