package admission

import (
	"testing"
	"time"
)

// bulkSender sends as fast as the policy of a one-thread verifier allows, beside another identity.
type bulkSender struct {
	policy  *Policy
	now     time.Time
	cpuTime time.Duration
}

// sendFor returns the number of calls that were served, each of which takes actualCost.
func (s *bulkSender) sendFor(duration, actualCost time.Duration) (callCount int) {
	for end := s.now.Add(duration); s.now.Before(end); callCount++ {
		s.policy.GetAccount("other").RecordActivity(s.now)
		s.now = s.now.Add(max(s.policy.GetAccount("bulk").Charge(s.now, CostCall), actualCost))
		s.cpuTime += actualCost
	}
	return callCount
}

func TestIdleCPUTimeIsLentOnlyWhileRequestsAreCheap(t *testing.T) {
	s := &bulkSender{now: start}
	s.policy = NewPolicy(Config{GetCPUTime: func() time.Duration { return s.cpuTime }})
	const shareCount = int(time.Second / 2 / CostCall)
	for _, step := range []struct {
		actualCost         time.Duration
		minCount, maxCount int
	}{
		{CostCall / 10, shareCount * 7 / 2, shareCount * 4},
		{CostCall, shareCount, shareCount * 5 / 4},
		{CostCall / 2, shareCount * 7 / 5, shareCount * 2}, // The factor alternates between 1 and 2.
	} {
		if count := s.sendFor(time.Second, step.actualCost); count < step.minCount || count > step.maxCount {
			t.Errorf("%d calls of %v were served in a second, expected %d to %d", count, step.actualCost, step.minCount, step.maxCount)
		}
	}
}
