package collector

import (
	"runtime"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestMemoryOfABurstIsReleasedWithoutFurtherCalls(t *testing.T) {
	const callCount, maxGrowthBytes = 50_000, 512 << 10
	h := newConnectedHarness(t)
	initialBytes := measureLiveHeap()
	h.startCalls(callCount)
	peakCount := 0
	for h.CountOpenAttempts() > 0 {
		peakCount = max(peakCount, h.CountOpenAttempts())
		h.answerRounds(1, clientwire.LoadNormal)
	}
	if growth := measureLiveHeap() - initialBytes; growth > maxGrowthBytes {
		t.Errorf("the heap is %d bytes larger after %d calls, expected at most %d", growth, callCount, maxGrowthBytes)
	}
	if peakCount <= reuse.MaxRetainedCapacity {
		t.Fatalf("at most %d attempts were open, expected more than %d", peakCount, reuse.MaxRetainedCapacity)
	}
	// The table is smaller than maxGrowthBytes, and a map keeps its memory when its entries are deleted.
	require.Equal(t, "whether the map of attempts is released", h.attempts.byID == nil, true)
	require.Equal(t, "the capacity for open attempts", cap(h.attempts.open), 0)
	runtime.KeepAlive(h)
}
