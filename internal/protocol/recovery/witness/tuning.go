package witness

import "time"

const (
	// reportInterval bounds the rollback that witnesses can miss.
	reportInterval = 250 * time.Millisecond
	// repeatInterval separates the repeats of an unchanged report, which repair a lost one.
	// Each goes to one peer and one witness.
	repeatInterval = time.Second
	// reconnectionQueryTimeout bounds the wait for witnesses whose links are broken but not yet closed.
	reconnectionQueryTimeout = time.Second
	// maxKnownReportCount bounds the incarnations of one owner whose reports a node of its group remembers.
	maxKnownReportCount = 8
)
