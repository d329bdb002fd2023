package api

import (
	"testing"
	"time"
)

func TestHoldsArePacedPerIdentityWithinTheMaximumDelay(t *testing.T) {
	var callers Callers
	requireDelay := func(name string, receivedAt time.Time, expected time.Duration) {
		t.Helper()
		if delay := callers.GetCaller(name).ScheduleHold(receivedAt).Sub(receivedAt); delay != expected {
			t.Fatalf("hold of identity %q has delay %s, expected %s", name, delay, expected)
		}
	}
	now := time.Now()
	for index := range 3 * maxHoldDelay / holdInterval {
		requireDelay("first", now, min(index*holdInterval, maxHoldDelay))
	}
	requireDelay("second", now, 0)
	requireDelay("first", now.Add(maxHoldDelay+holdInterval), 0)
}
