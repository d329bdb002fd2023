package gossip

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

const (
	// heartbeatInterval separates the comparisons with one peer that repair a lost push.
	heartbeatInterval = time.Second
	// relayVisitsPerHeartbeat connects a relay to 120 groups within 15 s.
	relayVisitsPerHeartbeat = 8
	// pullTimeout is how long a node waits for one pull before it may ask another peer.
	pullTimeout = 100 * time.Millisecond
	// maxPushBytes is small because a node receives each push from several neighbors.
	// It pulls larger entries, from one.
	maxPushBytes = 8 << 10
	// maxPullBytes has room for any one entry.
	maxPullBytes = 1<<20 + registry.MaxUpdateBytes
	// maxOpenPulls bounds the memory for peers that pull old entries. The others ask again.
	maxOpenPulls = 4
)
