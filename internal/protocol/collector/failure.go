package collector

import (
	"context"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// recordFailure keeps the reason for which the owner at slot did not answer.
func (a *attempt) recordFailure(slot int, failure outcome.Outcome) {
	a.failure.Raise(failure)
	if outcome.RankFailure(failure) == outcome.RankRejected {
		a.rejection = failure
		a.rejected |= bitset.Only(slot)
	}
}

// hasAnswer reports whether a verifier has answered, so that the attempt need not wait for one.
func (a *attempt) hasAnswer() bool {
	return a.tally.GetVoted() != 0 || outcome.RankFailure(a.failure) > outcome.RankUnreachable
}

// getFailure returns the outcome of an attempt that ends without a verdict.
func (a *attempt) getFailure() outcome.Outcome {
	switch {
	case a.flow != nil && a.rejected.Count() >= a.group.Layout.BlockingCount():
		return a.rejection
	case a.tally.GetVoted() != 0 && outcome.RankFailure(a.failure) < outcome.RankNoMajority:
		return outcome.NewHold(certificate.ReasonNoMajority)
	case !a.failure.IsZero():
		return a.failure
	}
	return outcome.Outcome{Err: context.DeadlineExceeded}
}
