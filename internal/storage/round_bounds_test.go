package storage

import (
	"math"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRoundBoundsHaveEveryKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		load := newWorkload(seed, 1<<(3*seed+2))
		store := openMemoryStore(t, formatMemoryFS(t, seed))
		require.NoError(t, load.runLifecycle(store))
		list, err := store.ListRoundBounds(0, math.MaxUint32)
		require.NoError(t, err)
		for key := range load.getLatest(len(load.puts)) {
			if !load.pruned.Contains(key) && !slices.ContainsFunc(list, func(bounds RoundBounds) bool {
				return bounds.Space == key.Space && (key.Round <= bounds.Highest || slices.Contains(bounds.Outliers, key.Round))
			}) {
				t.Fatalf("seed %d: %+v lacks %+v", seed, list, key)
			}
		}
		store.closeStore()
	}
}

func TestRoundBoundsListEnormousRoundsAsOutliers(t *testing.T) {
	t.Parallel()
	store, expected := openMemoryStore(t, formatMemoryFS(t, 1)), RoundBounds{Space: 1, Outliers: []uint64{1 << 20, math.MaxUint64 - 1, math.MaxUint64}}
	defer store.closeStore()
	for _, round := range expected.Outliers {
		store.Put(Key{Space: 1, Round: round}, 1, nil)
	}
	for range 30 { // The first records move from the tail to a run, and through merges.
		for range 10 {
			expected.Highest++
			store.Put(Key{Space: 1, Round: expected.Highest}, 1, make([]byte, 300))
		}
		require.NoError(t, store.commitAndWait())
		list, err := store.ListRoundBounds(1, 1)
		require.NoError(t, err)
		if len(list) != 1 || list[0].Highest != expected.Highest || !slices.Equal(list[0].Outliers, expected.Outliers) {
			t.Fatalf("bounds are %+v, expected %+v", list, expected)
		}
	}
}
