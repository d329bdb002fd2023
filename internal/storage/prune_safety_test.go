package storage

import (
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A crash follows the manifest write that hides the keys. The next start merges runs before it prunes.
func TestMergeDoesNotHideDeadSegmentsFromAResumedPrune(t *testing.T) {
	t.Parallel()
	fileSystem, load, store := buildDailyStore(t, 2, math.MaxUint64)
	load.pruned = KeySet{{1, 1, math.MaxUint64}}.Union(load.pruned)
	require.NoError(t, store.updateManifest(func(next *manifest) { next.pruned, next.prunePending = load.pruned, true }))
	require.NoError(t, store.replaceRuns(store.manifest.Load().runs))
	sizeBefore := store.GetStats().DiskBytes

	resumed := openStore(t, "store", fileSystem.simulateCrash(0), store.options.limits)
	defer resumed.closeStore()
	resumed.waitForPrune(load.pruned)
	require.Equal(t, "most of the day is freed", resumed.GetStats().DiskBytes < sizeBefore-dailyRecordCount*600, true)
	load.verifyPrefix(resumed)
}

func TestPruneDoesNotRereadRunsThatAnEarlierOneMeasured(t *testing.T) {
	t.Parallel()
	fileSystem, load, store := buildDailyStore(t, 3, 10)
	load.measurePrune(store, Key{Space: 0, Round: math.MaxUint64})
	var readSize atomic.Int64
	fileSystem.setReadHook(func(name string, start, end int64) error {
		if strings.HasSuffix(name, runSuffix) {
			readSize.Add(end - start)
		}
		return nil
	})
	load.measurePrune(store, Key{Space: 1, Round: 9})
	require.Equal(t, "at most a fifth of the index is read", readSize.Load() <= sumFileSizes(store.manifest.Load().runs)/5, true)
}

// Each space fills several segments. Some of them end with a tombstone or an overwrite of an older key,
// which is then the only live record of its segment.
func TestCrashBeforeEveryOperationOfPruning(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			fileSystem := formatMemoryFS(t, seed)
			m := newIndexModel(t, seed, openMemoryStore(t, fileSystem))
			defer m.store.closeStore()
			for round := range uint64(900) {
				m.applyWrite(Key{Space: 10 + uint32(round/300), Round: round}, false)
				if round < 6 || m.random.IntN(90) == 0 {
					m.applyWrite(Key{Space: 1, Round: m.random.Uint64N(6)}, m.random.IntN(2) == 0)
				}
				if round%25 == 24 {
					require.NoError(t, m.store.commitAndWait())
				}
			}
			for lastSpace := uint32(10); lastSpace <= 11; lastSpace++ {
				logSize := m.store.manifest.Load().getLogSize(0)
				m.pruned = KeySet{{10, lastSpace, math.MaxUint64}}
				images := collectCrashImages(fileSystem, new(workload), func() {
					m.store.Prune(m.pruned)
					m.store.waitForPrune(m.pruned)
				})
				require.Equal(t, "segments were removed", m.store.manifest.Load().getLogSize(0) < logSize, true)
				for _, image := range images {
					m.verifyResumedPrune(image, logSize)
				}
			}
		})
	}
}

func (m *indexModel) verifyResumedPrune(image crashImage, formerLogSize Position) {
	store := openMemoryStore(m.t, image.fileSystem)
	defer store.closeStore()
	require.Equal(m.t, "origin after a crash before "+image.operation, store.GetOrigin(), OriginFormatted)
	store.Prune(m.pruned)
	store.waitForPrune(m.pruned)
	require.Equal(m.t, "segments were removed", store.manifest.Load().getLogSize(0) < formerLogSize, true)
	resumed := m.withStore(store)
	resumed.verifySpan(allKeys)
	for round := range uint64(6) {
		if write, isWritten := m.latest[Key{Space: 1, Round: round}]; isWritten {
			resumed.verifyLookup(write)
			latest, _, err := store.findEntry(write.key, nil, readBlocking, new(blockBuffer))
			require.NoError(m.t, err)
			require.Equal(m.t, "the log has the latest record or tombstone", store.manifest.Load().hasRecord(latest.position), true)
		}
	}
}
