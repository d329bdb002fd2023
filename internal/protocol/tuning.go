package protocol

import "time"

// The intervals between ticks. A node ticks only as often as its pending timeouts need,
// so that an idle one uses little CPU.
const (
	// busyTickInterval applies during a recovery and while the registry log has work. It
	// is a quarter of their resend intervals.
	busyTickInterval = 25 * time.Millisecond
	// requestTickInterval is the resolution of the coordinator's resends and deadlines.
	requestTickInterval = 100 * time.Millisecond
	// idleTickInterval suffices for the replica's progress reports.
	idleTickInterval = 250 * time.Millisecond
)

// Bounds on the messages that wait for registry entries. A message beyond either is
// dropped, which its sender treats as any other loss.
const (
	maxDeferredMessages = 4096
	// deferralTimeout exceeds the timeout of the request that a message may belong to.
	deferralTimeout = 2 * time.Second
)

// The verification of accepted links.
const (
	// challengeResendInterval is half the interval at which a peer repeats its requests,
	// so that a repeated request also repeats a lost challenge.
	challengeResendInterval = 50 * time.Millisecond
	// maxHeldBytes bounds the messages of one link that wait. Older ones count as lost.
	maxHeldBytes = 256 << 10
)
