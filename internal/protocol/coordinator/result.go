package coordinator

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// buildHold returns a hold in the coordinator's reused result, which is valid until the next one.
func (c *Coordinator) buildHold(reason certificate.Reason) *certificate.Result {
	return c.resetResult(reason)
}

// resetResult clears the reused result, but keeps the memory of its signers. The
// verdict is a hold until the caller sets another.
func (c *Coordinator) resetResult(reason certificate.Reason) *certificate.Result {
	signers := c.result.Signers[:0]
	c.result = certificate.NewHold(reason)
	c.result.Signers = signers
	return &c.result
}

// buildResult returns the answer to a coordinated request, in the reused result.
func (c *Coordinator) buildResult(o *operation, facts *verdict.Facts, decision verdict.Decision) *certificate.Result {
	result := c.resetResult(decision.Reason)
	if decision.Verdict != certificate.VerdictHold {
		result.Verdict, result.RetryAfter = decision.Verdict, 0
	}
	result.Weight, result.Threshold = decision.Counted.Count(), o.epoch.Threshold
	c.fillSigners(o, facts, decision)
	if decision.Verdict == certificate.VerdictRefuse {
		c.reportHistory(o, result)
	}
	return result
}

// fillSigners fills c.result.Signers with the status of each signature, and returns it.
func (c *Coordinator) fillSigners(o *operation, facts *verdict.Facts, decision verdict.Decision) *[]certificate.SignerResult {
	result := &c.result
	result.Signers = result.Signers[:0]
	for index := range o.Certificate.Signatures {
		var signer certificate.SignerResult
		if memberIndex := int(o.members[index]); memberIndex < 0 {
			signer.PublicKey, signer.Status = o.Certificate.Signatures[index].PublicKey, certificate.SignerStatusNotMember
		} else {
			signer = facts.DescribeMember(memberIndex, decision)
			if int(o.chosen[memberIndex]) != index {
				signer.Status, signer.SharedAncestor = certificate.SignerStatusDuplicate, ""
			}
		}
		result.Signers = append(result.Signers, signer)
	}
	return &result.Signers
}

// listMarks returns the digests that may have been accepted, by the replies of owners to the current attempt.
func (c *Coordinator) listMarks(o *operation, owners quorum.Slots) []certificate.Digest {
	tally := o.tallyMarks(owners)
	return tally.ListPossiblyAccepted(owners, c.host.Layout.Majority())
}

func (o *operation) tallyMarks(owners quorum.Slots) (tally quorum.MarkTally) {
	for slot := range owners.All() {
		if o.attempt.marks != nil {
			tally.Add(slot, o.attempt.marks[slot]...)
		}
		if o.attempt.endorsed.Has(slot) {
			tally.Add(slot, o.Certificate.HeadDigest)
		}
	}
	return tally
}

// isAwaitingMarkComparison reports whether o, which a majority has answered, waits for further replies. It waits up to
// allOwnersTimeout while they could complete a majority that lacks a digest which a refusal would list.
func (c *Coordinator) isAwaitingMarkComparison(o *operation) bool {
	h, a := c.host, &o.attempt
	valid, majority := a.tally.GetValid(), h.Layout.Majority()
	if (valid&a.endorsed).Count() >= majority || o.epoch.MayLackHistory(o.Certificate.Round) {
		return false
	}
	tally, allOwners := o.tallyMarks(valid), bitset.Only(h.Layout.Replicas)-1
	if len(tally.ListPossiblyAccepted(valid, majority)) == len(tally.ListPossiblyAccepted(allOwners, majority)) {
		return false
	}
	if a.markDeadline.IsZero() {
		timeout := min(allOwnersTimeout, o.deadline.Sub(h.Now)/2)
		// The early resend reaches an owner whose link was still down at the last one.
		a.markDeadline, a.nextSend = h.Now.Add(timeout), h.Now.Add(timeout/4)
	}
	return !h.IsDue(a.markDeadline)
}

// reportHistory adds to a refusal the digests that may have been accepted, and so paid.
func (c *Coordinator) reportHistory(o *operation, result *certificate.Result) {
	result.PossiblyAcceptedDigests = c.listMarks(o, o.attempt.tally.GetValid())
	result.HistoryIncomplete = o.epoch.MayLackHistory(o.Certificate.Round)
	if result.Reason == certificate.ReasonBelowThreshold && slices.Contains(result.PossiblyAcceptedDigests, o.Certificate.HeadDigest) {
		result.Reason = certificate.ReasonQuorumLost
	}
}
