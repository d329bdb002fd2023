package linkpool

import "time"

const (
	// LinkTimeout closes a link that has answered none of its requests for this long. A working
	// verifier answers each within 2 s.
	LinkTimeout = 10 * time.Second
	// IdleTimeout closes the link of calls with an Endpoint.
	IdleTimeout = 10 * time.Second
	// firstReplyTimeout is the time for a reply after a slow handshake.
	firstReplyTimeout = time.Second
	// minRetransmissionTimeout is that of Linux. It saves a system call for a link that has just answered.
	minRetransmissionTimeout = 200 * time.Millisecond
	// MinStallTime lets TCP repeat a lost segment twice before a progress check replaces its link.
	MinStallTime = time.Second
	// DescriptorReleaseDelay is the time for the driver to close a link's socket.
	DescriptorReleaseDelay = 10 * time.Millisecond
	// CoordinatorTimeout is how long a coordinator may answer nothing before its attempts
	// ask for votes. An overloaded one keeps answering, and is not abandoned.
	CoordinatorTimeout = 500 * time.Millisecond
	// MaxLag is how many requests of ended attempts an owner may leave unanswered. A
	// slower one is skipped, so it costs no memory and catches up by anti-entropy.
	MaxLag = 512
	// spillThreshold is the number of open requests at one coordinator from which a second
	// owner coordinates too. That keeps connections few and frames coalesced.
	spillThreshold = 32
)
