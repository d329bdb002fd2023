package coordinator

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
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

// reportHistory adds to a refusal the digests that may have been accepted, and so paid.
func (c *Coordinator) reportHistory(o *operation, result *certificate.Result) {
	result.PossiblyAcceptedDigests = c.listMarks(o, o.attempt.tally.GetValid())
	result.HistoryIncomplete = o.epoch.MayLackHistory(o.Certificate.Round)
	if result.Reason == certificate.ReasonBelowThreshold && slices.Contains(result.PossiblyAcceptedDigests, o.Certificate.HeadDigest) {
		result.Reason = certificate.ReasonQuorumLost
	}
}

// buildSuspensionHold answers a request for an epoch that retention has suspended.
func (c *Coordinator) buildSuspensionHold(request *Request) *certificate.Result {
	request.IsKeySpecific = true
	return c.buildHold(certificate.ReasonNoMajority)
}
