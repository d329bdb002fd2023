package api

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// gRPC and JSON clients get no congestion signal, so the server keeps their window for
// them. Certificates beyond it wait, which is far cheaper than a hold and a retry. After
// maxSlotWait they proceed to admission anyway.
const (
	maxSlotCount = 1024
	maxSlotWait  = time.Second
)

type slotKey struct{}

// Slot is a certificate's position in its identity's window.
type Slot struct {
	WaitTime time.Duration
	// Release may be called more than once.
	Release func()
}

// acquireSlot is for a request that has already waited for waitTime.
func (c *Caller) acquireSlot(ctx context.Context, waitTime time.Duration) Slot {
	start := time.Now()
	isAcquired := c.slots.acquire(ctx, maxSlotWait-waitTime, func() bool {
		isFree := c.slotCount < min(max(c.GetWindow(), 1), maxSlotCount)
		if isFree {
			c.slotCount++
		}
		return isFree
	})
	slot := Slot{WaitTime: min(waitTime+time.Since(start), maxSlotWait), Release: func() {}}
	if isAcquired {
		slot.Release = sync.OnceFunc(func() { c.slots.release(func() { c.slotCount-- }) })
	}
	return slot
}

// getReadUnits weighs a call other than Verify by the size of its largest response. A lone
// identity has 512 units.
func getReadUnits(path string) int {
	switch {
	case path == qcmeshv1connect.VerifierServiceGetTopologyProcedure:
		return 128
	case path == qcmeshv1connect.VerifierServiceListEvidenceProcedure, strings.HasPrefix(path, "/"+qcmeshv1connect.AdminServiceName):
		return 16
	}
	return 1
}

// acquireRead waits for the turn of a call other than Verify.
func (c *Caller) acquireRead(ctx context.Context, path string) (release func(), isAcquired bool) {
	if path == qcmeshv1connect.VerifierServiceGetRecordProcedure || path == qcmeshv1connect.VerifierServiceListEvidenceProcedure {
		c.RecordActivity(time.Now())
	}
	// Small shares must admit large reads too, or a few slow readers would block all of them.
	var units int
	isAcquired = c.reads.acquire(ctx, ReadTimeout, func() bool {
		units = getReadUnits(path)
		if c.GetHeld(admission.Reads) == 0 {
			units = max(min(units, c.GetShare(admission.Reads)), 1)
		}
		return c.Acquire(admission.Reads, units)
	})
	return func() { c.reads.release(func() { c.Release(admission.Reads, units) }) }, isAcquired
}

// acquireStreamMemory waits until the identity may hold byteCount more for a stream's
// request and its response. It fails only if ctx ends.
func (c *Caller) acquireStreamMemory(ctx context.Context, byteCount int) (isAcquired bool) {
	// The timeout repeats the attempt, since calls and other identities free memory too.
	for !isAcquired && ctx.Err() == nil {
		isAcquired = c.streamMemory.acquire(ctx, maxSlotWait, func() bool { return c.Acquire(admission.Memory, byteCount) })
	}
	return isAcquired
}

func (c *Caller) releaseStreamMemory(byteCount int) {
	c.streamMemory.release(func() { c.Release(admission.Memory, byteCount) })
}
