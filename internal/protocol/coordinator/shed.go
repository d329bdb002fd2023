package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// priority selects the requests that an overloaded node holds, lowest first. It is uniform
// from 0 to 1, and equal at all owners that are asked for one vote, so they hold the same
// requests. If each of five owners held 70% at random, only 16% would get three votes.
type priority float32

// computePriority gives each attempt for a key another priority, so that no key starves.
func (r *Request) computePriority(now time.Time) priority {
	attempt := r.AttemptID
	if r.VoteResponder == nil {
		attempt = uint64(now.UnixNano())
	}
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing spreads consecutive numbers evenly.
	return priority((r.Certificate.Round*goldenRatio+attempt)*goldenRatio>>40) / (1 << 24)
}

func interpolate[T int | time.Duration](low, high T, p priority) T {
	return low + T(priority(high-low)*p)
}

// dequeueOrShed returns the next operation. If that operation has waited too long in a
// backlog of several queues, dequeueOrShed holds it instead and returns nil. It never holds
// a light client's operation, which is old only after a stall and did not cause the backlog.
func (c *Coordinator) dequeueOrShed() *operation {
	queuedCount, queueCount := c.queue.queuedCount, c.queue.countWaitingQueues()
	isOverloaded := queuedCount > maxPipelineDelayCount && queueCount > 1
	o := c.queue.dequeue()
	if !isOverloaded || o.getAge(c.host.Now) < interpolate(minQueueTime, maxQueueTime, o.priority) {
		return o
	}
	exceeded := limitClient
	if o.permit.isRepeat {
		exceeded = limitKey
	} else if o.permit.isLight(queuedCount / queueCount) {
		return o
	}
	c.shedOperation(o, exceeded)
	return nil
}

func (c *Coordinator) shedOperation(o *operation, exceeded limit) {
	c.releaseOperation(o)
	c.shedRequest(o.Request, o.permit.client.account, exceeded)
	c.recycleOperation(o)
}

// isLight reports whether the permit's client has fewer open requests than half of meanQueueLength.
func (p permit) isLight(meanQueueLength int) bool {
	return 2*p.client.account.GetHeld(admission.Certificates) < meanQueueLength
}

// getAge returns the time since Verify.
func (o *operation) getAge(now time.Time) time.Duration {
	return RequestTimeout - o.WaitTime - o.deadline.Sub(now)
}

// shedRequest holds a request that exceeded a limit. Exceeding the client's limit costs
// CostShed, which slows that client's connections. Exceeding the key's limit costs only
// the reply, so that a flooded key does not delay the client's other keys.
func (c *Coordinator) shedRequest(request *Request, account *admission.Account, exceeded limit) {
	request.IsOverClientLimit = exceeded == limitClient
	if request.IsOverClientLimit {
		account.ChargeAlways(c.host.Now, admission.CostShed)
	} else {
		request.IsCongested = false
		account.Charge(c.host.Now, admission.CostReply)
	}
	request.Responder.Respond(c.buildHold(certificate.ReasonOverloaded))
}
