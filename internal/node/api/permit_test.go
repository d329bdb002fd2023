package api

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func newTestCallers() *Callers { return &Callers{Policy: admission.NewPolicy(admission.Config{})} }

func requirePermitWait(t *testing.T, caller *Caller, expected time.Duration) Permit {
	t.Helper()
	permit := caller.acquirePermit(t.Context(), 0)
	if permit.WaitTime != expected {
		t.Fatalf("a call of identity %q waited %v, expected %v", caller.Name, permit.WaitTime, expected)
	}
	return permit
}

func TestCallWaitsForAPermitUpToTheMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callers := newTestCallers()
		busy := callers.GetCaller("busy")
		var permit Permit
		for range maxPermitCount {
			permit = requirePermitWait(t, busy, 0)
		}
		requirePermitWait(t, callers.GetCaller("other"), 0)
		time.AfterFunc(time.Millisecond, permit.Release)
		requirePermitWait(t, busy, time.Millisecond)
		permit.Release()
		requirePermitWait(t, busy, maxPermitWait).Release()
		requirePermitWait(t, busy, maxPermitWait)
	})
}

func TestPermitsFollowTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := newTestCallers().GetCaller("busy")
		var permits []Permit
		for range 100 {
			permits = append(permits, requirePermitWait(t, busy, 0))
		}
		for range 102 { // The first answer cuts the window to the 100 open requests, and each later one by a half.
			permits[0].RecordLoad(admission.HeldLoad)
		}
		for _, permit := range permits {
			permit.Release()
		}
		for range 50 {
			requirePermitWait(t, busy, 0)
		}
		requirePermitWait(t, busy, maxPermitWait)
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

func TestReadsThatWaitForOtherIdentitiesResumeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callers, start := newTestCallers(), time.Now()
		var readers sync.WaitGroup
		for index := range 100 {
			readers.Go(func() {
				release, isAcquired := callers.GetCaller(fmt.Sprint("service-", index)).acquireRead(t.Context(), qcmeshv1connect.VerifierServiceGetTopologyProcedure)
				if waitTime := time.Since(start); !isAcquired || waitTime > 100*time.Millisecond {
					t.Errorf("isAcquired is %t after %v, expected a read within 100 ms", isAcquired, waitTime)
				}
				time.Sleep(time.Millisecond)
				release()
			})
		}
		readers.Wait()
	})
}
