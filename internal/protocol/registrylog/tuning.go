package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Gossip of entries.
const (
	// heartbeatInterval separates the comparisons with one peer that repair a lost push.
	heartbeatInterval = time.Second
	// relayVisitsPerHeartbeat connects a relay to 120 groups within 15 s.
	relayVisitsPerHeartbeat = 8
	// suspicionTimeout lets a suspected split view end once the other node has stopped.
	// It is several heartbeats, each of which can show the difference again.
	suspicionTimeout = 5 * heartbeatInterval
	// requiredRestoreTimeout lets a heartbeat reach every peer with an abandoned log. The
	// requirement then ends, because another rollback may have erased that restore.
	requiredRestoreTimeout = 20 * heartbeatInterval
	// laterRestoreTimeout ends the hold for a node with a later restore once that node has stopped.
	// It exceeds the time between two heartbeats from one node to another.
	laterRestoreTimeout = 20 * heartbeatInterval
	// refusedSourceTimeout separates the pulls from a node whose log is unchecked.
	refusedSourceTimeout = 250 * time.Millisecond
	// pullTimeout is how long a node waits for one pull before it may ask another peer.
	// It doubles with each unanswered pull, until it has grown by maxPullBackoff.
	pullTimeout    = 100 * time.Millisecond
	maxPullBackoff = 1500 * time.Millisecond
	// maxPushBytes is small because a node receives each push from several neighbors.
	// It pulls larger entries, from one.
	maxPushBytes = 8 << 10
	// maxPullBytes has room for any one entry.
	maxPullBytes = 1<<20 + registry.MaxUpdateBytes
	// maxOpenPulls bounds the memory for peers that pull old entries. The others ask again.
	maxOpenPulls = 4
	// maxRecentEntryCount and maxRecentBytes bound the newest entries, which stay in memory
	// so that pushes and most pulls need no disk read.
	maxRecentEntryCount = 8
	maxRecentBytes      = 1 << 20
)

// Callers that wait for the log.
const (
	// MaxWaiters bounds the open majority reads, updates and imports together.
	MaxWaiters = 1024
	// storeTimeout ends the wait for an update or an import to be stored. The caller may repeat it.
	storeTimeout = 10 * time.Second
	// bindingResendInterval separates the first transmissions of a wire.FirstStartQuery.
	bindingResendInterval = 100 * time.Millisecond
	// syncTimeout ends a majority read before the request that needs it times out.
	// For other callers it grows with the measured latency, up to maxSyncTimeout.
	syncTimeout    = time.Second
	maxSyncTimeout = 8 * time.Second
	// syncResendInterval separates the first transmissions of a majority read.
	syncResendInterval = 100 * time.Millisecond
	// maxMeasuredRounds allows for replies that arrive after several timeouts.
	maxMeasuredRounds = 8
	// Majority reads start once per syncInterval on average, in bursts of maxSyncBurst.
	// That bounds the load that requests for unregistered committees can put on
	// the registry group, and does not delay the pages of one listing.
	syncInterval = 50 * time.Millisecond
	maxSyncBurst = 32
)

// A snapshot is due when the entries since the last one have 1/snapshotRatio of
// its size. Snapshots therefore cost a constant factor of the log, and a start
// replays little. All nodes take them at the same log sizes.
const snapshotRatio = 4
