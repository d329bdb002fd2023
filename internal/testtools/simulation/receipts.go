package simulation

import (
	"crypto/sha512"
	"errors"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// hashSigner stands in for a node's keys. Its signature is a hash of the node's name and the message.
type hashSigner struct{ node topology.NodeID }

func (s hashSigner) SignMessage(message []byte) (certificate.SignatureBytes, certificate.Delegation, error) {
	return sha512.Sum512(slices.Concat([]byte(s.node.String()), message)), certificate.Delegation{}, nil
}

// computeSignature returns the signature that the vote's node would make.
func computeSignature(a *certificate.Acceptance, vote *certificate.ReceiptVote) (certificate.SignatureBytes, error) {
	if err := attestation.Validate(a, vote); err != nil {
		return certificate.SignatureBytes{}, err
	}
	root, err := attestation.ComputeRoot(attestation.HashLeaf(a, vote), vote.LeafIndex, vote.LeafCount, vote.Path)
	if err != nil {
		return certificate.SignatureBytes{}, err
	}
	signature, _, err := hashSigner{topology.NodeID(vote.Node)}.SignMessage(attestation.BuildRootMessage(root, vote.LeafCount))
	return signature, err
}

// hashChecker is the collector.VoteChecker for hashSigner.
type hashChecker struct{}

func (hashChecker) CheckVote(a *certificate.Acceptance, vote *certificate.ReceiptVote) error {
	expected, err := computeSignature(a, vote)
	if err == nil && vote.Signature != expected {
		return errors.New("false signature")
	}
	return err
}

// runSignatureCheck follows HandleFrame, as in package router.
func (s *service) runSignatureCheck() {
	for check := s.collector.TakeSignatureCheck(); check != nil; check = s.collector.TakeSignatureCheck() {
		check.Run(hashChecker{})
		s.collector.HandleSignatureCheck(check)
	}
}

// signedVote is an endorsement for a receipt that has reached a service.
type signedVote struct {
	clientwire.Attestation
	requestID clientwire.RequestID
}

// checkSignedVote requires that vote can share a receipt with no vote for another request, which
// any service may have received. No collector would have counted the two together.
func (s *service) checkSignedVote(sender *node, vote *clientwire.Vote) {
	if len(vote.Attestation) == 0 || s.mesh.liars != nil {
		return
	}
	added, signed := &signedVote{requestID: vote.ID}, s.exchanges[vote.ID].buildCertificate()
	requireDecoded(vote.Attestation, codec.Decode(vote.Attestation, &added.Attestation))
	added.FillFromVote(&signed, vote.GetLayout(), sender.id, vote)
	if vote.HasAddedOwner && len(added.Vote.Owners) == vote.Replicas {
		return // The group grew while the vote waited for its signature. No checker accepts such a vote.
	}
	for _, receiver := range s.mesh.services {
		for _, earlier := range receiver.signedVotes {
			if earlier.requestID != vote.ID && canShareReceipt(&earlier.Attestation, &added.Attestation) {
				reportViolation("receipts", "the votes of node-%d for %s and of %s for %s answer two requests, but can share a receipt",
					earlier.Vote.Node, receiver, sender.id, s)
			}
		}
	}
	s.signedVotes = append(s.signedVotes, added)
}

func canShareReceipt(a, b *clientwire.Attestation) bool {
	return attestation.IsSameAcceptance(&a.Acceptance, &b.Acceptance) &&
		attestation.CheckPair(&a.Acceptance, &a.Vote, &b.Vote) == nil && attestation.CheckPair(&a.Acceptance, &b.Vote, &a.Vote) == nil
}

// checkReceipt requires that exactly the acceptances of a service that asks for receipts
// have one, with true signatures of a majority of the key's owners.
func (s *service) checkReceipt(c *call, result *certificate.Result) {
	m, r := s.mesh, result.Receipt
	if isExpected := s.asksForReceipts && result.Verdict == certificate.VerdictAccept; isExpected != (r != nil) {
		reportViolation("receipts", "%s ended %s with %s and receipt %+v", s, c.submission, result.Verdict, r)
	}
	if r == nil {
		return
	}
	var signers signerSet
	for _, publicKey := range r.Signers {
		signers |= findSignerByKey(publicKey)
	}
	if r.Key != c.key || r.HeadDigest != c.digest || signers&^c.valid != 0 || signers.Count() != result.Weight || len(r.Signatures) != result.Weight {
		reportViolation("receipts", "%s got the receipt %+v for %s", s, r.Acceptance, c.submission)
	}
	var slots quorum.Slots
	for index := range r.Votes {
		vote := &r.Votes[index]
		node := topology.NodeID(vote.Node)
		err := hashChecker{}.CheckVote(&r.Acceptance, vote)
		for otherIndex := range r.Votes {
			err = errors.Join(err, attestation.CheckPair(&r.Acceptance, vote, &r.Votes[otherIndex]))
		}
		if err != nil || m.layout.Group(node) != m.checker.locateRecord(c.key) {
			reportViolation("receipts", "the receipt for %s has the vote %+v: %v", c.submission, vote, err)
		}
		slots |= 1 << m.layout.Slot(node)
		m.markIf(batchedReceipt, len(vote.Path) > 1) // the first sibling is the binding
	}
	if slots.Count() < max(m.getMinQuorum(), topology.Layout{Replicas: r.Replicas}.Majority()) {
		reportViolation("receipts", "the receipt for %s has votes of the slots %b only", c.submission, slots)
	}
}
