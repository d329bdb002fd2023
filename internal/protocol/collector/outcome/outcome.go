// Package outcome describes the end of an attempt or a lookup, and ranks its failures.
package outcome

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// ErrRejected is wrapped by the error of a call that no verifier will serve.
var ErrRejected = errors.New("request rejected")

// ErrUncertifiedReplicas is wrapped by the error of a lookup that reports a group size which no CA has confirmed.
var ErrUncertifiedReplicas = errors.New("no node certificate states the group size; run `qcmesh identity renew`")

// Outcome is the end of an attempt or of a failed lookup: a result, or an error
// if no verifier gave one.
type Outcome struct {
	Result *certificate.Result
	Err    error
}

// NewHold returns the outcome of a hold with reason.
func NewHold(reason certificate.Reason) Outcome {
	hold := certificate.NewHold(reason)
	return Outcome{Result: &hold}
}

// NewRejection returns the outcome of a request that the verifier at endpoint will not serve.
func NewRejection(endpoint, text string) Outcome {
	return Outcome{Err: fmt.Errorf("%w by %s: %s", ErrRejected, endpoint, text)}
}

// IsZero reports whether o has neither a result nor an error.
func (o Outcome) IsZero() bool { return o == Outcome{} }

// IsUnknownCommittee reports whether o is a hold for an unregistered epoch.
func (o Outcome) IsUnknownCommittee() bool {
	return o.Result != nil && o.Result.Reason == certificate.ReasonUnknownCommittee
}

// IsOverloaded reports whether o is a hold for exceeding a limit.
func (o Outcome) IsOverloaded() bool {
	return o.Result != nil && o.Result.Reason == certificate.ReasonOverloaded
}

// Clone returns an outcome whose result another caller may keep.
func (o Outcome) Clone() Outcome {
	if o.Result != nil {
		o.Result = new(*o.Result)
	}
	return o
}

// ToError returns the message of the result, or the error.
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

// The ranks, from the lowest.
const (
	RankUnreachable Rank = iota
	RankRejected
	RankNoMajority
	RankSpecific
)

// GetRank returns the rank of the failure o.
func (o Outcome) GetRank() Rank {
	switch {
	case errors.Is(o.Err, ErrRejected):
		return RankRejected
	case errors.Is(o.Err, ErrUncertifiedReplicas), errors.Is(o.Err, clientwire.ErrRefused), IsDescriptorError(o.Err):
		return RankSpecific
	case o.Result == nil:
		return RankUnreachable
	case o.Result.Reason == certificate.ReasonNoMajority:
		return RankNoMajority
	}
	return RankSpecific
}

// Raise replaces o by failure, unless o ranks higher.
func (o *Outcome) Raise(failure Outcome) {
	if failure.GetRank() >= o.GetRank() {
		*o = failure
	}
}

// IsDescriptorError reports whether err means that the process or the system has no free file descriptor.
func IsDescriptorError(err error) bool {
	resolution, isResolution := errors.AsType[*net.DNSError](err) // it keeps only the text of its cause
	return slices.ContainsFunc([]error{syscall.EMFILE, syscall.ENFILE}, func(cause error) bool {
		return errors.Is(err, cause) || isResolution && strings.Contains(resolution.Err, cause.Error())
	})
}
