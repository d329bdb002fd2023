package storage

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// encodeLegacyRun returns the file of a format 3 run with one section.
func encodeLegacyRun(target *run, entries []runEntry) (data []byte) {
	writer := runWriter{run: target, entries: entries}
	writer.extendFooter()
	writer.encodeSection()
	target.spaceCount = len(writer.spaces)
	appendBlock := func(payload []byte) { data = sealBlock(append(data, payload...), len(data), target.salt, 0) }
	var fence []byte
	for leaf := range slices.Chunk(entries, leafEntryCount) {
		var payload []byte
		for i := range leaf {
			payload = append(payload, appendEntry(nil, &leaf[i].entry, 0)[:legacyEntrySize]...)
		}
		appendBlock(payload)
		fence = appendKey(fence, leaf[0].getKey())
	}
	appendBlock(fence)
	for _, block := range writer.filters {
		appendBlock(block[:])
	}
	footer := appendKey(nil, entries[0].getKey())
	for _, row := range writer.spaces {
		footer = append(footer, appendSpaceTable(nil, spaceTable{row})[:legacySpaceRowSize]...)
	}
	appendBlock(footer)
	return data
}

// downgradeIndex rewrites the runs and the manifest of a store that is not open in format 3.
func downgradeIndex(t *testing.T, fileSystem *memoryFS) {
	stored, err := decodeManifest(fileSystem.getFile(manifestName))
	require.NoError(t, err)
	for i, source := range stored.runs {
		var entries []runEntry
		require.NoError(t, mergeRuns([]*run{source.withFile(&bufferFile{data: fileSystem.getFile(source.getName())})}, func(next *runEntry) error {
			entries = append(entries, *next)
			return nil
		}))
		stored.runs[i] = &run{salt: source.salt, isLegacy: true, end: stored.checkpoint}
		fileSystem.setFile(source.getName(), encodeLegacyRun(stored.runs[i], entries))
	}
	fileSystem.setFile(manifestName, encodeVersion3Manifest(stored))
}

// encodeVersion3Manifest requires that stored has no pruned ranges, whose count is the last field.
func encodeVersion3Manifest(stored *manifest) []byte {
	const fieldSize = 8
	withoutRuns := *stored
	withoutRuns.runs = nil
	data := encodeManifest(&withoutRuns)
	littleEndian.PutUint64(data[len(manifestMagic):], unpartitionedFormatVersion)
	data = littleEndian.AppendUint64(data[:len(data)-2*fieldSize-checksumSize], uint64(len(stored.runs)))
	for _, listed := range stored.runs {
		for _, field := range []uint64{listed.salt, uint64(listed.entryCount), uint64(listed.spaceCount)} {
			data = littleEndian.AppendUint64(data, field)
		}
	}
	return sealBlock(littleEndian.AppendUint64(data, 0), 0, 0, 0)
}

// quotaFS reports freeBytes as its free space, so its zero value suspends a conversion.
type quotaFS struct {
	*memoryFS
	freeBytes atomic.Uint64
}

func (q *quotaFS) GetFreeBytes(string) (uint64, error) { return q.freeBytes.Load(), nil }

func (s *testStore) waitForConversion() {
	waitUntil(s.t, "the conversion has ended", func() bool { return !s.manifest.Load().isConverting() || s.getFailure() != nil })
}

// buildModelStore returns a closed store with several partitions, and its model.
func buildModelStore(t *testing.T, seed uint64) (*memoryFS, *indexModel) {
	fileSystem := formatMemoryFS(t, seed)
	m := newIndexModel(t, seed, openMemoryStore(t, fileSystem))
	for m.store.GetEnd() < 3*smallLimits.partitionSize {
		m.writeBatch(40)
	}
	require.NoError(t, m.store.rotateAndFlush())
	m.store.closeStore()
	return fileSystem, m
}

// withStore returns an independent copy of the model for store.
func (m *indexModel) withStore(store *testStore) *indexModel {
	copied := newIndexModel(m.t, m.random.Uint64(), store)
	copied.writes = slices.Clone(m.writes)
	copied.latest = maps.Clone(m.latest)
	copied.nextRounds = maps.Clone(m.nextRounds)
	copied.pruned = m.pruned
	return copied
}

