package coordinator

import (
	"cmp"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// leavesPerVote counts a vote's own leaf and its binding.
const leavesPerVote = 2

// signingQueue has the endorsements that were requested with a receipt. One batch is
// signed at a time, while its writes sync, so batches grow with the load.
type signingQueue struct {
	votes     []unsignedVote
	isSigning bool
}

// unsignedVote shares no memory with its operation, which may time out and be reused
// while the batch is signed.
type unsignedVote struct {
	unsyncedVote
	attestation clientwire.Attestation
	binding     attestation.Binding
}

// queueVote makes the vote of o wait for the disk and, if it needs one, for its signature.
func (c *Coordinator) queueVote(o *operation) {
	h := c.host
	unsynced := unsyncedVote{o, o.attempt.id, h.Store.GetEnd()}
	if !o.IncludeReceipt || o.vote.Verdict != certificate.VerdictAccept {
		c.unsyncedVotes = append(c.unsyncedVotes, unsynced)
		return
	}
	attested := clientwire.Attestation{
		Acceptance: certificate.Acceptance{Mesh: h.Genesis.Anchor.Mesh, GenesisHash: h.Registry.CheckpointAt(0).Head, Client: o.Client},
		Vote:       certificate.ReceiptVote{Time: h.Now, Owners: make([]certificate.OwnerState, h.Layout.Replicas)},
	}
	for slot := range attested.Vote.Owners {
		attested.Vote.Owners[slot].MinKeyGeneration = uint64(c.log.Members.GetAddressBook().GetKeys(h.Layout.Owner(h.Group, slot)).MinGeneration)
	}
	attested.FillFromVote(&o.Certificate, h.Layout, h.ID, &o.vote)
	binding := attestation.Binding{RequestID: o.AttemptID}
	c.signing.votes = append(c.signing.votes, unsignedVote{unsynced, attested, binding})
}

// startSigning signs the queued votes off the event loop.
func (c *Coordinator) startSigning() {
	queue := &c.signing
	if queue.isSigning || len(queue.votes) == 0 {
		return
	}
	count := min(len(queue.votes), attestation.MaxLeafCount/leavesPerVote)
	votes := queue.votes[:count]
	queue.votes, queue.isSigning = queue.votes[count:], true
	var err error
	c.host.Environment.Offload(host.WorkCPU, func() { err = signBatch(c.Signer, votes) }, func() {
		queue.isSigning = false
		if err != nil {
			c.host.Logger.Error("cannot sign votes for receipts", "error", err)
		}
		for index := range votes {
			c.finishSigning(&votes[index], err == nil)
		}
	})
}

func signBatch(signer attestation.Signer, votes []unsignedVote) error {
	leaves := make([]attestation.Hash, 0, leavesPerVote*len(votes))
	for index := range votes {
		vote := &votes[index]
		leaves = append(leaves, attestation.HashLeaf(&vote.attestation.Acceptance, &vote.attestation.Vote), vote.binding.EncodeLeaf())
	}
	tree := attestation.BuildTree(leaves)
	signature, delegation, err := signer.SignMessage(attestation.BuildRootMessage(tree.GetRoot(), len(leaves)))
	for index := range votes {
		vote := &votes[index].attestation.Vote
		vote.LeafIndex, vote.LeafCount, vote.Path = leavesPerVote*index, len(leaves), tree.AppendPath(nil, leavesPerVote*index)
		vote.Signature, vote.Delegation = signature, delegation
	}
	return err
}

// finishSigning adds the signature to a vote and queues it for sendDurableVotes, so that
// no signature leaves the node before the acceptance is durable.
func (c *Coordinator) finishSigning(vote *unsignedVote, isSigned bool) {
	switch o := vote.operation; {
	case o.attempt.id != vote.id: // the operation has timed out
	case !isSigned:
		c.hold(o, certificate.ReasonNoMajority)
	default:
		const typicalAttestationBytes = 1024
		o.vote.Attestation = c.coder.Append(make([]byte, 0, typicalAttestationBytes), &vote.attestation)
		index, _ := slices.BinarySearchFunc(c.unsyncedVotes, vote.position+1, func(queued unsyncedVote, end storage.Position) int {
			return cmp.Compare(queued.position, end)
		})
		c.unsyncedVotes = slices.Insert(c.unsyncedVotes, index, vote.unsyncedVote)
	}
}
