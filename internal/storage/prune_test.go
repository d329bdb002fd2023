package storage

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestPruneCostFollowsThePrunedData(t *testing.T) {
	t.Parallel()
	const dayCount, spaceCount, keyCount = 8, 10, 5000
	store := newDatedStore(t, partitionLimits)
	store.putDays(dayCount, spaceCount, keyCount)
	for day := range uint32(2) {
		before, pruned := store.GetStats(), KeySet{{0, (day+1)*spaceCount - 1, math.MaxUint64}}
		_, readSize := store.fileSystem.measureReads(func() {
			store.Prune(pruned)
			store.waitForPrune(pruned)
		})
		after := store.GetStats()
		freedSize, writtenSize := before.DiskBytes-after.DiskBytes, after.BytesWritten-before.BytesWritten
		if freedSize < keyCount*700*9/10 || writtenSize > freedSize/20 || uint64(readSize) > freedSize/5 {
			t.Errorf("the prune of day %d freed %d bytes, wrote %d and read %d; expected nearly the day, 5%% and 20%%", day, freedSize, writtenSize, readSize)
		}
	}
	store.requireLatestValues()
}

// Each segment keeps a tenth of its records, which never end.
func TestDeadBytesAreBoundedBesideLongLivedKeys(t *testing.T) {
	t.Parallel()
	const dayCount, keyCount = 20, 1000
	store := newDatedStore(t, partitionLimits)
	for day := range uint32(dayCount) {
		for round := range uint64(keyCount) {
			key := Key{Space: day, Round: round}
			if round%10 == 0 {
				key = Key{Space: dayCount, Round: store.putCount}
			}
			store.putKey(key, 700)
		}
		if day >= 3 {
			pruned := KeySet{{0, day - 3, math.MaxUint64}}
			store.Prune(pruned)
			store.waitForPrune(pruned)
		}
	}
	liveSize := uint64(3*keyCount*9/10+dayCount*keyCount/10) * (700 + headerSize + 18)
	if size := store.GetStats().DiskBytes; size > liveSize*3/2 {
		t.Errorf("the store has %d bytes for %d live ones, expected at most half as many more", size, liveSize)
	}
	store.reopen()
	store.requireLatestValues()
}

func TestPruneWaitsUnlessTheDiskIsFull(t *testing.T) {
	memory, load, _ := buildClosedStore(t, 40)
	fileSystem, thresholds := &fullFS{memoryFS: memory}, smallLimits
	thresholds.pruneDelayPerMebibyte = 1e6 * time.Hour
	store := openStore(t, "store", fileSystem, &thresholds)
	defer store.closeStore()
	first := store.manifest.Load().segments[0]
	targets := []fileUsage[segment]{{file: first, size: first.end - first.base}}
	store.pruner.delay = pruneDelay{start: time.Now(), share: 1}
	require.Equal(t, "the removal waits", store.pruner.postponeRemovals(targets), true)

	fileSystem.isFull.Store(true)
	load.pruneThrough(store, Key{Round: 1000}, Key{Space: 1, Round: 1000}, Key{Space: 2, Round: 1000})
	waitUntil(t, "the first segment is removed", func() bool { return !slices.Contains(memory.findNames(".log"), first.getName()) })
	load.verifyPrefix(store)
}

func TestDelayedPruneFinishes(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 40)
	thresholds := smallLimits
	thresholds.pruneDelayPerMebibyte = 500 * time.Millisecond
	store := openStore(t, "store", fileSystem, &thresholds)
	defer store.closeStore()
	load.pruneThrough(store, Key{Round: 1000}, Key{Space: 1, Round: 1000}, Key{Space: 2, Round: 1000})
	store.waitForPrune(load.pruned)
	require.Equal(t, "the first segment is removed", store.manifest.Load().segments[0].base > 0, true)
	load.verifyPrefix(store)
}

// The lookup misses the recent index, and the record is then relocated and its segment deleted.
func TestLookupDuringARelocationFindsTheRecord(t *testing.T) {
	store, key := newDatedStore(t, partitionLimits), Key{Space: 100}
	store.putKey(key, 100)
	store.putDays(1, 1, 500)
	store.reopen()
	_, found, err := store.searchRuns(key, readBlocking, new(blockBuffer), func() *entry {
		store.mutex.Lock()
		recent := store.recent.findLatest(key)
		store.mutex.Unlock()
		pruned := KeySet{{0, 0, math.MaxUint64}}
		store.Prune(pruned)
		store.waitForPrune(pruned)
		return recent
	})
	require.NoError(t, err)
	require.Equal(t, "the record was relocated", store.GetRelocationEnd() > 0, true)
	require.Equal(t, "found", found, true)
}
