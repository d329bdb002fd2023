package flow

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// Issuers reaches the owners that issue credits.
type Issuers interface {
	// SendCreditRequest sends request to an owner of group, and returns that owner. It is one of preferred if that is connected.
	SendCreditRequest(group topology.GroupID, preferred quorum.Slots, request *clientwire.CreditRequest) quorum.Slots
}

type creditPhase uint8

const (
	creditNone creditPhase = iota
	creditRequested
	creditHeld
)

// creditState is a paced flow's exchange with one owner at a time.
type creditState struct {
	phase creditPhase
	// issuer is that owner. After a timeout it is all the others.
	issuer quorum.Slots
	// deadline ends a phase other than creditNone.
	deadline time.Time
	// Credit is the last one. Its CallCount is positive only while calls leave the backlog with it.
	clientwire.Credit
	// sentCount is the number of calls that it was used for, and report has their load.
	sentCount int
	report    clientwire.CreditRequest
}

// HandleCredit sends a batch of the calls that wait for the group of owner.
func (c *Controller) HandleCredit(layout topology.Layout, owner topology.NodeID, credit *clientwire.Credit) {
	key, issuer := Key{layout.Group(owner), credit.Client}, bitset.Only(layout.Slot(owner))
	f := c.flows[key]
	if f == nil || f.credits.phase != creditRequested || f.credits.issuer != issuer {
		return // The issuer's lease ends it.
	}
	f.credits = creditState{phase: creditHeld, issuer: issuer, deadline: c.clock.Now().Add(f.pacer.GetCreditTimeout()), Credit: *credit}
	f.credits.CallCount = min(credit.CallCount, admission.MaxBatchCount)
	f.HandleTimeout()
}

// hasCredit reports whether the next call may use a credit.
func (f *Flow) hasCredit() bool { return f.credits.CallCount > 0 }

// wouldExpire reports whether call has too little time for a credit. The first call is always sent, so that the estimate is renewed.
func (f *Flow) wouldExpire(call Waiter) bool {
	return f.hasCredit() && f.credits.sentCount > 0 && call.GetDeadline().Sub(f.controller.clock.Now()) < f.credits.Duration
}

func (s *creditState) recordLoad(feedback *admission.Feedback) {
	if queueTime := feedback.GetGroupQueueTime(); s.phase == creditHeld && queueTime >= s.report.QueueTime {
		s.report = clientwire.CreditRequest{HasLoad: true, QueueTime: queueTime, SlowOwner: feedback.FindSlowOwner()}
	}
}

// expireCreditRequest lets a few calls go without a credit if the issuer has sent none in time, and chooses another.
func (f *Flow) expireCreditRequest() {
	if s := &f.credits; s.phase == creditRequested && f.controller.clock.IsDue(s.deadline) {
		f.credits = creditState{issuer: ^s.issuer, Credit: clientwire.Credit{CallCount: admission.LightBurst, SlowOwner: s.issuer}}
	}
}

func (f *Flow) needsCredit() bool {
	return f.pacer.IsActive() && f.backlog.getLength() > 0 && !f.hasLightBacklog()
}

func (f *Flow) isCreditRequestDue() bool {
	switch s := &f.credits; s.phase {
	case creditRequested:
		return !f.pacer.IsActive()
	case creditHeld:
		return f.openCount == 0 || f.controller.clock.IsDue(s.deadline)
	default:
		return f.needsCredit() && !f.isPaused()
	}
}

// sendCreditRequest returns the flow's credit, and asks for the next one or cancels that request.
func (f *Flow) sendCreditRequest() {
	request, now := f.credits.report, f.controller.clock.Now()
	// A heavy client will have calls again by the time of its next credit.
	expectsCalls := request.HasLoad && f.pacer.IsActive() && !f.pacer.IsLight(now)
	request.Client, request.NeedsCredit = f.key.Client, (f.needsCredit() || expectsCalls) && !f.isPaused()
	f.credits = creditState{issuer: f.controller.issuers.SendCreditRequest(f.key.Group, f.credits.issuer, &request)}
	if request.NeedsCredit {
		f.credits.phase, f.credits.deadline = creditRequested, now.Add(f.pacer.GetCreditTimeout())
	}
}
