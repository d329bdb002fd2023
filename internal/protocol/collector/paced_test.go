package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/flow"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// pacedCalls records the order in which its calls are dequeued.
type pacedCalls struct {
	*harness
	dequeued []string
}

func (p *pacedCalls) startPacedCall(name string) {
	p.Start(&Call{
		Certificate: p.startCall(true, 0).Certificate, Deadline: p.clock.Now().Add(timing.AttemptTimeout), Retries: true,
		Dequeued: func() { p.dequeued = append(p.dequeued, name) }, Done: func(*certificate.Result, error) {},
	})
	p.endEvent()
}

func (p *pacedCalls) requireDequeued(expected ...string) {
	p.t.Helper()
	require.Equal(p.t, "the dequeued calls", fmt.Sprint(p.dequeued), fmt.Sprint(expected))
}

func TestPacedCallsLeaveTheBacklogInOrderUnlessTheyAreAboutToExpire(t *testing.T) {
	p := &pacedCalls{harness: newConnectedHarness(t)}
	p.startCalls(flow.InitialWindow)
	requests := p.takeRequests()
	p.startPacedCall("first")
	p.startPacedCall("second")
	p.requireDequeued()
	p.endorse(requests[:testReplicas], clientwire.LoadNormal)
	p.requireDequeued("first")

	p.advanceTime(timing.AttemptTimeout - time.Millisecond)
	p.startPacedCall("third")
	p.endorse(requests[testReplicas:][:testReplicas], clientwire.LoadNormal)
	p.requireDequeued("first", "third")
	p.advanceTime(time.Millisecond)
	p.requireDequeued("first", "third", "second")
}

func TestPacedCallForAFailedGroupDoesNotBlockItsProducer(t *testing.T) {
	p := &pacedCalls{harness: newConnectedHarness(t)}
	p.startPacedCall("sent")
	p.abstain(p.takeRequests(), noMajority)
	p.startPacedCall("waiting")
	require.Equal(t, "the number of open attempts", p.CountOpenAttempts(), 0)
	p.requireDequeued("sent", "waiting")
}
