package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// resultBuilder reuses one result, so each that it returns is valid until the next.
type resultBuilder struct{ result certificate.Result }

// buildHold keeps the memory of the result's signers.
func (b *resultBuilder) buildHold(reason certificate.Reason) *certificate.Result {
	signers := b.result.Signers[:0]
	b.result = certificate.NewHold(reason)
	b.result.Signers = signers
	return &b.result
}

// buildResult returns the answer to a coordinated request.
func (b *resultBuilder) buildResult(o *operation, facts *verdict.Facts, decision verdict.Decision, majority int) *certificate.Result {
	result := b.buildHold(decision.Reason)
	if decision.Verdict != certificate.VerdictHold {
		result.Verdict, result.RetryAfter = decision.Verdict, 0
	}
	result.Weight, result.Threshold = decision.Counted.Count(), o.epoch.Threshold
	b.fillSigners(o, facts, decision)
	if decision.Verdict == certificate.VerdictRefuse {
		o.reportHistory(result, majority)
	}
	return result
}

// fillSigners fills c.result.Signers with the status of each signature, and returns it.
func (b *resultBuilder) fillSigners(o *operation, facts *verdict.Facts, decision verdict.Decision) *[]certificate.SignerResult {
	result := &b.result
	result.Signers = result.Signers[:0]
	for index := range o.Certificate.Signatures {
		result.Signers = append(result.Signers, facts.DescribeSignature(&o.signatures, index, &o.Certificate.Signatures[index].PublicKey, decision))
	}
	return &result.Signers
}

// reportHistory adds to a refusal the digests that may have been accepted, and so paid.
func (o *operation) reportHistory(result *certificate.Result, majority int) {
	result.PossiblyAcceptedDigests = o.listMarks(majority)
	result.HistoryIncomplete = o.epoch.MayLackHistory(o.Certificate.Round)
	result.Reason = verdict.RefineReason(result.Reason, o.Certificate.HeadDigest, result.PossiblyAcceptedDigests)
}

// buildSuspensionHold answers a request for an epoch that retention has suspended.
func (b *resultBuilder) buildSuspensionHold(request *Request) *certificate.Result {
	request.IsKeySpecific = true
	return b.buildHold(certificate.ReasonNoMajority)
}
