package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Requests allocate almost nothing, so after a prune, a refill or a burst the
// garbage collector may not run for minutes, and the node would stay at its peak size.
// See journal/registry-snapshots.md.
const (
	allocationSampleInterval = 2 * time.Second
	// An interval is a burst if it allocates at least minBurstBytes, and quiet below maxQuietBytes.
	minBurstBytes = 4 << 20
	maxQuietBytes = 1 << 20
)

// releaseMemoryAfterBursts returns unused memory to the operating system in the
// first quiet interval after each burst of allocations, until ctx ends.
func releaseMemoryAfterBursts(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var previousTotal uint64
	hasBurstGarbage := false
	for ticks := time.Tick(allocationSampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64() - previousTotal
		previousTotal += allocated
		hasBurstGarbage = hasBurstGarbage || allocated >= minBurstBytes
		if hasBurstGarbage && allocated < maxQuietBytes {
			hasBurstGarbage = false
			runtime.GC() // a sync.Pool keeps its buffers through one collection
			debug.FreeOSMemory()
		}
	}
}
