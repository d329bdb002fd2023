package eventloop

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

// The loop is behind while it has worked for maxBusyDuration without a wait, or if CPU work took more than
// maxInlineShare of the last loadInterval, or its passes more than maxUtilization. Below these, waking another
// thread costs more than it saves. journal/decisions/request-path.md and tail-latency.md have the measurements.
const (
	maxBusyDuration = 4 * time.Millisecond
	loadInterval    = 50 * time.Millisecond
	maxInlineShare  = 0.4
	maxUtilization  = 0.6
)

// The interval between reads (batching.go).
const (
	batchSampleDuration = 20 * time.Millisecond
	// The interval is the time in which putsPerRead records are expected, up to maxReadInterval.
	putsPerRead     = 8
	maxReadInterval = 3 * time.Millisecond
	// minBatchedPutRate is the number of records per second below which the interval's timer costs more than it saves.
	minBatchedPutRate = 1000
	// The interval of a busy host rises quadratically from 0 to maxBusyHostFactor times the above, but at most
	// maxBusyHostInterval, while the utilization of its CPUs rises from minBusyHostUtilization to maxBusyHostUtilization.
	// See journal/decisions/shared-hosts.md.
	minBusyHostUtilization, maxBusyHostUtilization = 0.4, 0.8
	maxBusyHostFactor                              = 4
	maxBusyHostInterval                            = 8 * time.Millisecond
	hostSampleInterval                             = 500 * time.Millisecond
)

const (
	// maxInboxEvents is the backlog at which other goroutines wait for the loop.
	maxInboxEvents = 2048
	// reopenDelay lets the open requests of a failed verifier time out.
	reopenDelay = coordinator.RequestTimeout + 100*time.Millisecond
	// maxWriteDuration is the wait for the disk after which a node is not ready. Its requests have timed out by then.
	maxWriteDuration = coordinator.RequestTimeout
)

// A closed link is redialed after 1/outageFraction of the time for which the peer has been
// unreachable, within these bounds, plus up to 50% of jitter. So the delay lengthens
// a short outage very little, and a long one costs few dials and DNS queries.
const (
	minRedialDelay = 100 * time.Millisecond
	maxRedialDelay = 2 * time.Second
	outageFraction = 8
)

// The process log.
const (
	// reportDelay keeps the restart of a peer, or of a whole mesh, out of the log.
	reportDelay = 2 * time.Second
	// outageRepeatInterval separates the lines about one unreachable peer.
	outageRepeatInterval = 5 * time.Minute
	// watchInterval separates the checks for new quarantines and for a lost majority.
	watchInterval = time.Second
	// maxLoggedSigners bounds one line about quarantines. `qcmesh evidence list` has all.
	maxLoggedSigners = 100
)
