package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// Timeouts.
const (
	// RequestTimeout is the time after which an undecided request is held. It leaves
	// 500 ms of the promised 2 s to the network.
	RequestTimeout = 1500 * time.Millisecond
	// resendInterval separates the transmissions of a merge or a read. Connections are
	// reliable, so a resend matters only after one broke or an owner restarted. A short
	// interval would add load when the mesh is already slow.
	resendInterval = 400 * time.Millisecond
	// maxEvidenceWait is how long evidence may be pending before requests stop waiting
	// for it to be stored, so that they are answered while the registry group is down.
	maxEvidenceWait = time.Second
	// maxLogWait is how long a vote waits for the registry entries that the collector saw
	// at another owner. The collector may be wrong, so the owner then votes anyway.
	maxLogWait = 200 * time.Millisecond
	// minAnnounceInterval bounds the rate at which such votes make the owner ask its peers.
	minAnnounceInterval = 25 * time.Millisecond
	// allOwnersTimeout is how long a read waits for all owners before a majority suffices.
	// It bounds what a failed owner adds to the read.
	allOwnersTimeout = 100 * time.Millisecond
	// markComparisonTimeout is how long a refusal waits for an owner that could rule out a mark. After a partition, links
	// return one by one, so the merge is repeated every markResendInterval meanwhile.
	markComparisonTimeout, markResendInterval = 500 * time.Millisecond, 50 * time.Millisecond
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
	maxPipelineDelayCount = admission.MaxUnheldLength
	// checksPerQueue ends a batch at this many signature checks per waiting queue. A batch
	// cannot be interrupted, so this bounds how long one client delays another.
	checksPerQueue = 128
	// checksPerProof is the cost of a proof, in signature checks of a batch.
	checksPerProof = 16
	// checksPerSkippedRequest is what a prechecked request counts there, for the work after its batch.
	checksPerSkippedRequest = 2
)

// maxOpenReads bounds the memory of reads, and the linear search for a reply's read.
const maxOpenReads = 1024

// The transfer of statements without a record (transfer.go).
const (
	// maxLocatedKeysPerTick and maxTransferCertificateCount bound the time that a transfer takes from other requests.
	maxLocatedKeysPerTick, maxTransferCertificateCount = 1024, 64
	// maxTransferKeyCount bounds the keys that wait for one group. It exceeds the number of keys in a statements.List.
	maxTransferKeyCount = 1 << 18
)
