package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
)

// submitToGroup models a group that accepts one certificate per serviceTime.
func submitToGroup(ctx context.Context, q *submissionQueue, group topology.GroupID, serviceTime time.Duration, check func(isAccepted bool, latency time.Duration)) {
	arrival := time.Now()
	call := &collector.Call{Done: func(result *certificate.Result, _ error) {
		check(result.Verdict == certificate.VerdictAccept, time.Since(arrival))
	}}
	q.addSubmission(ctx, destination{group, true}, &submission{call: call, arrival: arrival, start: func(call *collector.Call) {
		time.AfterFunc(min(serviceTime, time.Until(call.Deadline)), func() {
			result := certificate.NewHold(certificate.ReasonOverloaded)
			if time.Now().Before(call.Deadline) {
				result = certificate.Result{Verdict: certificate.VerdictAccept}
			}
			call.Done(&result, nil)
			call.Dequeued()
		})
	}})
}

func TestSlowGroupDelaysNoOtherGroupAndAccumulatesNoRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, open := newSubmissionQueue(), new(sync.WaitGroup)
		for range 1000 {
			open.Add(2)
			submitToGroup(t.Context(), q, 1, 100*time.Millisecond, func(_ bool, latency time.Duration) {
				defer open.Done()
				if latency > verifyTimeout {
					t.Errorf("the slow group's latency is %v, expected at most %v", latency, verifyTimeout)
				}
			})
			submitToGroup(t.Context(), q, 0, time.Millisecond, func(isAccepted bool, latency time.Duration) {
				defer open.Done()
				if !isAccepted || latency != time.Millisecond {
					t.Errorf("the healthy group has isAccepted %t after %v, expected true after 1ms", isAccepted, latency)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		open.Wait()
	})
}

func TestBurstForTwoUnequalGroupsGetsVerdicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, open := newSubmissionQueue(), new(sync.WaitGroup)
		for index := range 20_000 {
			open.Add(1)
			submitToGroup(t.Context(), q, topology.GroupID(index%2), time.Duration(1+index%2)*250*time.Microsecond, func(isAccepted bool, _ time.Duration) {
				defer open.Done()
				if !isAccepted {
					t.Errorf("request %d got a hold, expected an acceptance", index)
				}
			})
			time.Sleep(time.Microsecond)
		}
		open.Wait()
	})
}

func TestCanceledSubmissionLeavesTheQueueAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, outcomes := newSubmissionQueue(), make(chan bool, 3)
		ctx, cancel := context.WithCancel(t.Context())
		for range 2 {
			submitToGroup(ctx, q, 0, time.Second, func(isAccepted bool, _ time.Duration) { outcomes <- isAccepted })
		}
		cancel()
		if <-outcomes || q.groups[destination{0, true}].waiting.Len() != 0 {
			t.Error("expected a hold for the waiting submission, and an empty queue")
		}
		if !<-outcomes {
			t.Error("the started submission got a hold, expected an acceptance")
		}
	})
}
