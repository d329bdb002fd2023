package logstore

const (
	// maxRecentEntryCount and maxRecentBytes bound the newest entries, which stay in memory
	// so that pushes and most pulls need no disk read.
	maxRecentEntryCount = 8
	maxRecentBytes      = 1 << 20
)

// A snapshot is due when the entries since the last one have 1/snapshotRatio of
// its size. Snapshots therefore cost a constant factor of the log, and a start
// replays little. All nodes take them at the same log sizes.
const snapshotRatio = 4
