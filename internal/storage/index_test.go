package storage

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/storage/locator"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// partitionLimits makes each rotateAndFlush create a partition.
var partitionLimits = limits{
	segmentSize:        1 << 20,
	journalStepSize:    sectorSize,
	minFlushEntryCount: 1 << 20,
	maxFlushEntryCount: 1 << 20,
	maxReplaySize:      1 << 20,
	partitionSize:      1,
	groupSize:          2,
}

// writePartitions adds partitions with keyCount keys each, and waits for the background work.
func (m *indexModel) writePartitions(partitionCount, keyCount int, getKey func(partition, index int) Key) {
	for partition := range partitionCount {
		for index := range keyCount {
			m.applyWrite(getKey(partition, index), false)
		}
		require.NoError(m.t, m.store.commitAndWait())
		require.NoError(m.t, m.store.rotateAndFlush())
	}
	waitUntil(m.t, "the partitions are in groups", func() bool {
		index := m.store.manifest.Load().index
		regrouped, err := index.regroup(m.store.options.limits)
		return err == nil && len(regrouped.groups) == len(index.groups)
	})
}

func getKeyOfOwnSpace(partition, index int) Key {
	return Key{Space: uint32(partition), Round: uint64(index)}
}

// countFilesRead returns the number of files with suffix from which operation reads.
func countFilesRead(fileSystem *memoryFS, suffix string, operation func()) int {
	names := map[string]bool{}
	fileSystem.mutex.Lock()
	fileSystem.readHook = func(name string, _, _ int64) error {
		if strings.HasSuffix(name, suffix) {
			names[name] = true
		}
		return nil
	}
	fileSystem.mutex.Unlock()
	operation()
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	fileSystem.readHook = nil
	return len(names)
}

func TestQueriesReadOnlyTheRunsConcerned(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	m := newIndexModel(t, 1, openStore(t, "store", fileSystem, &partitionLimits))
	m.writePartitions(40, 100, getKeyOfOwnSpace)
	m.store.closeStore()
	openCount := countFilesRead(fileSystem, runSuffix, func() { m.store = openStore(t, "store", fileSystem, &partitionLimits) })
	defer m.store.closeStore()
	if limit := (2 + maxUnsavedGroupCount) * partitionLimits.groupSize; openCount > limit {
		t.Errorf("Open read %d runs, expected at most %d", openCount, limit)
	}
	require.Equal(t, "files read for a new key, the spaces and a fingerprint of all keys", countFilesRead(fileSystem, "", func() {
		m.verifyLookup(modelWrite{key: Key{Space: 3, Round: 100}})
		m.verifySpaces()
		m.verifySpan(allKeys)
	}), 0)
	require.Equal(t, "runs read for an old key", countFilesRead(fileSystem, runSuffix, func() { m.verifyLookup(m.writes[250]) }), 1)
	require.Equal(t, "files read for a scan of 10 keys", countFilesRead(fileSystem, "", func() {
		page, err := m.store.Scan(nil, Selection{{First: Key{Space: 5}, Last: Key{Space: 5, Round: 9}}}, 0, m.store.known, 100)
		require.NoError(t, err)
		require.Equal(t, "summary count", len(page.Summaries), 10)
		require.Equal(t, "next position", page.Next, m.store.known)
	}), 1)
}

func TestDamagedOrOutdatedGroupFileChangesNoResult(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	m := newIndexModel(t, 1, openStore(t, "store", fileSystem, &partitionLimits))
	m.writePartitions(12, 20, getKeyOfOwnSpace)
	m.store.closeStore()
	saved := slices.Clone(fileSystem.getFile(groupFileName))
	verifyWith := func(content []byte) {
		fileSystem.setFile(groupFileName, content)
		m.store = openStore(t, "store", fileSystem, &partitionLimits)
		require.Equal(t, "origin", m.store.GetOrigin(), OriginFormatted)
		m.verifySpan(allKeys)
		m.verifySpaces()
	}
	for offset := 0; offset < len(saved); offset += 3 {
		flipped := slices.Clone(saved)
		flipped[offset] ^= 1
		for _, content := range [][]byte{flipped, slices.Clone(saved[:offset])} {
			verifyWith(content)
			m.store.closeStore()
		}
	}
	verifyWith(slices.Clone(saved))
	m.pruned = KeySet{{1, 2, math.MaxUint64}}
	m.store.Prune(m.pruned)
	m.store.waitForPrune(m.pruned)
	m.store.closeStore()
	verifyWith(saved)
	m.store.closeStore()
}

func TestScanOfARunExtendsToTheSupersedingRecord(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	m := newIndexModel(t, 1, openStore(t, "store", fileSystem, &partitionLimits))
	m.applyWrite(Key{Round: 99}, false)
	to := m.store.GetEnd()
	m.writePartitions(1, 100, getKeyOfOwnSpace)
	m.store.closeStore()
	store := openStore(t, "store", fileSystem, &partitionLimits)
	defer store.closeStore()
	page, err := store.Scan(nil, Selection{{First: Key{Round: 99}, Last: Key{Round: 99}}}, 0, to, 100)
	require.NoError(t, err)
	require.Equal(t, "summary count", len(page.Summaries), 0)
	require.Equal(t, "MinEnd", page.MinEnd, m.store.known)
}

