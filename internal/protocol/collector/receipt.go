package collector

import (
	"bytes"
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// VoteChecker verifies one vote of a receipt, as receipt.Checker does.
type VoteChecker interface {
	CheckVote(acceptance *certificate.Acceptance, vote *certificate.ReceiptVote) error
}

// SignatureCheck is an endorsement that counts once its signature has been verified.
// The driver runs it outside the collector, so that it delays no other call.
type SignatureCheck struct {
	link *Link
	vote clientwire.Vote
	err  error
}

// checkQueue keeps an attempt from verifying more signatures than its receipt needs.
type checkQueue struct {
	waiting      []*SignatureCheck
	runningCount int
}

// Run verifies the signature. It shares no memory with the collector.
func (s *SignatureCheck) Run(checker VoteChecker) {
	if s.err == nil {
		s.err = checker.CheckVote(&s.vote.Attested.Acceptance, &s.vote.Attested.Vote)
	}
}

// deferToSignatureCheck queues a check of the signature of vote if the call needs a receipt, and
// reports whether it did. The owner's reply stays outstanding until that check ends.
func (c *Collector) deferToSignatureCheck(link *Link, vote *clientwire.Vote) bool {
	if vote.Verdict != certificate.VerdictAccept {
		return false
	}
	a, _ := c.attempts.findAwaiting(link, vote.ID)
	if a == nil || a.phase != phaseVoting || !a.call.IncludeReceipt {
		return false
	}
	check, attested := &SignatureCheck{link: link, vote: *vote}, new(clientwire.Attestation)
	check.vote.Marks, check.vote.Signers, check.vote.Attestation, check.vote.Attested = nil, bytes.Clone(vote.Signers), nil, attested
	check.err = codec.Decode(bytes.Clone(vote.Attestation), attested)
	attested.FillFromVote(a.call.Certificate, vote.GetLayout(), link.Node, vote)
	attested.Vote.KeyGeneration = uint64(link.GetKeyGeneration())
	a.checks.waiting = append(a.checks.waiting, check)
	c.startSignatureCheck(a)
	return true
}

// startSignatureCheck starts the next check, unless the running ones can complete a majority.
// The end of each check calls it again, so none waits forever.
func (c *Collector) startSignatureCheck(a *attempt) {
	q := &a.checks
	if len(q.waiting) > 0 && (q.runningCount == 0 || a.voted.Count()+q.runningCount < a.group.Layout.Majority()) {
		c.signatureCheck, q.waiting = q.waiting[0], q.waiting[1:]
		q.runningCount++
	}
}

// TakeSignatureCheck returns the check that the last HandleFrame or HandleSignatureCheck
// started, or nil. The driver runs it, and then passes it to HandleSignatureCheck.
func (c *Collector) TakeSignatureCheck() *SignatureCheck {
	check := c.signatureCheck
	c.signatureCheck = nil
	return check
}

// HandleSignatureCheck counts a verified vote. An owner whose signature is false or
// missing counts as one that did not vote, so the others can still form a receipt.
func (c *Collector) HandleSignatureCheck(check *SignatureCheck) {
	if check.err == nil {
		c.handleVote(check.link, &check.vote)
	} else if a, slot := c.attempts.takeAnswer(check.link, check.vote.ID); a != nil {
		a.serving |= bitset.Only(slot)
		c.failSlot(a, slot, outcome.Outcome{Err: fmt.Errorf("%s sent no valid signature for the receipt: %w", check.link.Node, check.err)})
	}
	if a := c.attempts.byID[check.vote.ID]; a != nil {
		a.checks.runningCount--
		c.startSignatureCheck(a)
	}
}

// canShareReceipt reports whether the offline check would let b count beside a.
// Each is nil unless its vote is a verified endorsement for a receipt.
func canShareReceipt(a, b *clientwire.Attestation) bool {
	if a == nil || b == nil {
		return a == b
	}
	return attestation.IsSameAcceptance(&a.Acceptance, &b.Acceptance) && attestation.CheckPair(&a.Acceptance, &a.Vote, &b.Vote) == nil
}

// buildReceipt returns nil unless the deciding votes are signed.
func buildReceipt(votes []clientwire.Vote, deciding quorum.Slots) *certificate.Receipt {
	first := votes[deciding.First()].Attested
	if first == nil {
		return nil
	}
	receipt := &certificate.Receipt{Acceptance: first.Acceptance, Votes: make([]certificate.ReceiptVote, 0, deciding.Count())}
	for slot := range deciding.All() {
		receipt.Votes = append(receipt.Votes, votes[slot].Attested.Vote)
	}
	return receipt
}
