package api

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// A Go client limits its own open requests by the load in its responses. gRPC and JSON have no such
// field, so the server keeps their window, up to maxPermitCount. Certificates beyond it wait, which
// is far cheaper than a hold and a retry. After maxPermitWait they proceed to admission anyway.
const (
	maxPermitCount = 1024
	maxPermitWait  = time.Second
)

type permitKey struct{}

// Permit lets one certificate be open within its identity's window.
type Permit struct {
	WaitTime time.Duration
	// Release may be called more than once.
	Release func()
	caller  *Caller
}

// RecordLoad adapts the window to the load of the certificate's answer. It must precede Release.
func (p *Permit) RecordLoad(load clientwire.Load) {
	p.caller.permits.release(func() {
		p.caller.window.Adjust(load, p.caller.permitCount)
	})
}

// acquirePermit waits for room in the window. The request has already waited for waitTime.
func (c *Caller) acquirePermit(ctx context.Context, waitTime time.Duration) Permit {
	start := time.Now()
	isAcquired := c.permits.acquire(ctx, maxPermitWait-waitTime, func() bool {
		isFree := c.permitCount < min(c.window.GetSize(), max(c.GetUnheldShare(), 1), maxPermitCount)
		if isFree {
			c.permitCount++
		}
		return isFree
	})
	permit := Permit{WaitTime: min(waitTime+time.Since(start), maxPermitWait), Release: func() {}, caller: c}
	if isAcquired {
		permit.Release = sync.OnceFunc(func() { c.permits.release(func() { c.permitCount-- }) })
	}
	return permit
}

// getReadUnits weighs a call other than Verify by the size of its largest response. A lone
// identity has 512 units.
func getReadUnits(path string) int {
	switch {
	case path == qcmeshv1connect.VerifierServiceGetTopologyProcedure, path == qcmeshv1connect.VerifierServiceExportRegistryProcedure:
		return 128
	case path == qcmeshv1connect.VerifierServiceListEvidenceProcedure, strings.HasPrefix(path, "/"+qcmeshv1connect.AdminServiceName):
		return 16
	}
	return 1
}

// acquireRead waits until the identity may run a call other than Verify.
func (c *Caller) acquireRead(ctx context.Context, path string) (release func(), isAcquired bool) {
	if c.sharesCPU && (path == qcmeshv1connect.VerifierServiceGetRecordProcedure || path == qcmeshv1connect.VerifierServiceListEvidenceProcedure) {
		c.RecordActivity(time.Now())
	}
	// An identity's only read takes no more than its share. Otherwise a few slow readers
	// could shrink every share below the size of a large read.
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	units := c.WaitToAcquire(ctx, admission.Reads, func(held, share int) int {
		if held == 0 {
			return min(getReadUnits(path), share)
		}
		return getReadUnits(path)
	})
	return func() { c.Release(admission.Reads, units) }, units > 0
}

// acquireStreamMemory waits until the identity may hold byteCount more for a stream's
// request and its response. It fails only if ctx ends.
func (c *Caller) acquireStreamMemory(ctx context.Context, byteCount int) (isAcquired bool) {
	return c.WaitToAcquire(ctx, admission.Memory, func(held, share int) int {
		if held+byteCount > getStreamShare(share) {
			return 0
		}
		return byteCount
	}) > 0
}

// getStreamShare leaves a quarter of an identity's share of memory to its calls, which fail instead of waiting.
func getStreamShare(share int) int { return share / 4 * 3 }

func (c *Caller) releaseStreamMemory(byteCount int) { c.Release(admission.Memory, byteCount) }
