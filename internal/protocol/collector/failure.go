package collector

import (
	"context"
	"errors"

	"github.com/wilhaven/qcmesh/certificate"
)

// failureRank orders the reasons for which verifiers gave no vote or no lookup reply.
// The caller gets the highest. A rejection ends a call for good, so it ranks below
// any answer from a verifier that does serve the client.
type failureRank uint8

const (
	rankUnreachable failureRank = iota
	rankRejected
	rankNoMajority
	rankSpecific
)

func rankFailure(failure outcome) failureRank {
	switch {
	case errors.Is(failure.err, ErrRejected):
		return rankRejected
	case errors.Is(failure.err, errUncertifiedReplicas), IsDescriptorError(failure.err):
		return rankSpecific
	case failure.result == nil:
		return rankUnreachable
	case failure.result.Reason == certificate.ReasonNoMajority:
		return rankNoMajority
	}
	return rankSpecific
}

// raise replaces o by failure, unless o ranks higher.
func (o *outcome) raise(failure outcome) {
	if rankFailure(failure) >= rankFailure(*o) {
		*o = failure
	}
}

// recordFailure keeps the reason for which one owner did not answer.
func (a *attempt) recordFailure(failure outcome) {
	a.failure.raise(failure)
	if rankFailure(failure) == rankRejected {
		a.rejection = failure
		a.rejectionCount++
	}
}

// hasAnswer reports whether a verifier has answered, so that the attempt need not wait for one.
func (a *attempt) hasAnswer() bool { return a.voted != 0 || rankFailure(a.failure) > rankUnreachable }

// getFailure returns the outcome of an attempt that ends without a verdict.
func (a *attempt) getFailure() outcome {
	switch {
	case a.flow != nil && a.rejectionCount >= a.flow.group.layout.BlockingCount():
		return a.rejection
	case a.voted != 0 && rankFailure(a.failure) < rankNoMajority:
		return newHold(certificate.ReasonNoMajority)
	case a.failure != outcome{}:
		return a.failure
	}
	return outcome{err: context.DeadlineExceeded}
}
