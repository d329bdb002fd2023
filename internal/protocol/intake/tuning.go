package intake

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// Timeouts.
const (
	// RequestTimeout is the time after which an undecided request is held. It leaves
	// 500 ms of the promised 2 s to the network.
	RequestTimeout = 1500 * time.Millisecond
	// minTimeForDecision is the time before its deadline at which a request stops waiting for a fuller batch.
	minTimeForDecision = 400 * time.Millisecond
	// maxEvidenceWait is how long evidence may be pending before requests stop waiting
	// for it to be stored, so that they are answered while the registry group is down.
	maxEvidenceWait = time.Second
)

// Batches of signature checks (check.go).
const (
	// minSplitBatchSize is the number of certificates below which a second worker would
	// cost more than it saves.
	minSplitBatchSize = 8
	// maxBatchSize bounds the certificates that wait for one another in a batch.
	maxBatchSize = 64
	// pipelineDepth is about the number of batches in flight under load; see getMinBatchSize.
	pipelineDepth = 2
	// maxPipelineDelayCount bounds the requests that wait although a worker is free. A
	// longer queue therefore shows that the workers are behind.
	maxPipelineDelayCount = admission.MaxUnheldBacklog
	// checksPerQueue ends a batch at this many signature checks per waiting queue. A batch
	// cannot be interrupted, so this bounds how long one client delays another.
	checksPerQueue = 128
	// checksPerProof is the cost of a proof, in signature checks of a batch.
	checksPerProof = 16
)

// Bounds on open requests. A request beyond one of them is answered at once.
const (
	// maxPerKey keeps a flood for one key from taking the node's capacity.
	maxPerKey = 128
	// maxPerKeyAndClient leaves part of maxPerKey to the key's other clients.
	maxPerKeyAndClient = 32
)
