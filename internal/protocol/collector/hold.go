package collector

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/wilhaven/qcmesh/certificate"
)

// groupError is the error of a call that no owner has answered.
type groupError struct {
	cause error
	group *certificate.Group
}

func (e *groupError) Error() string { return fmt.Sprintf("%v (%s)", e.cause, e.group) }

func (e *groupError) Unwrap() error { return e.cause }

// ConvertToHold returns the hold that stands for the error of a call.
func ConvertToHold(err error) *certificate.Result {
	hold := certificate.NewHold(certificate.ReasonNoMajority)
	if named, isNamed := errors.AsType[*groupError](err); isNamed {
		hold.Group = named.group
	}
	return &hold
}

func (c *Collector) recordForgeryHold(call *Call) {
	call.IsForgery = true
	c.flows.RecordForgeryHold(call.Client)
}

// NeedsForgeryCheck reports whether the driver should set IsForgery of call, which has not started.
func (c *Collector) NeedsForgeryCheck(call *Call) bool {
	return call.PrecheckedMesh == "" && c.flows.AreForgeriesHeld(call.Client)
}

// nameGroup adds the key's owners to the hold or the error with which call has finished.
func (call *Call) nameGroup() {
	switch {
	case call.group == nil:
	case call.result != nil:
		if call.result.Verdict == certificate.VerdictHold {
			call.result.Group = call.group.Describe()
		}
	case !errors.Is(call.err, ErrRejected) && !errors.Is(call.err, context.Canceled) && !errors.Is(call.err, net.ErrClosed):
		if group := call.group.Describe(); len(group.UnreachableOwners) > 0 {
			call.err = &groupError{call.err, group}
		}
	}
}
