package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Requests allocate almost nothing, so after a prune, a refill or a burst the
// garbage collector may not run for minutes, and the node would stay at its peak size.
// See journal/decisions/registry-snapshots.md.
const (
	allocationSampleInterval = time.Second
	// An interval that allocates less than maxQuietBytes is quiet. The others form a
	// burst once they have allocated minBurstBytes together.
	maxQuietBytes = 512 << 10
	minBurstBytes = 4 << 20
	// A burst is over after quietIntervalCount, by when the store has evicted its caches.
	quietIntervalCount = 6
)

// releaseMemoryAfterBursts returns unused memory to the operating system after each
// burst of allocations, until ctx ends. It also keeps the runtime's memory limit and GC percentage current.
// countExternalBytes returns the resident memory that the runtime does not manage.
func releaseMemoryAfterBursts(ctx context.Context, countExternalBytes func() int) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	gcPercent, isGCPercentAutomatic := defaultGCPercent, os.Getenv("GOGC") == ""
	var previousTotal, burstBytes, quietCount uint64
	var memoryLimit int64
	for ticks := time.Tick(allocationSampleInterval); ; {
		memoryLimit = limitGarbage(memoryLimit, int64(countExternalBytes()))
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64() - previousTotal
		previousTotal += allocated
		if percent := chooseGCPercent(samples[1].Value.Uint64(), allocated); percent != gcPercent && isGCPercentAutomatic {
			gcPercent = percent
			debug.SetGCPercent(percent) // stops the world
		}
		quietCount++
		if allocated >= maxQuietBytes {
			burstBytes, quietCount = burstBytes+allocated, 0
		}
		if burstBytes >= minBurstBytes && quietCount == quietIntervalCount {
			burstBytes = 0
			runtime.GC() // a sync.Pool keeps its buffers through one collection
			debug.FreeOSMemory()
		}
	}
}

// A heap of minLargeHeapBytes, as thousands of connections cause, gets largeHeapGCPercent
// while that leaves minCollectionIntervalCount between two collections, and otherwise burstGCPercent.
const (
	defaultGCPercent, burstGCPercent, largeHeapGCPercent = 100, 60, 40
	minLargeHeapBytes                                    = 64 << 20
	minCollectionIntervalCount                           = 3
)

// chooseGCPercent returns the percentage for a heap that has allocated allocatedBytes in the last interval.
func chooseGCPercent(liveBytes, allocatedBytes uint64) int {
	switch {
	case liveBytes < minLargeHeapBytes:
		return defaultGCPercent
	case allocatedBytes*minCollectionIntervalCount > liveBytes*largeHeapGCPercent/100:
		return burstGCPercent
	}
	return largeHeapGCPercent
}

// softMemoryLimitBytes leaves the executable room in a verifier's documented 512 MiB.
const softMemoryLimitBytes = 448 << 20

// limitGarbage makes the collector run before garbage takes the process beyond softMemoryLimitBytes, and returns
// the new limit. That rises with the live memory, so a larger registry does not cause continuous collections.
func limitGarbage(previousLimit, externalBytes int64) (limit int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	limit = max(softMemoryLimitBytes-externalBytes, int64(samples[0].Value.Uint64()+samples[1].Value.Uint64())*5/4)
	if limit != previousLimit && isMemoryLimitAutomatic() {
		debug.SetMemoryLimit(limit) // stops the world
	}
	return limit
}

func isMemoryLimitAutomatic() bool { return os.Getenv("GOMEMLIMIT") == "" }

// memorySizes are the host's memory, and the least of that, the cgroup's limit and GOMEMLIMIT. An unknown size is math.MaxInt64.
type memorySizes struct{ hostBytes, ownBytes uint64 }

func readMemorySizes() memorySizes {
	readOrMax := func(read memlimit.Provider) uint64 {
		if size, err := read(); err == nil {
			return size
		}
		return math.MaxInt64
	}
	sizes := memorySizes{hostBytes: readOrMax(memlimit.FromSystem)}
	sizes.ownBytes = min(sizes.hostBytes, readOrMax(memlimit.FromCgroup))
	if !isMemoryLimitAutomatic() {
		sizes.ownBytes = min(sizes.ownBytes, uint64(debug.SetMemoryLimit(-1)))
	}
	return sizes
}
