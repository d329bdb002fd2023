package proofpool

import "time"

const (
	// proofResendInterval separates the submissions of a proof that is not in the log yet.
	proofResendInterval = 250 * time.Millisecond
	// MaxProofsPerMessage bounds the checks that one message or one entry causes.
	MaxProofsPerMessage = 256
	// maxQueuedProofs is the queue length from which messages with new proofs are dropped.
	maxQueuedProofs = 1 << 16
	// maxChecksPerBatch bounds the callbacks of one event.
	maxChecksPerBatch = 256
	// maxProofsPerOffload takes about 1.5 ms, for which a node with one thread
	// reads no connection.
	maxProofsPerOffload = 32
)
