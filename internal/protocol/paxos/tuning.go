package paxos

import "time"

const (
	// resendInterval separates the first transmissions of a proposal. It is short because answers wait for new evidence to be stored.
	resendInterval = 100 * time.Millisecond
	// takeoverStep separates the times at which successive owners take over from the
	// preferred proposer. It exceeds resendInterval, so one lost message causes no takeover.
	// It grows with the measured latency, and doubles with each new ballot for one entry, up to maxTakeoverStep.
	takeoverStep    = 150 * time.Millisecond
	maxTakeoverStep = 4 * time.Second
)
