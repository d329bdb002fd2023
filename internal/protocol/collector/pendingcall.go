package collector

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// pendingCall is a Call as the components see it. It implements timing.Handler, flow.Waiter and
// lookup.Waiter, whose methods a driver must not call.
type pendingCall Call

func (p *pendingCall) IsFinished() bool { return p.isFinished }

func (p *pendingCall) GetDeadline() time.Time { return p.Deadline }

func (p *pendingCall) HandleTimeout() {
	if p.attempt != nil {
		p.collector.handleAttemptTimeout(p.attempt)
	} else {
		p.collector.route((*Call)(p)) // the retry delay or the deadline has passed
	}
}

func (p *pendingCall) Resume() {
	if p.isWaiting {
		p.isWaiting = false
		p.collector.route((*Call)(p))
	}
}

func (p *pendingCall) Fail(failure outcome.Outcome) {
	if p.isWaiting {
		p.isWaiting = false
		p.collector.conclude((*Call)(p), failure)
	}
}
