package coordinator

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// buildResult returns the answer to o, which is valid until the next one.
func (c *Coordinator) buildResult(o *coordination, facts *verdict.Facts, decision verdict.Decision) *certificate.Result {
	result, signers := &c.result, o.AppendSigners(c.result.Signers[:0], facts, decision)
	*result = certificate.NewHold(decision.Reason)
	if decision.Verdict != certificate.VerdictHold {
		result.Verdict, result.RetryAfter = decision.Verdict, 0
	}
	result.Weight, result.Threshold, result.Signers = decision.Counted.Count(), o.Epoch.Threshold, signers
	if decision.Verdict == certificate.VerdictRefuse {
		result.PossiblyAcceptedDigests = verdict.CompactMarks(o.merge.AppendMarks(nil))
		result.HistoryIncomplete = o.Epoch.MayLackHistory(o.Certificate.Round)
		result.Reason = verdict.RefineReason(result.Reason, o.Certificate.HeadDigest, result.PossiblyAcceptedDigests)
	}
	return result
}
