package voter

import "time"

const (
	// maxLogWait is how long a vote waits for the registry entries that the collector saw
	// at another owner. The collector may be wrong, so the owner then votes anyway.
	maxLogWait = 200 * time.Millisecond
	// minAnnounceInterval bounds the rate at which such votes make the owner ask its peers.
	minAnnounceInterval = 25 * time.Millisecond
)
