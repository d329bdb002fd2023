package storage

import (
	"math"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const filterSuffix = ".filter"

func getRandomRoundKey(partition, index int) Key {
	return Key{Round: mixBits(uint64(partition<<32 + index))}
}

func (s *testStore) listGroups() []*runGroup {
	return slices.DeleteFunc(slices.Clone(s.manifest.Load().index.groups), func(group *runGroup) bool { return len(group.runs) == 1 })
}

func (s *testStore) waitForGroupFilters() {
	waitUntil(s.t, "each group has a filter", func() bool {
		s.compactorSignal.notify()
		return !slices.ContainsFunc(s.listGroups(), func(group *runGroup) bool { return group.filter.Load() == nil })
	})
}

// writeGroupFilters makes the filter of each group due, and waits for it.
func (s *testStore) writeGroupFilters() {
	for _, group := range s.listGroups() {
		group.missedReadCount.Store(math.MaxInt32)
	}
	s.waitForGroupFilters()
}

func (m *indexModel) verifyAllLookups() {
	for _, written := range m.writes {
		m.verifyLookup(written)
	}
}

func TestLookupsOfRandomRoundsReadOneFilterPerGroup(t *testing.T) {
	const partitionCount, lookupCount = 20, 100
	fileSystem, thresholds := formatMemoryFS(t, 1), partitionLimits
	thresholds.groupSize = 4
	m := newIndexModel(t, 1, openStore(t, "store", fileSystem, &thresholds))
	m.writePartitions(partitionCount, 100, getRandomRoundKey)
	verifyNewKey := func(index int) { m.verifyLookup(modelWrite{key: getRandomRoundKey(partitionCount, index)}) }
	for index := range lookupCount {
		verifyNewKey(index)
	}
	m.store.waitForGroupFilters()
	m.store.closeStore()

	m.store = openStore(t, "store", fileSystem, &thresholds)
	defer m.store.closeStore()
	m.store.waitForGroupFilters()
	runCount := 0
	for index := range lookupCount {
		runCount += countFilesRead(fileSystem, runSuffix, func() { verifyNewKey(index) })
	}
	// The newest partitions are in no group, and a filter has few false positives.
	if limit := lookupCount * (thresholds.groupSize + 1); runCount > limit {
		t.Errorf("%d lookups read %d runs, expected at most %d", lookupCount, runCount, limit)
	}
	m.verifyAllLookups()
	// The deltas of these versions subtract entries that only the filters lead to.
	m.writePartitions(1, partitionCount, func(_, index int) Key { return getRandomRoundKey(index, 0) })
	m.verifySpan(allKeys)
}

func TestRisingRoundsNeedNoGroupFilter(t *testing.T) {
	m := newIndexModel(t, 1, openStore(t, "store", formatMemoryFS(t, 1), &partitionLimits))
	defer m.store.closeStore()
	m.writePartitions(10, 100, func(partition, index int) Key { return Key{Round: uint64(partition*100 + index)} })
	m.verifyAllLookups()
	for _, group := range m.store.listGroups() {
		require.Equal(t, "whether a group has or needs a filter", group.filter.Load() != nil || group.needsFilter(), false)
	}
}

func TestGroupFilterHasTheKeysOfEverySection(t *testing.T) {
	for _, keyCount := range []int{sectionEntryCount / 2, sectionEntryCount + 1} {
		m := newIndexModel(t, 1, openStore(t, "store", formatMemoryFS(t, 1), &partitionLimits))
		m.writePartitions(2, keyCount, getRandomRoundKey)
		group := &runGroup{runs: m.store.manifest.Load().runs}
		created, err := m.store.directory.writeGroupFilter(group, func() error { return nil })
		require.NoError(t, err)
		require.NoError(t, created.file.Close())
		opened, err := m.store.directory.openGroupFilter(created.id)
		require.NoError(t, err)
		var buffer blockBuffer
		for _, written := range m.writes {
			if mayContain, err := opened.mayContain(written.key, readBlocking, &buffer); !mayContain || err != nil {
				t.Fatalf("mayContain(%v) = %t, %v, expected true", written.key, mayContain, err)
			}
		}
		require.NoError(t, opened.file.Close())
		m.store.closeStore()
	}
}

func TestDamagedOrOutdatedGroupFilterChangesNoResult(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	m := newIndexModel(t, 1, openStore(t, "store", fileSystem, &partitionLimits))
	m.writePartitions(6, 50, getRandomRoundKey)
	m.store.writeGroupFilters()
	m.store.closeStore()
	names := fileSystem.findNames(filterSuffix)
	saved := slices.Clone(fileSystem.getFile(names[0]))
	for _, content := range [][]byte{
		nil, saved[:len(saved)-1], make([]byte, len(saved)), fileSystem.getFile(names[1]),
		slices.Concat(make([]byte, filterSectionSize), saved[filterSectionSize:]),
	} {
		fileSystem.setFile(names[0], slices.Clone(content))
		m.store = openStore(t, "store", fileSystem, &partitionLimits)
		waitUntil(t, "the filter is written again", func() bool {
			m.verifyAllLookups()
			m.verifyLookup(modelWrite{key: Key{Round: math.MaxUint64 / 2}})
			m.store.compactorSignal.notify()
			fileSystem.mutex.Lock()
			defer fileSystem.mutex.Unlock()
			file := fileSystem.names[names[0]]
			return file != nil && slices.Equal(file.cache, saved)
		})
		require.Equal(t, "origin", m.store.GetOrigin(), OriginFormatted)
		m.store.closeStore()
	}

	fileSystem.setFile("0123456789abcdef"+filterSuffix, saved)
	m.store = openStore(t, "store", fileSystem, &partitionLimits)
	defer m.store.closeStore()
	m.store.Prune(KeySet{{0, 0, math.MaxUint64}})
	waitUntil(t, "the filters of the pruned groups are removed", func() bool { return len(fileSystem.findNames(filterSuffix)) == 0 })
}

// A footer of five sections has the size of a filter block, which a power loss can leave in its place.
func TestTruncatedGroupFilterDoesNotOpen(t *testing.T) {
	const sectionCount = 7
	fileSystem := newMemoryFS(1)
	directory := &storeDirectory{fs: fileSystem}
	writer := groupFilterWriter{groupFilter: &groupFilter{id: 1}, directory: directory}
	var err error
	writer.file, err = directory.createFile(writer.getName())
	require.NoError(t, err)
	for round := range uint64(sectionCount * sectionEntryCount) {
		require.NoError(t, writer.addKey(Key{Round: round}))
	}
	require.NoError(t, writer.finishFile())
	content := fileSystem.getFile(writer.getName())
	for size := 0; size < len(content); size += filterBlockSize {
		fileSystem.setFile(writer.getName(), content[:size])
		if _, err := directory.openGroupFilter(writer.id); err == nil {
			t.Fatalf("the first %d of %d bytes opened as a filter", size, len(content))
		}
	}
}
