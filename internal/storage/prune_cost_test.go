package storage

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const dailyRecordCount = 4000

// buildDailyStore writes one space per day from space 1, and every longLivedPeriod-th record to space 0.
func buildDailyStore(t *testing.T, dayCount uint32, longLivedPeriod uint64) (*memoryFS, *workload, *testStore) {
	fileSystem, load, thresholds := formatMemoryFS(t, 1), newWorkload(1, 1), smallLimits
	thresholds.segmentSize, thresholds.maxReplaySize, thresholds.partitionSize = 256<<10, 256<<10, 1<<20
	thresholds.minFlushEntryCount, thresholds.maxFlushEntryCount = 100, 400
	store := openStore(t, "store", fileSystem, &thresholds)
	for round := range uint64(dayCount) * dailyRecordCount {
		key := Key{Space: 1 + uint32(round/dailyRecordCount), Round: round}
		if (round+1)%longLivedPeriod == 0 {
			key.Space = 0
		}
		load.putValue(store, key, 750)
		if (round+1)%200 == 0 {
			require.NoError(t, load.commitPuts(store))
		}
	}
	// Two prunes of absent keys complete the pending flush and merges.
	for round := range uint64(2) {
		load.pruneThrough(store, Key{Space: 1000, Round: round})
		store.waitForPrune(load.pruned)
	}
	store.waitForMerges(fileSystem)
	t.Cleanup(store.closeStore)
	return fileSystem, load, store
}

func (w *workload) measurePrune(store *testStore, through Key) (writtenSize, freedSize int64) {
	before := store.GetStats()
	w.pruneThrough(store, through)
	store.waitForPrune(w.pruned)
	after := store.GetStats()
	writtenSize, freedSize = int64(after.BytesWritten-before.BytesWritten), int64(before.DiskBytes)-int64(after.DiskBytes)
	store.t.Logf("pruning space %d wrote %d and freed %d of %d bytes", through.Space, writtenSize, freedSize, before.DiskBytes)
	return writtenSize, freedSize
}

func TestPruneWritesAtMostFivePercentOfFreedBytes(t *testing.T) {
	t.Parallel()
	fileSystem, load, store := buildDailyStore(t, 6, 50)
	// The sizes of the young runs depend on timing. Any flush could make their merge due, which is a cost of the earlier Puts.
	if _, young := store.manifest.Load().splitRuns(store.options.limits); len(young) > 1 {
		require.NoError(t, store.replaceRuns(young))
		store.waitForMerges(fileSystem)
	}
	writtenSize, freedSize := load.measurePrune(store, Key{Space: 1, Round: math.MaxUint64})
	require.Equal(t, "most of the day is freed", freedSize > dailyRecordCount*600, true)
	require.Equal(t, "at most 5% is written", writtenSize*20 <= freedSize, true)
	load.verifyPrefix(store)
}

func TestPruneOfAThirdOfARunDoesNotRewriteIt(t *testing.T) {
	t.Parallel()
	_, load, store := buildDailyStore(t, 3, math.MaxUint64)
	require.NoError(t, store.replaceRuns(store.manifest.Load().runs))
	writtenSize, freedSize := load.measurePrune(store, Key{Space: 1, Round: math.MaxUint64})
	require.Equal(t, "at most 5% is written", writtenSize*20 <= freedSize, true)
}

func TestPruneReadsNeitherLiveNorDeadSegments(t *testing.T) {
	t.Parallel()
	fileSystem, load, store := buildDailyStore(t, 6, math.MaxUint64)
	var readSize atomic.Int64
	fileSystem.setReadHook(func(name string, start, end int64) error {
		if strings.HasSuffix(name, ".log") {
			readSize.Add(end - start)
		}
		return nil
	})
	writtenSize, _ := load.measurePrune(store, Key{Space: 1, Round: 199})
	require.Equal(t, "only the manifest is written", writtenSize <= 2*int64(len(fileSystem.getFile(manifestName))), true)
	_, freedSize := load.measurePrune(store, Key{Space: 1, Round: math.MaxUint64})
	require.Equal(t, "most of the day is freed", freedSize > dailyRecordCount*600, true)
	require.Equal(t, "bytes read from segments", readSize.Load(), 0)
	load.verifyPrefix(store)
}

func TestPruneBoundsDeadBytesAmongLongLivedRecords(t *testing.T) {
	t.Parallel()
	_, load, store := buildDailyStore(t, 4, 4)
	liveSize := store.GetStats().DiskBytes / 4
	for day := range uint32(4) {
		load.measurePrune(store, Key{Space: 1 + day, Round: math.MaxUint64})
	}
	require.Equal(t, "at most a third is dead", store.GetStats().DiskBytes <= liveSize*3/2, true)
	load.verifyPrefix(store)
}
