package coordinator

import "time"

const (
	// resendInterval separates the transmissions of a merge or a read. Connections are
	// reliable, so a resend matters only after one broke or an owner restarted. A short
	// interval would add load when the mesh is already slow.
	resendInterval = 400 * time.Millisecond
	// allOwnersTimeout is how long a read waits for all owners before a majority suffices.
	// It bounds what a failed owner adds to the read.
	allOwnersTimeout = 100 * time.Millisecond
	// maxOpenReads bounds the memory of reads, and the linear search for a reply's read.
	maxOpenReads = 1024
)
