package storage

import (
	"math"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// listRoundsDescending calls beforeVisit with the number of rounds so far.
func listRoundsDescending(t *testing.T, store *testStore, space uint32, beforeVisit func(count int)) (rounds []uint64, coversLower bool) {
	t.Helper()
	require.NoError(t, store.VisitRoundsDescending(space, func(round uint64, isCovering bool) bool {
		beforeVisit(len(rounds))
		if coversLower || len(rounds) > 0 && round >= rounds[len(rounds)-1] && !isCovering {
			t.Fatalf("space %d: round %d follows %v, of which the last covers lower ones: %t", space, round, rounds, coversLower)
		}
		rounds, coversLower = append(rounds, round), isCovering
		return true
	}))
	return rounds, coversLower
}

// requireEveryRound returns the number of keys that only a run of an earlier release covers.
func requireEveryRound(t *testing.T, store *testStore, load *workload) (coveredCount int) {
	t.Helper()
	bySpace := make(map[uint32][]uint64)
	for key := range load.getLatest(len(load.puts)) {
		bySpace[key.Space] = append(bySpace[key.Space], key.Round)
	}
	for space, expected := range bySpace {
		rounds, coversLower := listRoundsDescending(t, store, space, func(int) {})
		for _, round := range expected {
			switch {
			case slices.Contains(rounds, round) || load.pruned.Contains(Key{Space: space, Round: round}):
			case coversLower && round < rounds[len(rounds)-1]:
				coveredCount++
			default:
				t.Fatalf("the rounds %v of space %d lack %d", rounds, space, round)
			}
		}
	}
	return coveredCount
}

func TestDescendingRoundsHaveEveryKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		load := newWorkload(seed, 1<<(3*seed+2))
		store := openMemoryStore(t, formatMemoryFS(t, seed))
		require.NoError(t, load.runLifecycle(store))
		require.Equal(t, "keys that were not visited", requireEveryRound(t, store, load), 0)
		store.closeStore()
	}
}

func TestDescendingRoundsCoverAnUnconvertedStore(t *testing.T) {
	t.Parallel()
	memory, load, _ := buildLegacyStore(t)
	fileSystem := &fullFS{memoryFS: memory}
	fileSystem.isFull.Store(true)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	require.NoError(t, load.writeBatches(store, 20, 20))
	require.Equal(t, "an earlier run covers keys", requireEveryRound(t, store, load) > 0, true)
}

// The first records move from the tail to a run, and through merges, also during a visit.
func TestDescendingRoundsAreExact(t *testing.T) {
	t.Parallel()
	store, expected := openMemoryStore(t, formatMemoryFS(t, 1)), []uint64{math.MaxUint64, math.MaxUint64 - 1, 1 << 20}
	defer store.closeStore()
	const outlierCount = 3
	for _, round := range expected {
		store.Put(Key{Space: 1, Round: round}, 1, nil)
	}
	for batch := range uint64(30) {
		for index := range uint64(10) {
			expected = slices.Insert(expected, outlierCount, 10*batch+index)
			store.Put(Key{Space: 1, Round: 10*batch + index}, 1, make([]byte, 300))
		}
		store.Put(Key{Space: 1, Round: batch}, 2, nil)
		require.NoError(t, store.commitAndWait())
		rounds, _ := listRoundsDescending(t, store, 1, func(count int) {
			if count == outlierCount && batch%3 == 2 {
				require.NoError(t, store.rotateAndFlush())
			}
		})
		if !slices.Equal(rounds, expected) {
			t.Fatalf("the rounds are %v, expected %v", rounds, expected)
		}
	}
}
