package collector

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

func TestRetryThatTheDeadlineInterruptsKeepsTheLastHold(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(true, AttemptTimeout)
	h.abstain(h.takeRequests(), clientwire.Abstention{Reason: certificate.ReasonOverloaded})
	h.endorse(h.waitForRequests()[:2], clientwire.LoadNormal)
	h.advanceTime(AttemptTimeout)
	h.requireReason(call, certificate.ReasonOverloaded)
}

func TestFirstAttemptThatTheDeadlineInterruptsHoldsWithoutAMajority(t *testing.T) {
	h := newConnectedHarness(t)
	call := h.startCall(true, time.Second)
	h.endorse(h.takeRequests()[:2], clientwire.LoadNormal)
	h.advanceTime(time.Second)
	h.requireReason(call, certificate.ReasonNoMajority)
}
