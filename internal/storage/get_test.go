package storage

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestFrontierMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const span = 200
	for trial := range 1000 {
		base := []uint64{0, 1 << 40, math.MaxUint64 - span + 1}[trial%3]
		var halves [2]frontier
		rounds, highest := map[uint64]bool{}, uint64(0)
		for range random.IntN(40) {
			round, half := base+random.Uint64N(span), &halves[random.IntN(2)]
			*half, rounds[round], highest = half.join(newFrontier(round)), true, max(highest, round)
		}
		for offset := range uint64(span) {
			round := base + offset
			expected := rounds[round] || round < highest && highest-round >= frontierWidth
			require.Equal(t, "mayContain", halves[0].join(halves[1]).mayContain(round), expected)
		}
	}
}

func TestMayHaveChangedSurvivesEviction(t *testing.T) {
	store := openMemoryStore(t, formatMemoryFS(t, 1))
	defer store.Close()
	key := Key{Space: 1, Round: 10}
	before := store.Put(key, 1, []byte("first"))
	require.Equal(t, "MayHaveChanged without a later Put", store.MayHaveChanged(key, before), false)
	store.Put(key, 2, []byte("second"))
	for round := uint64(0); store.recent.window.Load().start <= before; round++ {
		if store.Put(Key{Space: 2, Round: round}, 3, nil); round%64 == 0 {
			require.NoError(t, store.commitAndWait())
		}
		require.Equal(t, "MayHaveChanged after a later Put", store.MayHaveChanged(key, before), true)
	}
	require.Equal(t, "MayHaveChanged since the end", store.MayHaveChanged(key, store.GetEnd()), false)
}

func TestHasStoredFindsRecentSupersededVersions(t *testing.T) {
	store := openMemoryStore(t, formatMemoryFS(t, 1))
	defer store.Close()
	for fingerprint := range uint64(6) {
		store.Put(Key{Round: fingerprint % 2}, fingerprint, nil)
	}
	require.NoError(t, store.commitAndWait())
	for fingerprint := range uint64(7) {
		isStored, err := store.HasStored(Key{Round: 1}, fingerprint)
		require.NoError(t, err)
		require.Equal(t, "HasStored", isStored, fingerprint%2 == 1)
		require.Equal(t, "HasStoredRecently", store.HasStoredRecently(Key{Round: 1}, fingerprint), fingerprint == 5)
	}
}

func TestGetCachedDoesNotWaitForDisk(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	store := openMemoryStore(t, fileSystem)
	store.Put(Key{Round: 1}, 1, make([]byte, sectorSize)) // in an uncached sector
	store.Put(Key{Round: 2}, 2, []byte("cached"))
	require.NoError(t, store.Close())
	store = openMemoryStore(t, fileSystem)
	defer store.Close()
	_, err := store.GetCached(Key{Round: 1})
	require.Equal(t, "error", err, ErrNotCached)
	value, err := store.GetCached(Key{Round: 2})
	require.NoError(t, err)
	require.Equal(t, "value", string(value), "cached")
}

func TestFullWindowAllocatesNoLargerTable(t *testing.T) {
	index := newRecentIndex(0, time.Hour)
	for round := range uint64((maxRetainedChunkCount + 2) * chunkEntryCount) {
		index.addEntry(entry{round: round})
		index.flushed = index.next
	}
	require.Equal(t, "hasSuccessor", index.window.Load().tables[0].hasSuccessor, false)
}
