// Package outcome describes how an attempt or a lookup ends, and ranks the reasons for a failure.
package outcome

import (
	"errors"
	"syscall"

	"github.com/wilhaven/qcmesh/certificate"
)

// ErrRejected is wrapped by the error of a call that no verifier will serve.
var ErrRejected = errors.New("request rejected")

// ErrUnconfirmedReplicas is wrapped by the error of a lookup whose small group size needs more confirmations.
var ErrUnconfirmedReplicas = errors.New("too few endpoints confirm the group size; run `qcmesh identity renew`, so that node certificates state it")

// ErrDescriptorLimit is wrapped by the error of a dial that the process's or the client's own limit has prevented.
const ErrDescriptorLimit = syscall.EMFILE

// IsDescriptorExhaustion reports whether err shows that the process (EMFILE) or the system (ENFILE) has no descriptor left.
func IsDescriptorExhaustion(err error) bool {
	return errors.Is(err, ErrDescriptorLimit) || errors.Is(err, syscall.ENFILE)
}

// Outcome is the end of an attempt or of a failed lookup: a result, or an error
// if no verifier gave one.
type Outcome struct {
	Result *certificate.Result
	Err    error
}

// NewHold returns a hold with reason.
func NewHold(reason certificate.Reason) Outcome {
	hold := certificate.NewHold(reason)
	return Outcome{Result: &hold}
}

// IsZero reports whether o has neither a result nor an error.
func (o Outcome) IsZero() bool { return o.Result == nil && o.Err == nil }

// Clone returns an outcome whose result another caller may keep.
func (o Outcome) Clone() Outcome {
	if o.Result != nil {
		o.Result = new(*o.Result)
	}
	return o
}

// ToError returns the error, or one with the message of the result.
func (o Outcome) ToError() error {
	if o.Result != nil {
		return errors.New(o.Result.Message())
	}
	return o.Err
}

// Rank orders the reasons for which verifiers gave no vote or no lookup reply.
// The caller gets the highest. A rejection ends a call for good, so it ranks below
// any answer from a verifier that does serve the client.
type Rank uint8

// The ranks, in ascending order.
const (
	RankUnreachable Rank = iota
	RankRejected
	RankNoMajority
	RankSpecific
)

// RankFailure returns the rank of failure.
func RankFailure(failure Outcome) Rank {
	switch {
	case errors.Is(failure.Err, ErrRejected):
		return RankRejected
	case errors.Is(failure.Err, ErrUnconfirmedReplicas), IsDescriptorExhaustion(failure.Err):
		return RankSpecific
	case failure.Result == nil:
		return RankUnreachable
	case failure.Result.Reason == certificate.ReasonNoMajority:
		return RankNoMajority
	}
	return RankSpecific
}

// Raise replaces o by failure, unless o ranks higher.
func (o *Outcome) Raise(failure Outcome) {
	if RankFailure(failure) >= RankFailure(*o) {
		*o = failure
	}
}
