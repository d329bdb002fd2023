package tally

import (
	"math/bits"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// Majority is the votes that decide an attempt. It is valid until its tally gets another vote.
type Majority struct {
	// Votes is indexed by slot, and must not be modified.
	Votes []clientwire.Vote
	Slots quorum.Slots
}

// BuildResult returns the result for signed, or nil if no vote describes the signers that it counts. One vote suffices for
// a mark, which claims only that a digest may have been accepted. One also suffices for a
// quarantine, a seal or a gap in the history: if votes that lack such a fact can agree
// with its own, an owner reports the fact only once a majority durably holds it.
func (m Majority) BuildResult(signed *certificate.Certificate, coder *codec.Coder) *certificate.Result {
	first := &m.Votes[m.Slots.First()]
	result := &certificate.Result{Verdict: first.Verdict, Reason: first.Reason, Receipt: m.buildReceipt()}
	if first.Verdict == certificate.VerdictHold {
		*result = certificate.NewHold(first.Reason)
	}
	result.Weight, result.Threshold = bits.OnesCount64(uint64(first.Counted)), first.Threshold
	var quarantined clientwire.Positions
	for slot := range m.Slots.All() {
		vote := &m.Votes[slot]
		quarantined |= vote.Quarantined
		if result.Verdict != certificate.VerdictRefuse {
			continue
		}
		result.PossiblyAcceptedDigests = append(result.PossiblyAcceptedDigests, vote.Marks...)
		result.HistoryIncomplete = result.HistoryIncomplete || vote.HistoryIncomplete
		if vote.Reason == certificate.ReasonSealed {
			result.Reason = certificate.ReasonSealed
		}
	}
	result.PossiblyAcceptedDigests = verdict.CompactMarks(result.PossiblyAcceptedDigests)
	result.Reason = verdict.RefineReason(result.Reason, signed.HeadDigest, result.PossiblyAcceptedDigests)

	// The owner with the longest registry log gives the latest statuses.
	for rest := m.Slots; rest != 0; {
		slot := findLongestLog(m.Votes, rest)
		if decodeSigners(coder, result, &m.Votes[slot], len(signed.Signatures)) {
			applyQuarantines(result.Signers, signed.Signatures, quarantined)
			return result
		}
		rest &^= bitset.Only(slot)
	}
	return nil
}

// applyQuarantines sets the status of each signer with a signature in quarantined. It matches
// signers by public key, because owners can give a repeated signer's status to different
// positions: an owner that knows of evidence does not check which of the signatures is valid.
func applyQuarantines(signers []certificate.SignerResult, signatures []certificate.Signature, quarantined clientwire.Positions) {
	for reported := range signatures {
		if !quarantined.Has(reported) {
			continue
		}
		for position := range signers {
			signer := &signers[position]
			isSameSigner := signatures[position].PublicKey == signatures[reported].PublicKey
			// Only a false vote reports a counted signer, and it must not change the counted set.
			if isSameSigner && signer.Status != certificate.SignerStatusDuplicate && signer.Status != certificate.SignerStatusCounted {
				signer.Status, signer.SharedAncestor = certificate.SignerStatusQuarantined, ""
			}
		}
	}
}

func findLongestLog(votes []clientwire.Vote, slots quorum.Slots) int {
	longest := slots.First()
	for slot := range slots.All() {
		if votes[slot].Checkpoint.Size > votes[longest].Checkpoint.Size {
			longest = slot
		}
	}
	return longest
}

// decodeSigners fills result.Signers from vote, and reports whether they match its counted set.
func decodeSigners(coder *codec.Coder, result *certificate.Result, vote *clientwire.Vote, signatureCount int) bool {
	if coder.Decode(vote.Signers, (*clientwire.SignerList)(&result.Signers)) != nil || len(result.Signers) != signatureCount {
		return false
	}
	for position, signer := range result.Signers {
		if (signer.Status == certificate.SignerStatusCounted) != vote.Counted.Has(position) {
			return false
		}
	}
	return true
}

// buildReceipt returns nil unless the votes are signed.
func (m Majority) buildReceipt() *certificate.Receipt {
	first := m.Votes[m.Slots.First()].Attested
	if first == nil {
		return nil
	}
	receipt := &certificate.Receipt{Acceptance: first.Acceptance, Votes: make([]certificate.ReceiptVote, 0, m.Slots.Count())}
	for slot := range m.Slots.All() {
		receipt.Votes = append(receipt.Votes, m.Votes[slot].Attested.Vote)
	}
	return receipt
}