// verifyEveryKey checks the value of each key, and the range fingerprints.
func (m *indexModel) verifyEveryKey() {
	for _, write := range m.latest {
		m.verifyLookup(write)
	}
	m.verifySpan(allKeys)
	m.verifySpan(m.drawSpan())
}

// deleteFirstSegment relocates the live records of the first segment, as pruning does.
func (m *indexModel) deleteFirstSegment() {
	targets := m.store.manifest.Load().segments[:1]
	require.NoError(m.t, m.store.relocateSegment(targets[0]))
	require.NoError(m.t, m.store.deleteSegments(targets))
}

// buildConvertingStore returns a closed store in which new runs replace legacy entries.
func buildConvertingStore(t *testing.T, seed uint64) (*memoryFS, *indexModel) {
	fileSystem, m := buildModelStore(t, seed)
	downgradeIndex(t, fileSystem)
	m.store = openMemoryStore(t, &quotaFS{memoryFS: fileSystem})
	m.deleteFirstSegment()
	m.writeBatch(10)
	m.store.closeStore()
	return fileSystem, m
}

func TestConversionWaitsForFreeSpace(t *testing.T) {
	t.Parallel()
	fileSystem, m := buildConvertingStore(t, 1)
	quota := &quotaFS{memoryFS: fileSystem}
	m.store = openMemoryStore(t, quota)
	defer m.store.closeStore()
	for _, write := range m.latest {
		m.verifyLookup(write)
	}
	m.verifyScan(Selection{allKeys}, 50)
	_, err := m.store.SummarizeSpans(0, []Span{allKeys})
	require.Equal(t, "the error is ErrConverting", errors.Is(err, ErrConverting), true)
	quota.freeBytes.Store(1 << 20)
	m.writeBatch(10)
	require.NoError(t, m.store.rotateAndFlush())
	m.store.waitForConversion()
	m.verifyEveryKey()
}

func TestConversionDuringPutsAndPrunes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		fileSystem, m := buildConvertingStore(t, seed)
		m.store = openMemoryStore(t, fileSystem)
		for range 10 {
			m.writeBatch(40)
			m.pruneRandomRange()
			m.verifyScan(Selection{m.drawSpan()}, 50)
		}
		m.store.waitForConversion()
		m.verifyEveryKey()
		m.verifyQueries(50)
		m.store.closeStore()
		require.Equal(t, "run file count", len(fileSystem.findNames(runSuffix)), len(m.store.manifest.Load().runs))
	}
}

func (m *indexModel) verifyConversion(fileSystem *memoryFS) {
	store := openMemoryStore(m.t, fileSystem)
	defer store.closeStore()
	require.Equal(m.t, "origin", store.GetOrigin(), OriginFormatted)
	store.waitForConversion()
	m.withStore(store).verifyEveryKey()
}

func TestCrashBeforeEveryOperationOfConversion(t *testing.T) {
	t.Parallel()
	fileSystem, m := buildConvertingStore(t, 1)
	resumedCount := 0
	for _, image := range collectCrashImages(fileSystem, new(workload), func() { m.verifyConversion(fileSystem) }) {
		stored, err := decodeManifest(image.fileSystem.getFile(manifestName))
		require.NoError(t, err)
		if stored.isConverting() && !stored.runs[0].isLegacy {
			resumedCount++
		}
		m.verifyConversion(image.fileSystem)
	}
	require.Equal(t, "a crash kept converted partitions", resumedCount > 0, true)
}

func TestFullDiskAtEveryOperationOfConversion(t *testing.T) {
	t.Parallel()
	original, m := buildConvertingStore(t, 1)
	for first, reached := 0, true; reached; first++ {
		fileSystem := original.simulateCrash(1)
		failedCount := failOperations(fileSystem, first, 1+first%3)
		store := retryOpen(t, fileSystem)
		store.waitForConversion()
		requireInjectedError(t, store.Close())
		require.Equal(t, "open files", fileSystem.openCount, 0)
		reached = *failedCount > 0
		fileSystem.setHook(nil)
		m.verifyConversion(fileSystem)
	}
}
