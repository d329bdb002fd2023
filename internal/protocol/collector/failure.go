package collector

import (
	"context"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// recordFailure keeps the reason for which one owner did not answer.
func (a *attempt) recordFailure(failure outcome.Outcome) {
	a.failure.Raise(failure)
	if failure.GetRank() == outcome.RankRejected {
		a.rejection = failure
		a.rejectionCount++
	}
}

// hasAnswer reports whether a verifier has answered, so that the attempt need not wait for one.
func (a *attempt) hasAnswer() bool {
	return a.voted != 0 || a.failure.GetRank() > outcome.RankUnreachable
}

// getFailure returns the outcome of an attempt that ends without a verdict.
func (a *attempt) getFailure() outcome.Outcome {
	switch {
	case a.flow != nil && a.rejectionCount >= a.group.Layout.BlockingCount():
		return a.rejection
	case a.voted != 0 && a.failure.GetRank() < outcome.RankNoMajority:
		return outcome.NewHold(certificate.ReasonNoMajority)
	case !a.failure.IsZero():
		return a.failure
	}
	return outcome.Outcome{Err: context.DeadlineExceeded}
}
