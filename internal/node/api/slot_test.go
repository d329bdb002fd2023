package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func newTestCallers() *Callers { return &Callers{Policy: admission.NewPolicy(admission.Config{})} }

func requireSlotWait(t *testing.T, caller *Caller, expected time.Duration) Slot {
	t.Helper()
	slot := caller.acquireSlot(t.Context(), 0)
	if slot.WaitTime != expected {
		t.Fatalf("a call of identity %q waited %v, expected %v", caller.Name, slot.WaitTime, expected)
	}
	return slot
}

func TestCallWaitsForASlotUpToTheMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callers := newTestCallers()
		busy := callers.GetCaller("busy")
		var slot Slot
		for range maxSlotCount {
			slot = requireSlotWait(t, busy, 0)
		}
		requireSlotWait(t, callers.GetCaller("other"), 0)
		time.AfterFunc(time.Millisecond, slot.Release)
		requireSlotWait(t, busy, time.Millisecond)
		slot.Release()
		requireSlotWait(t, busy, maxSlotWait).Release()
		requireSlotWait(t, busy, maxSlotWait)
	})
}

func TestSlotsFollowTheCongestionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callers := newTestCallers()
		callers.Policy.SetCongestionLimit(100)
		callers.GetCaller("busy").Acquire(admission.Certificates, 1) // as the coordinator does
		for range 50 {
			requireSlotWait(t, callers.GetCaller("busy"), 0)
		}
		requireSlotWait(t, callers.GetCaller("busy"), maxSlotWait)
	})
}

func TestLargeReadsWaitOnlyForTheirOwnIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callers := newTestCallers()
		acquire := func(name string) (release func(), isAcquired bool) {
			return callers.GetCaller(name).acquireRead(t.Context(), qcmeshv1connect.VerifierServiceGetTopologyProcedure)
		}
		for _, name := range []string{"first", "first", "first", "first", "second", "second", "third", "fourth"} {
			if _, isAcquired := acquire(name); !isAcquired {
				t.Fatalf("a read of identity %q failed, expected a share for it", name)
			}
		}
		if _, isAcquired := acquire("first"); isAcquired {
			t.Error("the identity with half of the capacity got another read")
		}
	})
}