func TestSplitSpanBalancesItsParts(t *testing.T) {
	for name, getKey := range map[string]func(partition, index int) Key{
		"rising rounds":      func(partition, index int) Key { return Key{Round: uint64(partition*200 + index)} },
		"interleaved rounds": func(partition, index int) Key { return Key{Round: uint64(index*16 + partition)} },
		"random rounds":      func(partition, index int) Key { return Key{Round: mixBits(uint64(partition*200 + index))} },
		"many spaces":        func(partition, index int) Key { return Key{Space: uint32(index), Round: uint64(partition)} },
	} {
		m := newIndexModel(t, 1, openStore(t, "store", formatMemoryFS(t, 1), &partitionLimits))
		m.writePartitions(16, 200, getKey)
		parts, err := m.store.SplitSpan(m.store.known, allKeys, 16)
		require.NoError(t, err)
		if len(parts) != 16 || slices.ContainsFunc(parts, func(part SpanSummary) bool { return part.Count > 400 }) {
			t.Errorf("%s: parts = %v, expected 16 with at most twice the mean count of 200", name, parts)
		}
		m.store.closeStore()
	}
}

func TestGetCachedSearchesFewRuns(t *testing.T) {
	m := newIndexModel(t, 1, openStore(t, "store", formatMemoryFS(t, 1), &partitionLimits))
	defer m.store.closeStore()
	m.writePartitions(maxCachedSearchCount+1, 2, func(partition, index int) Key { return Key{Round: uint64(index*1000 + partition)} })
	current := m.store.manifest.Load()
	var cachedRuns []*run
	for _, listed := range current.runs {
		cached := listed.withFile(cachedFileStub{listed.file})
		_, err := cached.getSpaces(readBlocking)
		require.NoError(t, err)
		cachedRuns = append(cachedRuns, cached)
		_, _, err = runIndex{}.withRuns(cachedRuns).findEntry(Key{Round: 500}, readCached, new(blockBuffer))
		require.Equal(t, "ErrNotCached", errors.Is(err, ErrNotCached), len(cachedRuns) > maxCachedSearchCount)
	}
}

// cachedFileStub is a file that the page cache has entirely.
type cachedFileStub struct{ File }

func (f cachedFileStub) ReadCachedAt(buffer []byte, offset int64) bool {
	_, err := f.ReadAt(buffer, offset)
	return err == nil
}

func TestPrunedPartitionsLeaveTheIndex(t *testing.T) {
	m := newIndexModel(t, 1, openStore(t, "store", formatMemoryFS(t, 1), &partitionLimits))
	defer m.store.closeStore()
	m.writePartitions(20, 100, func(partition, index int) Key {
		if index == 0 {
			return allKeys.Last // Like a node's metadata, this key is in every partition.
		}
		return Key{Space: uint32(partition*100 + index)}
	})
	m.pruned = KeySet{{0, 1899, math.MaxUint64}}
	m.store.Prune(m.pruned)
	waitUntil(t, "19 partitions have become one, and their spaces have left the memory", func() bool {
		current := m.store.manifest.Load()
		return len(current.runs) == 2 && len(current.index.frontiers.base)+len(current.index.frontiers.changed) < 300
	})
	m.verifySpan(allKeys)
}

func TestRebuildAfterSegmentLossNeedsCorrectedDeltas(t *testing.T) {
	m := newIndexModel(t, 1, openStore(t, "store", formatMemoryFS(t, 1), &partitionLimits))
	defer m.store.closeStore()
	m.writePartitions(3, 50, func(_, index int) Key { return Key{Round: uint64(index % 40)} })
	current := m.store.manifest.Load()
	first, second, third := current.runs[0], current.runs[1], current.runs[2]
	builder := runBuilder{directory: m.store.directory, getTimes: getTestTimes, older: current.index, start: second.start, maxSortedCount: 7}
	rebuilt, err := builder.buildRun(current, second.end)
	require.NoError(t, err)
	require.Equal(t, "row of the rebuilt run", (*rebuilt[0].spaces.Load())[0], (*second.spaces.Load())[0])

	// The second partition loses its segment and its run.
	require.Equal(t, "the third run refers to the second", second.start <= third.oldestReplaced && third.oldestReplaced < second.end, true)
	builder = runBuilder{directory: m.store.directory, older: current.index.withRuns([]*run{first, third})}
	corrected, err := builder.correctDeltas(third)
	require.NoError(t, err)
	_, expected := m.summarizeSpan(locator.SpanSpaces(0, 0))
	require.Equal(t, "the uncorrected sum is right", first.sum+third.sum == expected, false)
	require.Equal(t, "corrected sum", first.sum+corrected[0].sum, expected)
	require.Equal(t, "times", (*corrected[0].spaces.Load())[0].times, (*third.spaces.Load())[0].times)
}
