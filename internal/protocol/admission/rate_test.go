package admission

import (
	"testing"
	"time"
)

// Goroutines read the clock before they take the bucket's mutex, so times arrive out of order.
func TestChargesOutOfOrderKeepTheDebt(t *testing.T) {
	for _, skew := range []time.Duration{0, 100 * time.Microsecond, time.Millisecond} {
		account := NewPolicy(Config{ThreadCount: 4}).GetAccount("flood")
		var delay time.Duration
		for index := range 30 * time.Second / CostCall {
			delay = account.ChargeAlways(start.Add(index%2*skew), CostCall)
		}
		if delay.Round(time.Second) != 15*time.Second {
			t.Errorf("the delay is %v with a skew of %v, expected 15 s", delay, skew)
		}
	}
}

// A time without a monotonic reading is compared by the wall clock, so a step back would extend the pause.
func TestPauseEndsByTheMonotonicClock(t *testing.T) {
	account, now := NewPolicy(Config{}).GetAccount("burst"), time.Now()
	delay := account.ChargeAlways(now, time.Second)
	if actual, expected := account.GetResumeTime().String(), now.Add(delay).String(); actual != expected {
		t.Errorf("the pause ends at %s, expected %s", actual, expected)
	}
}
