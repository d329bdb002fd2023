package collector

import (
	"errors"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// flow bounds the open attempts of one identity at one group, so that excess calls
// wait in the client, where they cost the mesh nothing. The bound is per group
// because owners that each shed different requests would leave few with a majority.
//
// Among thousands of clients even one open attempt each may be too many, and a group
// without a majority needs its CPU to recover. In both cases the flow pauses with
// exponential backoff, and then sends one attempt at a time.
type flow struct {
	timer     timer
	group     *group
	client    string
	window    float64
	openCount int
	// backlog is a stack. Under lasting overload a queue would always send the call
	// that is about to expire, and none would finish in time.
	backlog []*Call
	// sweepSize is the length at which the calls that ended in the backlog are removed.
	sweepSize int

	// failure is the cause of the last pause, until an attempt gets a verdict.
	failure     outcome
	pauseCount  int
	pausedUntil time.Time
}

func (g *group) getOrAddFlow(client string) *flow {
	f := g.flows[client]
	if f == nil {
		f = &flow{group: g, client: client, window: initialWindow}
		f.timer.owner, g.flows[client] = f, f
	}
	return f
}

func (f *flow) isFull(now time.Time) bool {
	if f.failure != (outcome{}) {
		return f.openCount > 0 || now.Before(f.pausedUntil)
	}
	return f.openCount >= int(f.window)
}

func (c *Collector) enterFlow(call *Call, f *flow) {
	if !f.isFull(c.now) {
		call.reportDequeued()
		c.startAttempt(call, f)
		return
	}
	if f.failure != (outcome{}) {
		call.reportDequeued()
		call.record(f.failure.clone())
	} else if call.result == nil {
		call.record(newHold(certificate.ReasonOverloaded))
	}
	if len(f.backlog) >= f.sweepSize {
		f.backlog = slices.DeleteFunc(f.backlog, func(waiting *Call) bool { return waiting.isFinished })
		f.sweepSize = 2*len(f.backlog) + 1
	}
	index := len(f.backlog)
	if call.Dequeued != nil && index > 0 && f.backlog[index-1].Deadline.Sub(c.now) >= AttemptTimeout/2 {
		index = 0 // in order, unless the next call is about to expire
	}
	f.backlog = slices.Insert(f.backlog, index, call)
	c.wait(call)
	c.scheduleFlow(f)
}

// adjustWindow applies the load that an attempt reported: a hold halves the window, congestion
// shrinks it slowly, and a normal verdict grows it. f.openCount still includes that attempt.
func (c *Collector) adjustWindow(f *flow, load clientwire.Load) {
	if load == clientwire.LoadShed && f.window == 1 && f.openCount == 1 {
		c.pauseFlow(f, newHold(certificate.ReasonOverloaded))
		return
	}
	f.failure, f.pauseCount = outcome{}, f.pauseCount/2
	if load == clientwire.LoadShed {
		f.window = max(min(f.window, float64(f.openCount))/2, 1)
	} else if load != clientwire.LoadNormal {
		f.window = max(min(f.window, float64(f.openCount+1))-windowDecrease, 1)
	} else if f.window < initialWindow || float64(f.openCount) > f.window/2 {
		f.window = min(f.window+windowIncrease, maxWindow)
	}
}

func (c *Collector) pauseFlow(f *flow, cause outcome) {
	// Attempts that fail together count as one failure.
	if f.failure == (outcome{}) || c.isDue(f.pausedUntil) {
		f.pausedUntil = c.now.Add(c.drawBackoff(firstRetryDelay, f.pauseCount))
		f.pauseCount = min(f.pauseCount+1, 8)
	}
	f.failure = cause
}

// scheduleFlow sets the timer that resumes the backlog or, on a verifier, removes the idle
// flow. The backlog resumes in a later event. Resuming it here would recurse once for each
// attempt that fails at once.
func (c *Collector) scheduleFlow(f *flow) {
	switch {
	case len(f.backlog) > 0 && !f.isFull(c.now):
		c.setTimer(&f.timer, c.now)
	case len(f.backlog) > 0 && f.openCount == 0:
		c.setTimer(&f.timer, f.pausedUntil)
	case f.openCount == 0 && f.client != "":
		c.setTimer(&f.timer, c.now.Add(flowRetention))
	}
}

func (f *flow) handleTimeout(c *Collector) {
	if len(f.backlog) == 0 {
		if f.openCount == 0 && f.client != "" {
			delete(f.group.flows, f.client)
		}
		return
	}
	for last := len(f.backlog) - 1; last >= 0 && !f.isFull(c.now); last = len(f.backlog) - 1 {
		call := f.backlog[last]
		f.backlog[last], f.backlog = nil, f.backlog[:last]
		if call.isWaiting {
			call.isWaiting = false
			c.route(call)
		}
	}
	c.scheduleFlow(f)
}

// clone returns an outcome whose result another caller may keep.
func (o outcome) clone() outcome {
	if o.result != nil {
		o.result = new(*o.result)
	}
	return o
}

func (o outcome) toError() error {
	if o.result != nil {
		return errors.New(o.result.Message())
	}
	return o.err
}
