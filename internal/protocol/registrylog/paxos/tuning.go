package paxos

import "time"

const (
	// ResendInterval separates the transmissions of a proposal. It is short because
	// answers wait for new evidence to be stored.
	ResendInterval = 100 * time.Millisecond
	// takeoverStep separates the times at which successive owners take over from the
	// preferred proposer. It exceeds ResendInterval, so one lost message causes no takeover.
	takeoverStep = 150 * time.Millisecond
	// maxPreemptionBackoff bounds the random delay that separates competing proposers.
	maxPreemptionBackoff = 200 * time.Millisecond
)
