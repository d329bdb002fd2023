package flow

import "time"

const (
	// InitialWindow lets a new client send a burst without waiting for the window to grow.
	InitialWindow = 512
	// maxWindow exceeds what a group admits, so only the group's own signals limit a client.
	maxWindow = 8192
	// Each verdict changes the window by one of these, so it is stable when a fifth of the
	// verdicts report congestion.
	windowDecrease, windowIncrease = 0.5, 0.125
	// With maxGap, 2,000 clients send a group at most about 1,300 requests a second. A normal verdict
	// shortens the gap by a fifth and by gapDecrease, or ends it if no call waits.
	maxGap, gapDecrease = 1500 * time.Millisecond, 10 * time.Millisecond
	// MaxOverdueCount replaces the window while a busy group answers none of the open attempts.
	MaxOverdueCount = 2
	// Retention is how long a verifier keeps the idle flow of one of its clients.
	Retention = time.Minute
)

// An owner that has declined gets no optional request for DeclineAttemptCount attempts, or for DeclineRetention
// if that ends first. The count suits a bulk client, and the time one of thousands with a few calls a second.
const DeclineAttemptCount, DeclineRetention = 32, 5 * time.Second
