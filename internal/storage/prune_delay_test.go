package storage

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestPruneDelaysAreSpreadOverATimeThatFollowsTheSize(t *testing.T) {
	for size, maximum := range map[Position]time.Duration{20 << 20: time.Second, 20 << 30: 1024 * time.Second, 1 << 40: maxPruneDelay} {
		var delays []time.Duration
		for range 1000 {
			var delay pruneDelay
			deadline := delay.getDeadline(size, &defaultLimits)
			require.Equal(t, "a second call keeps the deadline", delay.getDeadline(size, &defaultLimits).Equal(deadline), true)
			delays = append(delays, deadline.Sub(delay.start))
		}
		lowest, highest := slices.Min(delays), slices.Max(delays)
		if lowest > maximum/10 || highest < maximum*9/10 || highest > maximum {
			t.Errorf("delays for %d bytes are %v to %v, expected about 0 to %v", size, lowest, highest, maximum)
		}
	}
}

// openDelayingStore returns a store with several segments of space 1, whose next prune has the whole maximum delay.
func openDelayingStore(t *testing.T, freeBytes uint64, delayPerMebibyte time.Duration) *testStore {
	fileSystem, thresholds := &quotaFS{memoryFS: formatMemoryFS(t, 1)}, smallLimits
	fileSystem.freeBytes.Store(freeBytes)
	thresholds.pruneDelayPerMebibyte = delayPerMebibyte
	store := openStore(t, "store", fileSystem, &thresholds)
	t.Cleanup(store.closeStore)
	for round := range uint64(4) {
		store.Put(Key{Space: 1, Round: round}, 1, make([]byte, thresholds.segmentSize))
		require.NoError(t, store.commitAndWait())
	}
	store.pruneDelay = pruneDelay{start: time.Now(), share: 1}
	return store
}

func TestDelayedPruneHidesKeysAndKeepsMerging(t *testing.T) {
	store, pruned := openDelayingStore(t, math.MaxUint64, 1000*time.Hour), KeySet{{1, 1, math.MaxUint64}}
	store.Prune(pruned)
	waitUntil(t, "the pruned keys are durable", func() bool { return slices.Equal(store.manifest.Load().pruned, pruned) })
	for round := range uint64(20) {
		store.Put(Key{Space: 2, Round: round}, 1, nil)
		require.NoError(t, store.commitAndWait())
		require.NoError(t, store.rotateAndFlush())
	}
	store.waitForMerges(store.options.FS.(*quotaFS).memoryFS)
	current := store.manifest.Load()
	require.Equal(t, "the first segment remains", current.prunePending && current.hasRecord(0), true)
}

func TestDelayedPruneFreesSpaceAfterItsDelayOrOnANearlyFullDisk(t *testing.T) {
	for freeBytes, delayPerMebibyte := range map[uint64]time.Duration{math.MaxUint64: time.Second, 1000: 1000 * time.Hour} {
		store, pruned := openDelayingStore(t, freeBytes, delayPerMebibyte), KeySet{{1, 1, math.MaxUint64}}
		store.Prune(pruned)
		store.waitForPrune(pruned)
		require.Equal(t, "size of the log", store.manifest.Load().getLogSize(0), 0)
	}
}
