package simulation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// hashSigner stands in for a node's TLS key. Its certificate is the node's name, and
// its signature a hash of that and the message.
type hashSigner struct{ node topology.NodeID }

func (s hashSigner) SignMessage(message []byte) (signature, nodeCertificate []byte, err error) {
	nodeCertificate = []byte(s.node.String())
	hash := sha256.Sum256(slices.Concat(nodeCertificate, message))
	return hash[:], nodeCertificate, nil
}

// computeSignature returns what the vote's node would have signed it with.
func computeSignature(a *certificate.Acceptance, vote *certificate.ReceiptVote) ([]byte, error) {
	if err := attestation.Validate(a, vote); err != nil {
		return nil, err
	}
	root, err := attestation.ComputeRoot(attestation.HashLeaf(a, vote), vote.LeafIndex, vote.LeafCount, vote.Path)
	if err != nil {
		return nil, err
	}
	signature, _, err := hashSigner{topology.NodeID(vote.Node)}.SignMessage(attestation.BuildRootMessage(root, vote.LeafCount))
	return signature, err
}

// hashChecker is the collector.VoteChecker for hashSigner.
type hashChecker struct{}

func (hashChecker) CheckVote(a *certificate.Acceptance, vote *certificate.ReceiptVote) error {
	expected, err := computeSignature(a, vote)
	if err == nil && !bytes.Equal(vote.Signature, expected) {
		return errors.New("false signature")
	}
	return err
}

// runSignatureCheck follows HandleFrame, as in package router.
func (s *service) runSignatureCheck() {
	if check := s.collector.TakeSignatureCheck(); check != nil {
		check.Run(hashChecker{})
		s.collector.HandleSignatureCheck(check)
	}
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
	if r.Key != c.key || r.HeadDigest != c.digest || signers&^c.valid != 0 || signers.Count() != result.Weight {
		reportViolation("receipts", "%s got the receipt %+v for %s", s, r.Acceptance, c.submission)
	}
	var slots quorum.Slots
	for index := range r.Votes {
		vote := &r.Votes[index]
		node := topology.NodeID(vote.Node)
		err := hashChecker{}.CheckVote(&r.Acceptance, vote)
		for otherIndex := range r.Votes {
			err = errors.Join(err, attestation.CheckPair(r.Replicas, vote, &r.Votes[otherIndex]))
		}
		if err != nil || m.layout.Group(node) != m.checker.locateKey(c.key) {
			reportViolation("receipts", "the receipt for %s has the vote %+v: %v", c.submission, vote, err)
		}
		slots |= 1 << m.layout.Slot(node)
		m.markIf(batchedReceipt, vote.LeafCount > 1)
	}
	if slots.Count() < m.layout.Majority() {
		reportViolation("receipts", "the receipt for %s has votes of the slots %b only", c.submission, slots)
	}
}
