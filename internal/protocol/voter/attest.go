package voter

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
	signer    attestation.Signer
	votes     []unsignedVote
	isSigning bool
}

// unsignedVote shares no memory with its openVote, which may time out and be reused
// while the batch is signed.
type unsignedVote struct {
	unsyncedVote
	attestation clientwire.Attestation
	binding     attestation.Binding
}

// queueVote makes the vote of o wait for the disk and, if it needs one, for its signature.
func (v *Voter) queueVote(o *openVote) {
	h := v.host
	unsynced := unsyncedVote{o, o.GetGeneration(), h.GetStore().GetEnd()}
	if !o.IncludeReceipt || o.vote.Verdict != certificate.VerdictAccept {
		v.unsyncedVotes = append(v.unsyncedVotes, unsynced)
		return
	}
	attested := clientwire.Attestation{
		Acceptance: certificate.Acceptance{Mesh: h.GetGenesis().Anchor.Mesh, GenesisHash: h.GetRegistry().CheckpointAt(0).Head, Client: o.Client},
		Vote:       certificate.ReceiptVote{Time: h.Now(), Owners: make([]certificate.OwnerState, h.GetLayout().Replicas)},
	}
	nodes := v.log.GetAddressBook().Nodes
	for slot := range attested.Vote.Owners {
		if owner := h.GetLayout().Owner(h.GetGroup(), slot); int(owner) < len(nodes) {
			attested.Vote.Owners[slot].MinKeyGeneration = uint64(nodes[owner].Keys.MinGeneration)
		}
	}
	attested.FillFromVote(&o.Certificate, h.GetLayout(), h.GetID(), &o.vote)
	binding := attestation.Binding{RequestID: uint64(o.id), IsIsolated: v.contacts.isIsolated(h)}
	v.signing.votes = append(v.signing.votes, unsignedVote{unsynced, attested, binding})
}

// startSigning signs the queued votes off the event loop.
func (v *Voter) startSigning() {
	queue := &v.signing
	if queue.isSigning || len(queue.votes) == 0 {
		return
	}
	count := min(len(queue.votes), attestation.MaxLeafCount/leavesPerVote)
	votes := queue.votes[:count]
	queue.votes, queue.isSigning = queue.votes[count:], true
	var err error
	v.host.GetEnvironment().Offload(host.WorkCPU, func() { err = signBatch(queue.signer, votes) }, func() {
		queue.isSigning = false
		if err != nil {
			v.host.GetLogger().Error("cannot sign votes for receipts", "error", err)
		}
		for index := range votes {
			v.finishSigning(&votes[index], err == nil)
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
func (v *Voter) finishSigning(vote *unsignedVote, isSigned bool) {
	switch o := vote.open; {
	case vote.hasTimedOut():
	case !isSigned:
		v.intake.Hold(&o.Operation, certificate.ReasonNoMajority)
	default:
		const typicalAttestationBytes = 1024
		o.vote.Attestation = v.coder.Append(make([]byte, 0, typicalAttestationBytes), &vote.attestation)
		index, _ := slices.BinarySearchFunc(v.unsyncedVotes, vote.position+1, func(queued unsyncedVote, end storage.Position) int {
			return cmp.Compare(queued.position, end)
		})
		v.unsyncedVotes = slices.Insert(v.unsyncedVotes, index, vote.unsyncedVote)
	}
}
