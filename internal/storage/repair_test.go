package storage

import (
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// damageKinds damage a file of size bytes, and return the range of offsets that they destroy.
var damageKinds = map[string]func(fileSystem *memoryFS, name string, size int) (start, end int){
	"flipped": func(fileSystem *memoryFS, name string, _ int) (int, int) {
		flipByte(fileSystem, name, 5)
		return 5, 6
	},
	"truncated": func(fileSystem *memoryFS, name string, size int) (int, int) {
		fileSystem.setFile(name, fileSystem.getFile(name)[:20])
		return 20, size
	},
	"removed": func(fileSystem *memoryFS, name string, size int) (int, int) {
		fileSystem.removeDurably(name)
		return 0, size
	},
}

// withLoss returns a copy of the model in which the keys of the entries that overlap lost are absent.
func (m *indexModel) withLoss(entries []entry, lost hole) *indexModel {
	copied := m.withStore(nil)
	for _, latest := range entries {
		if latest.position < lost.end && latest.getEnd() > lost.start {
			write := copied.latest[latest.getKey()]
			write.isTombstone = true
			copied.latest[write.key] = write
		}
	}
	return copied
}

// openRepairingStore opens a store that verifies all of its files.
func openRepairingStore(t *testing.T, fileSystem FS) *testStore {
	thresholds := smallLimits
	thresholds.maxVerifiedSize = defaultLimits.maxVerifiedSize
	return openStore(t, "store", fileSystem, &thresholds)
}

func (m *indexModel) verifyRepair(fileSystem *memoryFS, expectedOrigin Origin) {
	store := openRepairingStore(m.t, fileSystem)
	defer store.closeStore()
	require.Equal(m.t, "origin", store.GetOrigin(), expectedOrigin)
	store.waitForConversion()
	m.withStore(store).verifyEveryKey()
}

// verifyInterruptedRepair is verifyRepair, also after a crash before each operationStride-th file operation
// of Open from the one with index firstOperation.
func (m *indexModel) verifyInterruptedRepair(fileSystem *memoryFS, expectedOrigin Origin, firstOperation, operationStride int) {
	var images []*memoryFS
	index := -1
	fileSystem.setHook(func(string, string) error {
		if index++; index%operationStride == firstOperation {
			images = append(images, fileSystem.crashLocked([]float64{0, 0.5, 1}[len(images)%3]))
		}
		return nil
	})
	openRepairingStore(m.t, &quotaFS{memoryFS: fileSystem}).closeStore()
	fileSystem.setHook(nil)
	for _, image := range append(images, fileSystem) {
		m.verifyRepair(image, expectedOrigin)
	}
}

func TestRepairOfEveryFileMatchesModel(t *testing.T) {
	t.Parallel()
	for kind, applyDamage := range damageKinds {
		for state, buildStore := range map[string]func(*testing.T, uint64) (*memoryFS, *indexModel){"converted": buildModelStore, "converting": buildConvertingStore} {
			t.Run(kind+"/"+state, func(t *testing.T) {
				t.Parallel()
				original, m := buildStore(t, 1)
				var entries []entry
				store := openMemoryStore(t, &quotaFS{memoryFS: original})
				require.NoError(t, store.rotateAndFlush())
				for key := range m.latest {
					latest, _, err := store.findEntry(key, nil, readBlocking, new(blockBuffer))
					require.NoError(t, err)
					entries = append(entries, latest)
				}
				store.closeStore()
				for i, name := range slices.Concat(original.findNames(".log"), original.findNames(runSuffix)) {
					fileSystem, size := original.simulateCrash(1), len(original.getFile(name))
					if size == 0 {
						continue
					}
					start, end := applyDamage(fileSystem, name, size)
					expected, origin := m, getRepairedOrigin(name)
					damaged, isSegment := parseSegmentName(name)
					if isSegment {
						expected = m.withLoss(entries, hole{damaged.base + Position(start), damaged.base + Position(end)})
					}
					const operationStride = 11
					expected.verifyInterruptedRepair(fileSystem, origin, i%operationStride, operationStride)
					// A run that is rebuilt afterwards lacks the lost entries.
					repaired, err := decodeManifest(fileSystem.getFile(manifestName))
					require.NoError(t, err)
					if index := slices.IndexFunc(repaired.runs, func(r *run) bool { return r.end > damaged.base }); isSegment {
						fileSystem.removeDurably(repaired.runs[index].getName())
						expected.verifyRepair(fileSystem, origin)
					}
				}
			})
		}
	}
}

func TestRepairReadsOnlyAffectedSegments(t *testing.T) {
	t.Parallel()
	original, m := buildModelStore(t, 1)
	stored := m.store.manifest.Load()
	for fileName, expectedCount := range map[string]int{
		unknownFileName:              0,
		stored.segments[1].getName(): 1,
		stored.runs[0].getName():     len(stored.selectSegments(0, stored.runs[0].end)),
	} {
		fileSystem, readNames := original.simulateCrash(1), map[string]bool{}
		fileSystem.setFile(getMarkerName(fileName), nil)
		fileSystem.setReadHook(func(name string, _, _ int64) error {
			if strings.HasSuffix(name, ".log") && original.names[name] != nil && name != stored.getActiveSegment().getName() {
				readNames[name] = true
			}
			return nil
		})
		openMemoryStore(t, fileSystem).closeStore()
		require.Equal(t, "segments read for "+getMarkerName(fileName), len(readNames), expectedCount)
		require.Equal(t, "remaining markers", len(fileSystem.findNames(corruptionMarkerName)), 0)
	}
}
