package statements

const (
	// verifiedCapacity statements take about 25 MiB of memory, and bound the reads of a start.
	verifiedCapacity = 1 << 17
	// unverifiedCapacity is separate, so that forged signatures evict no authentic ones.
	unverifiedCapacity = 1 << 14
	// A recovery copies a bucket whole if it differs, and each of its requests has one fingerprint per bucket.
	bucketBits  = 8
	bucketCount = 1 << bucketBits
	// maxPageStatementCount bounds the size of a reply to a copy.
	maxPageStatementCount = 1 << 12
	// maxCheckCount bounds the signatures that one batch verifies.
	maxCheckCount = 64
	treeDegree    = 16
)
