package storage

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func (m *memoryFS) removeDurably(name string) {
	delete(m.names, name)
	delete(m.synced, name)
}

// writePartition writes keys to a segment of their own, which it returns, and then new keys until they complete a partition.
func (m *indexModel) writePartition(keys ...Key) (first segment) {
	start := m.store.manifest.Load().checkpoint
	for _, key := range keys {
		m.applyWrite(key, false)
	}
	require.NoError(m.t, m.store.rotateAndFlush())
	for m.store.GetEnd() < start+smallLimits.partitionSize {
		m.applyWrite(Key{Space: 9, Round: uint64(len(m.writes))}, false)
	}
	require.NoError(m.t, m.store.rotateAndFlush())
	waitUntil(m.t, "the runs are merged", func() bool {
		runs := m.store.manifest.Load().runs
		return runs[len(runs)-1].start == start
	})
	return m.store.manifest.Load().findSegment(start, 0)
}

// buildVersionChain returns a closed store with a version of key in each of versionCount partitions.
// Pruning has deleted the segment of the first version.
func buildVersionChain(t *testing.T, key Key, versionCount int) (fileSystem *memoryFS, m *indexModel, last segment) {
	fileSystem = formatMemoryFS(t, 1)
	m = newIndexModel(t, 1, openMemoryStore(t, fileSystem))
	for range versionCount {
		last = m.writePartition(key)
	}
	m.deleteFirstSegment()
	m.store.closeStore()
	return fileSystem, m, last
}

func TestRepairOfAnySetOfRunsKeepsFingerprints(t *testing.T) {
	t.Parallel()
	original, m, _ := buildVersionChain(t, Key{Space: 1}, 4)
	runs := m.store.manifest.Load().runs
	for mask := range 1 << len(runs) {
		fileSystem := original.simulateCrash(1)
		for i, listed := range runs {
			if mask>>i&1 != 0 {
				fileSystem.removeDurably(listed.getName())
			}
		}
		m.verifyRepair(fileSystem, OriginFormatted)
	}
}

// The last run replaces entries of both lost runs, and the first lost run is rebuilt with another sum.
func TestRepairCorrectsDeltasAfterAllRebuilds(t *testing.T) {
	t.Parallel()
	fileSystem := formatMemoryFS(t, 1)
	m := newIndexModel(t, 1, openMemoryStore(t, fileSystem))
	first, second := Key{Space: 1}, Key{Space: 2}
	m.writePartition(first)
	m.writePartition(second)
	m.writePartition(first, second)
	m.deleteFirstSegment()
	m.store.closeStore()
	for _, listed := range m.store.manifest.Load().runs[:2] {
		fileSystem.removeDurably(listed.getName())
	}
	m.verifyRepair(fileSystem, OriginFormatted)
}

func TestLossOfARecordAndItsRunUncoversNoEntryWithoutARecord(t *testing.T) {
	t.Parallel()
	key := Key{Space: 1}
	fileSystem, m, lost := buildVersionChain(t, key, 2)
	fileSystem.removeDurably(lost.getName())
	fileSystem.removeDurably(m.store.manifest.Load().runs[1].getName())
	m.latest[key] = modelWrite{key: key, version: m.latest[key].version, isTombstone: true}
	m.verifyInterruptedRepair(fileSystem, OriginSalvaged, 0, 1)
}

// A crash during the conversion can leave legacy runs whose whole range is converted.
func TestLossOfLegacyRunsAtEveryStepOfConversion(t *testing.T) {
	t.Parallel()
	fileSystem, m := buildConvertingStore(t, 1)
	var convertedCount int
	for _, image := range collectCrashImages(fileSystem, new(workload), func() { m.verifyConversion(fileSystem) }) {
		stored, err := decodeManifest(image.fileSystem.getFile(manifestName))
		require.NoError(t, err)
		if image.operation != "rename " || !stored.isConverting() {
			continue
		}
		converted, legacy, _ := stored.splitAtLegacyRuns()
		if getIndexedEnd(converted) == getIndexedEnd(legacy) {
			convertedCount++
		}
		image.fileSystem.removeDurably(legacy[0].getName())
		m.verifyRepair(image.fileSystem, OriginFormatted)
	}
	require.Equal(t, "a crash left a converted range with legacy runs", convertedCount > 0, true)
}
