package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Paxos and barriers.
const (
	// resendInterval separates the first transmissions of a proposal, a barrier or a majority read.
	// It is short because answers wait for new evidence to be stored.
	resendInterval = 100 * time.Millisecond
	// takeoverStep separates the times at which successive owners take over from the
	// preferred proposer. It exceeds resendInterval, so one lost message causes no takeover.
	// It grows with the measured latency, and doubles with each new ballot for one entry, up to maxTakeoverStep.
	takeoverStep    = 150 * time.Millisecond
	maxTakeoverStep = 4 * time.Second
	// maxRelayLag is how many entries a registry owner may lack and still be used as
	// a relay. Mistaking a slow one for a failed one doubles the requester's packets.
	maxRelayLag = 2
	// relayVisitsPerHeartbeat connects a relay to 120 groups within 15 s.
	relayVisitsPerHeartbeat = 8
)

// Gossip of entries.
const (
	// heartbeatInterval separates the comparisons with one peer that repair a lost push.
	heartbeatInterval = time.Second
	// suspicionTimeout lets a suspected split view end once the other node has stopped.
	// It is several heartbeats, each of which can show the difference again.
	suspicionTimeout = 5 * heartbeatInterval
	// unverifiedBookTimeout exceeds the time between two heartbeats from one node to another.
	unverifiedBookTimeout = 20 * heartbeatInterval
	// offerProbeDuration exceeds a node's restart, and the backoff of a redial.
	offerProbeDuration = 6 * time.Second
	offerProbeInterval = 500 * time.Millisecond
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

// Proofs.
const (
	// proofResendInterval separates the submissions of a proof that is not in the log yet.
	proofResendInterval = 250 * time.Millisecond
	// maxProofsPerMessage bounds the checks that one message or one entry causes.
	maxProofsPerMessage = 256
	// maxQueuedProofs is the queue length from which messages with new proofs are dropped.
	maxQueuedProofs = 1 << 16
	// maxChecksPerBatch bounds the callbacks of one event.
	maxChecksPerBatch = 256
	// maxProofsPerOffload takes about 1.5 ms, for which a node with one thread
	// reads no connection.
	maxProofsPerOffload = 32
)

// Callers that wait for the log.
const (
	// MaxWaiters bounds the open majority reads, updates and imports together.
	MaxWaiters = 1024
	// storeTimeout ends the wait for an update or an import to be stored. The caller may repeat it.
	storeTimeout = 10 * time.Second
	// syncTimeout ends a majority read before the request that needs it times out.
	// For other callers it grows with the measured latency, up to maxSyncTimeout.
	syncTimeout    = time.Second
	maxSyncTimeout = 8 * time.Second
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
