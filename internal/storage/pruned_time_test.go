package storage

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func (s *datedStore) requirePrunedTime(expected uint64) {
	s.t.Helper()
	actual, err := s.GetPrunedTime()
	require.NoError(s.t, err)
	require.Equal(s.t, "pruned time", actual, expected)
}

// requirePrunedTimeAfter checks the time before the manifest has keys, afterwards, and after a restart.
func (s *datedStore) requirePrunedTimeAfter(keys KeySet, expected uint64) {
	s.t.Helper()
	pruned := s.getPruned().Union(keys)
	s.pruner.keys.Store(&pruned) // Unlike Prune, this does not wake the compactor.
	s.requirePrunedTime(expected)
	s.pruner.keys.Store(new(s.manifest.Load().pruned))
	s.Prune(keys)
	s.waitForPrune(pruned)
	s.requirePrunedTime(expected)
	s.reopen()
	s.requirePrunedTime(expected)
}

func TestPrunedTimeIsThatOfTheLatestPrunedRecord(t *testing.T) {
	t.Parallel()
	const spaceCount, keyCount = 10, 1000
	store := newDatedStore(t, partitionLimits)
	store.putDays(3, spaceCount, keyCount)
	store.requirePrunedTime(0)
	store.requirePrunedTimeAfter(KeySet{{0, spaceCount - 1, math.MaxUint64}}, keyCount)
	store.requirePrunedTimeAfter(KeySet{{spaceCount, spaceCount + 1, 49}}, store.versions[Key{Space: spaceCount + 1, Round: 49}][0])

	// A low round that was decided late is the latest of its prefix.
	store.putKey(Key{Space: 50, Round: 2}, 700)
	store.putKey(Key{Space: 50, Round: 1}, 700)
	store.putKey(Key{Space: 50, Round: 3}, 700)
	store.settleIndex()
	store.requirePrunedTimeAfter(KeySet{{50, 50, 2}}, store.putCount-1)

	// Only the journal has this record.
	store.putKey(Key{Space: 60}, 700)
	store.putKey(Key{Space: 61}, 700)
	require.NoError(t, store.commitAndWait())
	store.requirePrunedTimeAfter(KeySet{{60, 60, math.MaxUint64}}, store.putCount-1)
}

func TestStoreThatMayLackRecordsAssumesThatTheyArePruned(t *testing.T) {
	t.Parallel()
	for name, loseRecords := range map[string]func(*datedStore){
		"empty disk": func(s *datedStore) { s.fileSystem = newMemoryFS(1) },
		"salvage":    func(s *datedStore) { flipByte(s.fileSystem, s.fileSystem.findNames(".log")[0], 40) },
		"old disk": func(s *datedStore) {
			backup := s.fileSystem.simulateCrash(1)
			s.open()
			s.putDays(1, 1, 10)
			s.closeStore()
			s.fileSystem = combineDirectories(backup, s.fileSystem)
		},
	} {
		thresholds := partitionLimits
		thresholds.maxVerifiedSize = 1 << 20
		store := newDatedStore(t, thresholds)
		store.putDays(1, 1, 10)
		store.closeStore()
		loseRecords(store)
		start := getCurrentTime()
		store.open()
		prunedTime, err := store.GetPrunedTime()
		require.NoError(t, err)
		require.Equal(t, name+": the pruned time is that of Open", prunedTime >= start, true)
	}
}
