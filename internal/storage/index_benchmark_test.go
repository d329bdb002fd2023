package storage

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/storage/locator"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// The index of 90 days, in which only the last day's partitions have all their entries.
const (
	largePartitionCount = 1000
	partitionsPerDay    = 11
	liveSpaceCount      = 2000
	fullRoundCount      = 1300 // Per space and partition.
	reducedRoundCount   = 8
)

// keyPattern says which keys a partition has.
type keyPattern struct {
	name                         string
	hasEndlessSpaces, isShuffled bool
}

var keyPatterns = []keyPattern{{"daily", false, false}, {"endless", true, false}, {"random", false, true}, {"endless_random", true, true}}

func (p keyPattern) getFirstSpace(partition int) uint32 {
	if p.hasEndlessSpaces {
		return 0
	}
	return uint32(partition * liveSpaceCount / partitionsPerDay)
}

func (p keyPattern) getKey(partition, spaceIndex, roundIndex int) Key {
	key := Key{Space: p.getFirstSpace(partition) + uint32(spaceIndex), Round: uint64(partition*fullRoundCount + roundIndex)}
	if p.isShuffled {
		key.Round = hashKey(key, 0)
	}
	return key
}

func (p keyPattern) writePartition(writer *runWriter, partition int) error {
	keys := make([]Key, reducedRoundCount)
	if partition >= largePartitionCount-partitionsPerDay {
		keys = make([]Key, fullRoundCount)
	}
	for spaceIndex := range liveSpaceCount {
		for i := range keys {
			keys[i] = p.getKey(partition, spaceIndex, i)
		}
		slices.SortFunc(keys, Key.Compare)
		for i, key := range keys {
			added := newEntry(key, 1, writer.run.start+Position(i*liveSpaceCount+spaceIndex), 0)
			if err := writer.addEntry(&runEntry{added, added.computeHash()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeLargeIndex creates a store that has runs, but not the log that they index.
func writeLargeIndex(b *testing.B, pattern keyPattern) (directory string) {
	directory = b.TempDir()
	locked, err := lockDirectory(OSFS{}, directory)
	require.NoError(b, err)
	created := &manifest{id: locked.id}
	for partition := range largePartitionCount {
		start := created.checkpoint
		created.checkpoint += defaultLimits.partitionSize
		runs, err := locked.writeRun(start, created.checkpoint, func(writer *runWriter) error { return pattern.writePartition(writer, partition) })
		require.NoError(b, err)
		created.runs = append(created.runs, runs...)
	}
	active, err := locked.createSegment(created.checkpoint)
	require.NoError(b, err)
	created.segments = []segment{active}
	require.NoError(b, locked.loadIndex(created, &defaultLimits))
	require.NoError(b, locked.saveGroupsIfDue(created.index))
	require.NoError(b, locked.writeManifest(created))
	created.closeFiles()
	require.NoError(b, locked.releaseLock())
	return directory
}

func measureHeapMebibytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

func BenchmarkLargeIndex(b *testing.B) {
	for _, pattern := range keyPatterns {
		b.Run(pattern.name, func(b *testing.B) {
			directory := writeLargeIndex(b, pattern)
			// Open would verify all runs of a store with so little log.
			thresholds := defaultLimits
			thresholds.maxVerifiedSize = 0
			store := openStore(b, directory, nil, &thresholds)
			store.Put(allKeys.Last, 1, nil)
			store.closeStore()
			b.Run("open", func(b *testing.B) {
				for b.Loop() {
					openStore(b, directory, nil, &thresholds).closeStore()
				}
			})
			store = openStore(b, directory, nil, &thresholds)
			defer store.closeStore()
			if pattern.hasEndlessSpaces && pattern.isShuffled {
				b.Run("without_filters", func(b *testing.B) { benchmarkLookups(b, store, pattern) })
				b.Run("write_filters", func(b *testing.B) { store.writeGroupFilters() })
			}
			benchmarkLookups(b, store, pattern)
			benchmarkRangeQueries(b, store, pattern)
			roundIndex := 0
			b.Run("flush", func(b *testing.B) {
				for b.Loop() {
					for i := range 8 * liveSpaceCount {
						store.Put(pattern.getKey(largePartitionCount, i%liveSpaceCount, roundIndex+i/liveSpaceCount), 1, nil)
					}
					roundIndex += 8
					require.NoError(b, store.rotateAndFlush())
				}
			})
			b.Run("after_prune", func(b *testing.B) {
				pruned := KeySet{{0, math.MaxUint32 - 1, math.MaxUint64}}
				store.Prune(pruned)
				store.waitForPrune(pruned)
				waitUntil(b, "the index is regrouped", func() bool { return !store.manifest.Load().index.frontiers.isOversized(liveSpaceCount) })
				b.ReportMetric(measureHeapMebibytes(), "heap-MiB")
				b.ReportMetric(0, "ns/op")
			})
		})
	}
}

func benchmarkLookups(b *testing.B, store *testStore, pattern keyPattern) {
	for _, name := range []string{"new_key", "old_key"} {
		b.Run(name, func(b *testing.B) {
			var block blockBuffer
			for b.Loop() {
				partition := largePartitionCount
				if name == "old_key" {
					partition = rand.IntN(largePartitionCount)
				}
				key := pattern.getKey(partition, rand.IntN(liveSpaceCount), rand.IntN(reducedRoundCount))
				if _, found, err := store.findFlushedEntry(key, readBlocking, &block); err != nil || found != (name == "old_key") {
					b.Fatalf("lookup of %v = %t, %v", key, found, err)
				}
			}
			b.ReportMetric(measureHeapMebibytes(), "heap-MiB")
		})
	}
}

func benchmarkRangeQueries(b *testing.B, store *testStore, pattern keyPattern) {
	b.Run("list_spaces", func(b *testing.B) {
		for b.Loop() {
			_, _, err := store.ListSpaces(store.known, 0, math.MaxUint32, math.MaxInt)
			require.NoError(b, err)
		}
	})
	b.Run("scan_one_space", func(b *testing.B) {
		for b.Loop() {
			for page := (ScanPage{}); page.Next < store.known; {
				var err error
				page, err = store.Scan(nil, Selection{locator.SpanSpaces(liveSpaceCount-1, liveSpaceCount-1)}, page.Next, store.known, 4096)
				require.NoError(b, err)
			}
		}
	})
	// Both sides of a comparison that finds one differing key in each live space.
	b.Run("compare", func(b *testing.B) {
		differing := make([]Key, liveSpaceCount)
		for i := range differing {
			differing[i] = pattern.getKey(largePartitionCount-1, i, fullRoundCount-1)
		}
		for b.Loop() {
			compareSpan(b, store, allKeys, differing)
		}
	})
}

func compareSpan(b *testing.B, store *testStore, span Span, differing []Key) {
	parts, err := store.SplitSpan(store.known, span, 16)
	require.NoError(b, err)
	spans := make([]Span, len(parts))
	for i := range parts {
		spans[i] = parts[i].Span
	}
	summaries, err := store.SummarizeSpans(store.known, spans)
	require.NoError(b, err)
	require.Equal(b, "the summaries equal the parts", slices.Equal(summaries, parts), true)
	for _, part := range parts {
		if index, _ := slices.BinarySearchFunc(differing, part.First, Key.Compare); part.Count > 1024 && index < len(differing) && part.Contains(differing[index]) {
			compareSpan(b, store, part.Span, differing)
		}
	}
}

func BenchmarkRebuildPartition(b *testing.B) {
	store, value := openStore(b, b.TempDir(), nil, nil), make([]byte, 750)
	defer store.closeStore()
	for roundIndex := range fullRoundCount {
		for spaceIndex := range liveSpaceCount {
			store.Put(keyPatterns[0].getKey(0, spaceIndex, roundIndex), 1, value)
		}
		require.NoError(b, store.commitAndWait())
	}
	for b.Loop() {
		current := store.manifest.Load()
		builder := runBuilder{directory: store.directory, getTimes: getTestTimes, older: current.index, maxSortedCount: int(defaultLimits.maxFlushEntryCount)}
		created, err := builder.buildRun(current, store.known)
		require.NoError(b, err)
		require.Equal(b, "entry count", created[0].entryCount, fullRoundCount*liveSpaceCount)
		require.NoError(b, store.directory.discardRuns(created))
	}
}
