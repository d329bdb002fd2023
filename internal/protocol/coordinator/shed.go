package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// Under overload, a request is held once it has waited for its signature checks for a time
// between these two. Unlike the limits of capacity.go, that needs no time to adapt. The
// answer also comes before a Go client takes its coordinator for failed, at 500 ms.
const minQueueTime, maxQueueTime = 250 * time.Millisecond, 400 * time.Millisecond

// priority orders the requests that an overloaded node holds, lowest first. It is uniform
// from 0 to 1, and equal at all owners that are asked for one vote. If each owner held 70%
// at random, only 16% of the requests would get three votes.
type priority float32

// computePriority gives each attempt for a key another priority, so that no key starves.
func (r *Request) computePriority(now time.Time) priority {
	attempt := r.AttemptID
	if r.Voter == nil {
		attempt = uint64(now.UnixNano())
	}
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing spreads consecutive numbers evenly.
	return priority((r.Certificate.Round*goldenRatio+attempt)*goldenRatio>>40) / (1 << 24)
}

func interpolate[T int | time.Duration](low, high T, p priority) T {
	return low + T(priority(high-low)*p)
}

// dequeueInTime returns the next operation. If that has waited too long behind a backlog
// of several clients, it holds the operation instead and returns nil.
func (c *Coordinator) dequeueInTime() *operation {
	isOverloaded := c.queue.queuedCount > maxPipelineDelayCount && c.queue.countTurns() > 1
	o := c.queue.dequeue()
	if !isOverloaded || o.getAge(c.host.Now) < interpolate(minQueueTime, maxQueueTime, o.priority) {
		return o
	}
	exceeded := limitClient
	if o.permit.isRepeat {
		exceeded = limitKey
	}
	c.releaseOperation(o)
	c.shedRequest(o.Request, o.permit.client.account, exceeded)
	c.recycleOperation(o)
	return nil
}

// getAge returns the time since Verify.
func (o *operation) getAge(now time.Time) time.Duration {
	return RequestTimeout - o.WaitTime - o.deadline.Sub(now)
}

// shedRequest holds a request that exceeded a limit. A hold for a sprayed key is
// charged at its real cost only, so that it does not delay the client's other keys.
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
