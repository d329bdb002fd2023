package storage

import (
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// encodeLegacyRun returns the file of source in format 4.
func encodeLegacyRun(t *testing.T, source *run) (data []byte) {
	var entries []runEntry
	require.NoError(t, mergeRuns([]*run{source}, segmentList{{}}, func(next *runEntry) error {
		entries = append(entries, *next)
		return nil
	}))
	var footer []byte
	for index := range source.sections {
		layout, fence := source.getLayout(index), []byte(nil)
		for leafEntries := range slices.Chunk(entries[index*sectionEntryCount:][:layout.entryCount], leafEntryCount) {
			start := len(data)
			for _, next := range leafEntries {
				data = appendFields(littleEndian.AppendUint32(appendKey(data, next.getKey()), next.valueLength), next.fingerprint, uint64(next.position))
			}
			data, fence = sealBlock(data, start, source.salt, 0), appendKey(fence, leafEntries[0].getKey())
		}
		data, footer = sealBlock(append(data, fence...), len(data), source.salt, 0), append(footer, fence[:keySize]...)
		filters := make([]byte, layout.end-layout.filterOffset)
		require.NoError(t, source.readBytes(readBlocking, filters, layout.filterOffset))
		for block := range slices.Chunk(filters, filterBlockSize) {
			data = sealBlock(append(data, block[:filterSize]...), len(data), source.salt, 0)
		}
	}
	for row := range slices.Chunk(appendSpaceTable(nil, source.spaces), spaceRowSize) {
		footer = append(footer, row[:legacySpaceRowSize]...)
	}
	return sealBlock(append(data, footer...), len(data), source.salt, 0)
}

// makeRunsLegacy gives the runs of a closed store the layout of format 4.
func makeRunsLegacy(t *testing.T, fileSystem *memoryFS) {
	loaded, err := decodeManifest(fileSystem.getFile(manifestName))
	require.NoError(t, err)
	for _, listed := range loaded.runs {
		listed.file = openMemoryFile(t, fileSystem.getFile(listed.getName()))
		require.NoError(t, listed.loadFooter())
		fileSystem.setFile(listed.getName(), encodeLegacyRun(t, listed))
		listed.isLegacy, listed.start, listed.end, listed.logSize = true, 0, loaded.checkpoint, 0
		listed.footerOffset, listed.spanCount = computeSectionsSize(listed.entryCount, legacyLeafFormat), 0
	}
	fileSystem.setFile(manifestName, encodeManifest(loaded))
}

func buildLegacyStore(t *testing.T) (*memoryFS, *workload, []Summary) {
	fileSystem, load, summaries := buildClosedStore(t, 60)
	makeRunsLegacy(t, fileSystem)
	return fileSystem, load, summaries
}

func (s *testStore) waitForConversion() {
	waitUntil(s.t, "the conversion has ended", func() bool { return !s.IsConverting() || s.getFailure() != nil })
}

// The release before the partitioned index wrote version4 and was killed, so only its journal has the last commits.
func TestVersion4OpensWholeAndConverts(t *testing.T) {
	t.Parallel()
	fileSystem, load := loadLegacyStore(t, "version4")
	journals, err := os.ReadDir("testdata/version4-journal")
	require.NoError(t, err)
	data, err := os.ReadFile("testdata/version4-journal/" + journals[0].Name())
	require.NoError(t, err)
	fileSystem.setFile(memoryJournalDirectory+"/"+journals[0].Name(), data)
	for _, image := range collectCrashImages(fileSystem, load, func() {
		store := openMemoryStore(t, fileSystem)
		store.waitForConversion()
		store.closeStore()
	}) {
		verifyImageWithFindings(t, image, OriginFormatted, JournalCopied)
	}
}

func TestConversionSurvivesACrashBeforeEveryOperation(t *testing.T) {
	t.Parallel()
	fileSystem, load, _ := buildLegacyStore(t)
	images := collectCrashImages(fileSystem, load, func() {
		store := openMemoryStore(t, fileSystem)
		require.NoError(t, load.writeBatches(store, 5, 10))
		load.pruneThrough(store, Key{Round: 1000}, Key{Space: 1, Round: 1000})
		store.waitForConversion()
		store.waitForPrune(load.pruned)
		store.closeStore()
	})
	hasPartialImage := false
	for _, image := range images {
		loaded, err := decodeManifest(image.fileSystem.getFile(manifestName))
		require.NoError(t, err)
		converted, _ := loaded.splitAtLegacyRuns()
		hasPartialImage = hasPartialImage || len(converted) > 0
		store := openMemoryStore(t, image.fileSystem)
		require.Equal(t, "origin after a crash before "+image.operation, store.GetOrigin(), OriginFormatted)
		store.waitForConversion()
		image.expected.verifyPrefix(store)
		store.closeStore()
	}
	require.Equal(t, "a crash left a partly converted store", hasPartialImage, true)
}

func TestConversionWaitsForSpaceAndTheStoreWorks(t *testing.T) {
	t.Parallel()
	memory, load, _ := buildLegacyStore(t)
	fileSystem := &fullFS{memoryFS: memory}
	fileSystem.isFull.Store(true)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	unconvertedSize := store.GetStats().UnconvertedBytes
	require.NoError(t, load.writeBatches(store, 20, 20))
	require.NoError(t, errors.Join(store.rotateAndFlush(), store.compactor.convertPartition()))
	load.verifyPrefix(store)
	require.Equal(t, "nothing is converted", unconvertedSize > 0 && store.GetStats().UnconvertedBytes == unconvertedSize, true)
	spaces, err := store.ListSpaces(0, 0)
	require.NoError(t, err)
	require.Equal(t, "the times are unknown", spaces[0].Times.IsUnknown(), true)

	fileSystem.isFull.Store(false)
	load.writeSingleCommits(store, 1)
	require.NoError(t, store.rotateAndFlush())
	store.waitForConversion()
	require.Equal(t, "unconverted size", store.GetStats().UnconvertedBytes, 0)
	load.verifyPrefix(store)
}

// The file system reports free space, but a quota lets only some writes of runs succeed.
func TestConversionThatFillsTheDiskLeavesNoFileAndNoFailure(t *testing.T) {
	t.Parallel()
	original, load, _ := buildLegacyStore(t)
	for allowedCount := range int64(6) {
		fileSystem := original.simulateCrash(1)
		var writeCount atomic.Int64
		fileSystem.setHook(func(operation, name string) error {
			if operation == "write" && strings.HasSuffix(name, runSuffix) && writeCount.Add(1) > allowedCount {
				return syscall.EDQUOT
			}
			return nil
		})
		store := openMemoryStore(t, fileSystem)
		waitUntil(t, "a write has failed", func() bool { return writeCount.Load() > allowedCount })
		load.verifyPrefix(store)
		require.NoError(t, store.Close())
		require.Equal(t, "runs", fileSystem.findNames(runSuffix), original.findNames(runSuffix))
	}
}

func TestDamageThatTheConversionFindsIsSalvaged(t *testing.T) {
	fileSystem, load, summaries := buildLegacyStore(t)
	flipByte(fileSystem, fileSystem.findNames(".log")[0], 5)
	require.Equal(t, "the conversion finds the damage", errors.Is(openMemoryStore(t, fileSystem).waitForFailure(), ErrCorrupt), true)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	require.Equal(t, "the damage is identified, and the index is new", store.GetDamage() != nil && !store.IsConverting(), true)
	verifySurvivors(t, store, load, summaries[1:])
}

func TestConversionKeepsTheRunsOfAForkPoint(t *testing.T) {
	original, load, _ := buildLegacyStore(t)
	interim := combineDirectories(original, newMemoryFS(1))
	store := openMemoryStore(t, interim)
	refillStore(t, store)
	require.NoError(t, store.compactor.convertPartition())
	verifyCrashImage(t, crashImage{"nothing", combineDirectories(interim, original), load.copyHistory()}, OriginFormatted)
	require.Equal(t, "the store is converting", store.IsConverting(), true)
	require.NoError(t, store.ReleaseJournal())
	store.waitForConversion()
	store.closeStore()
}

func TestConversionRestoresTheTimes(t *testing.T) {
	t.Parallel()
	store := newDatedStore(t, partitionLimits)
	store.putDays(3, 20, 1000)
	expected, err := store.ListSpaces(0, math.MaxUint32)
	require.NoError(t, err)
	store.closeStore()
	makeRunsLegacy(t, store.fileSystem)
	store.open()
	stop := store.startIndexReader(1)
	store.waitForConversion()
	stop()
	actual, err := store.ListSpaces(0, math.MaxUint32)
	require.NoError(t, err)
	require.Equal(t, "summaries", actual, expected)
	store.requireLatestValues()
}
