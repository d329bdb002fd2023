package recovery

import "time"

const (
	// recoveryResendInterval is short because peers that start together miss each other's first requests.
	recoveryResendInterval = 100 * time.Millisecond
	// coldStartTimeout bounds the wait for further owners and for witnesses, once the answers suffice.
	coldStartTimeout = time.Second
	// sparePeerTimeout replaces it if a majority of the peers is active. A further peer then only spares the slowest copy.
	sparePeerTimeout = 250 * time.Millisecond
	// maxReportAgeError allows for the delay of a wire.WitnessReply, and for a witness whose clock has stopped for a while.
	maxReportAgeError = 10 * time.Second
	// maxStartedCount bounds state.Started. A peer's fence for an older start makes the disk count as replaced.
	maxStartedCount = 4096
	// addressProbeInterval exceeds a normal recovery, which then opens no connection
	// to its own address.
	addressProbeInterval = time.Second
	// minProofPageSize and maxProofPageSize bound the proofs of a fence reply, about 240 bytes each.
	// The pages double, so an attempt that ends early has transferred few.
	minProofPageSize = 4
	maxProofPageSize = 256
	// fenceTimeout abandons a peer that has stopped or restarted since its reservation.
	fenceTimeout = 3 * time.Second
	// earlyVoteDelay exceeds the copy after a plain restart, which then needs no early votes.
	earlyVoteDelay = 250 * time.Millisecond
	// uncheckedLogTimeout lets the peers learn a registry entry that was chosen just before this node's disk became stale.
	uncheckedLogTimeout = 2 * time.Second
	// stopScanPageSize is the number of summaries that hasLoggedStopAfter reads at once.
	stopScanPageSize = 4096
)
