package registrylog

import (
	"time"
)

// Callers that wait for the log.
const (
	// MaxWaiters bounds the open majority reads, updates and imports together.
	MaxWaiters = 1024
	// storeTimeout ends the wait for an update or an import to be stored. The caller may repeat it.
	storeTimeout = 10 * time.Second
	// syncTimeout ends a majority read before the request that needs it times out.
	syncTimeout = time.Second
	// Majority reads start once per syncInterval on average, in bursts of maxSyncBurst.
	// That bounds the load that requests for unregistered committees can put on
	// the registry group, and does not delay the pages of one listing.
	syncInterval = 50 * time.Millisecond
	maxSyncBurst = 32
)
