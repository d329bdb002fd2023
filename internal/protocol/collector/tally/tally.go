// Package tally counts the votes of one attempt. It finds a majority that agrees, builds
// its result, and says which owners to ask again if there is none. It knows nothing of links or time.
package tally

import (
	"math/bits"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// MaxRequestsPerOwner ends a repair that false votes would prolong.
const MaxRequestsPerOwner = 8

// Tally has the votes of one attempt, and the requests for them.
type Tally struct {
	// votes has, by slot, the latest vote of each owner in voted.
	votes    []clientwire.Vote
	voted    quorum.Slots
	majority int
	// repair is what the attempt has learned from some owners and passes to the others. Owners disagree
	// only if they differ in the registry log or in their proofs, and a conflict on the key is a proof too.
	repair clientwire.Repair
	// accused are the signatures whose signers have a proof in repair.
	accused clientwire.Positions
	// asked are the owners that got a request, and informed those whose last request had the current repair.
	asked, informed quorum.Slots
	requestCounts   [topology.MaxReplicas]uint8
}

// Begin precedes the first request to a group with layout.
func (t *Tally) Begin(layout topology.Layout) {
	t.votes, t.majority = slices.Grow(t.votes[:0], layout.Replicas)[:layout.Replicas], layout.Majority()
}

// Recycle returns an empty tally that reuses the memory of t.
func (t *Tally) Recycle() Tally { return Tally{votes: t.votes} }

// DiscardVotes forgets the votes and the requests, but not the proofs.
func (t *Tally) DiscardVotes() {
	*t = Tally{votes: t.votes, majority: t.majority, repair: t.repair, accused: t.accused}
}

// GetVoted returns the owners that have voted.
func (t *Tally) GetVoted() quorum.Slots { return t.voted }

// GetAsked returns the owners that got a request.
func (t *Tally) GetAsked() quorum.Slots { return t.asked }

// RecordRequest records that the owner at slot got a request with the current GetRepair.
func (t *Tally) RecordRequest(slot int) {
	t.asked |= bitset.Only(slot)
	t.informed |= bitset.Only(slot)
	t.requestCounts[slot]++
}

// AllowRepeat removes slot from GetAsked, unless that owner has had MaxRequestsPerOwner requests.
func (t *Tally) AllowRepeat(slot int) {
	if t.requestCounts[slot] < MaxRequestsPerOwner {
		t.asked &^= bitset.Only(slot)
	}
}

// AddVote keeps a copy of vote for a certificate with signatureCount signatures. It
// returns false instead if no honest owner could have sent it.
func (t *Tally) AddVote(slot int, vote *clientwire.Vote, signatureCount int) bool {
	if !isWellFormed(vote, signatureCount) {
		return false
	}
	kept := &t.votes[slot]
	marks, signers := append(kept.Marks[:0], vote.Marks...), append(kept.Signers[:0], vote.Signers...)
	*kept = *vote
	kept.Marks, kept.Signers, kept.Attestation = marks, signers, nil
	t.voted |= bitset.Only(slot)
	return true
}

// FindMajority returns usable votes that agree and do not fence one another. Its Slots are empty if there is no
// majority of those. A vote outside that majority fences nothing, or one owner's false vector would block its group.
func (t *Tally) FindMajority() Majority {
	votes := t.votes
	return Majority{Votes: votes, Slots: quorum.FindCompatible(t.getUsableVotes(), t.majority, func(a, b int) bool {
		return canShareReceipt(votes[a].Attested, votes[b].Attested) &&
			isAgreement(&votes[a], &votes[b]) && !votes[a].Vector.Fences(b, &votes[b].Vector)
	})}
}

// isWellFormed reports whether an honest owner could have sent vote for a
// certificate with signatureCount signatures.
func isWellFormed(vote *clientwire.Vote, signatureCount int) bool {
	if bits.Len64(uint64(vote.Counted|vote.Quarantined)) > signatureCount || vote.Counted&vote.Quarantined != 0 {
		return false
	}
	switch vote.Verdict {
	case certificate.VerdictAccept:
		return vote.Reason == certificate.ReasonQuorumMet
	case certificate.VerdictRefuse:
		return vote.Reason == certificate.ReasonBelowThreshold || vote.Reason == certificate.ReasonQuorumLost || vote.Reason == certificate.ReasonSealed
	}
	return vote.Verdict == certificate.VerdictHold && vote.Reason == certificate.ReasonEvidencePending
}

// isAgreement reports whether two votes may count toward one verdict. They must count the same
// signatures, and not only have the same verdict. Any majority has an owner that knows a given
// stored fact, but different owners may know different facts, and each may still reach the
// threshold. Only equal counted sets show that the verdict reflects all those facts together.
func isAgreement(a, b *clientwire.Vote) bool {
	isSplitView := a.Checkpoint.Size == b.Checkpoint.Size && a.Checkpoint.Head != b.Checkpoint.Head
	return a.Verdict == b.Verdict && a.Counted == b.Counted && a.Threshold == b.Threshold && !isSplitView
}

// canShareReceipt reports whether the offline check would let b count beside a.
// Each is nil unless its vote is a verified endorsement for a receipt.
func canShareReceipt(a, b *clientwire.Attestation) bool {
	if a == nil || b == nil {
		return a == b
	}
	return attestation.IsSameAcceptance(&a.Acceptance, &b.Acceptance) && attestation.CheckPair(a.Acceptance.Replicas, &a.Vote, &b.Vote) == nil
}
