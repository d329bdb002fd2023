package witness

import "time"

const (
	// reportInterval bounds the rollback that witnesses can miss.
	reportInterval = 250 * time.Millisecond
	// repeatInterval separates the repeats of an unchanged report, which repair a lost one.
	// Each goes to one peer and one witness.
	repeatInterval = time.Second
	// addedGroupTimeout is how long a cold start waits for a next group that is in the
	// address book but not in the registry log. That group may never have run, or this
	// disk may be older than its activation.
	addedGroupTimeout = time.Second
)

// QueryTimeout bounds the wait for witnesses whose links are broken but not yet closed.
const QueryTimeout = time.Second
