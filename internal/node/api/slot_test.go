package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCallWaitsForASlotUpToTheMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callers Callers
		requireWait := func(name string, expected time.Duration) Slot {
			t.Helper()
			slot := callers.GetCaller(name).acquireSlot()
			if slot.WaitTime != expected {
				t.Fatalf("a call of identity %q waited %v, expected %v", name, slot.WaitTime, expected)
			}
			return slot
		}
		var slot Slot
		for range maxRunningCalls {
			slot = requireWait("busy", 0)
		}
		requireWait("other", 0)
		time.AfterFunc(time.Millisecond, slot.Release)
		requireWait("busy", time.Millisecond)
		slot.Release()
		requireWait("busy", maxSlotWait).Release()
		requireWait("busy", maxSlotWait)
	})
}
