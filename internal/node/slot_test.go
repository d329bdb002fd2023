package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCallWaitsForASlotUpToTheMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callers httpCallers
		requireWait := func(name string, expected time.Duration) callSlot {
			t.Helper()
			slot := callers.getCaller(name).acquireSlot()
			if slot.waitTime != expected {
				t.Fatalf("a call of identity %q waited %v, expected %v", name, slot.waitTime, expected)
			}
			return slot
		}
		var slot callSlot
		for range maxRunningCalls {
			slot = requireWait("busy", 0)
		}
		requireWait("other", 0)
		time.AfterFunc(time.Millisecond, slot.release)
		requireWait("busy", time.Millisecond)
		slot.release()
		requireWait("busy", maxSlotWait).release()
		requireWait("busy", maxSlotWait)
	})
}
