package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// The spaces have clusters of every size and spacing, also across the ends of sections.
func TestRunFindsEveryRoundOfUnevenSpaces(t *testing.T) {
	t.Parallel()
	random, sorter := rand.New(rand.NewPCG(1, 7)), new(entrySorter)
	for space := range uint32(400) {
		for range 1 + random.IntN(12) {
			round, spacing := random.Uint64()>>random.IntN(65), uint64(1)<<random.IntN(10)
			for range 1 + random.IntN(1<<random.IntN(11)) {
				sorter.entries = append(sorter.entries, newEntry(Key{Space: space, Round: round}, round, 0, 0))
				round += 1 + random.Uint64N(spacing)
			}
		}
	}
	store, entries := openMemoryStore(t, newMemoryFS(1)), slices.Clone(sorter.entries)
	defer store.closeStore()
	created, err := store.directory.writeRun(runInfo{}, spaceTimes{}, nil, sorter.drainEntries)
	require.NoError(t, err)
	require.NoError(t, created[0].loadFooter())
	require.Equal(t, "a row has outliers and other rounds", slices.ContainsFunc(created[0].spaces, func(row spaceRow) bool { return row.outliers.covers(row.lowest) && !row.outliers.covers(row.highest) }), true)
	index, buffer := &manifest{segments: segmentList{{}}}, new(blockBuffer)
	index.setRuns(created)
	for _, expected := range entries {
		if actual, found, err := index.findEntry(expected.getKey(), readBlocking, buffer); err != nil || !found || actual != expected {
			t.Fatalf("the lookup gives %+v, %t and %v, expected %+v", actual, found, err, expected)
		}
	}
	require.NoError(t, store.directory.discardRuns(created))
}
