package storage

import (
	"maps"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// killLocked returns the file system after the death of the process. Its unsynced changes are visible, but not durable.
func (m *memoryFS) killLocked() *memoryFS {
	copies := map[*inode]*inode{nil: nil}
	copyNames := func(names map[string]*inode) map[string]*inode {
		copied := map[string]*inode{}
		for name, node := range names {
			if _, isCopied := copies[node]; !isCopied {
				copies[node] = &inode{cache: slices.Clone(node.cache), disk: slices.Clone(node.disk), dirty: maps.Clone(node.dirty)}
			}
			copied[name] = copies[node]
		}
		return copied
	}
	result := newMemoryFS(m.random.Uint64())
	result.names, result.synced = copyNames(m.names), copyNames(m.synced)
	for _, change := range m.unsynced {
		result.unsynced = append(result.unsynced, copyNames(change))
	}
	return result
}

// verifyKillsAndPowerLosses calls verify on fileSystem, and on what a kill or a power loss before each of
// the file operations of that call leaves. After a kill, the power also fails early in the next call.
func verifyKillsAndPowerLosses(fileSystem *memoryFS, verify func(*memoryFS)) {
	var killed, crashed []*memoryFS
	fileSystem.setHook(func(string, string) error {
		killed, crashed = append(killed, fileSystem.killLocked()), append(crashed, fileSystem.crashLocked(0.5))
		return nil
	})
	verify(fileSystem)
	for _, image := range killed {
		const maxOperationCount = 16
		remainingCount := image.random.IntN(maxOperationCount)
		image.setHook(func(string, string) error {
			if remainingCount--; remainingCount == -1 {
				crashed = append(crashed, image.crashLocked(0.5))
			}
			return nil
		})
		verify(image)
	}
	for _, image := range crashed {
		verify(image)
	}
}

func TestKillAndPowerLossAtEveryOperationOfUpgradeFromVersion3(t *testing.T) {
	t.Parallel()
	fileSystem := formatMemoryFS(t, 1)
	m := newIndexModel(t, 1, openMemoryStore(t, fileSystem))
	for m.store.GetEnd() < smallLimits.partitionSize*3/2 {
		m.writeBatch(40)
	}
	require.NoError(t, m.store.rotateAndFlush())
	m.writeBatch(3)
	running := fileSystem.simulateCrash(1)
	m.store.closeStore()
	downgradeIndex(t, running)
	verifyKillsAndPowerLosses(running, m.verifyConversion)
}

func TestKillAndPowerLossAtEveryOperationOfUpgradeFromVersion2(t *testing.T) {
	t.Parallel()
	fileSystem, load := readVersion2Store(t)
	var expectedSum uint64
	for key, fingerprint := range load.getLatest(len(load.puts)) {
		expectedSum += new(newEntry(key, uint64(fingerprint), 0, 0)).computeHash()
	}
	verifyKillsAndPowerLosses(fileSystem, func(image *memoryFS) {
		store := openMemoryStore(t, image)
		defer store.closeStore()
		require.Equal(t, "origin", store.GetOrigin(), OriginFormatted)
		store.waitForConversion()
		load.verifyPrefix(store)
		summaries, err := store.SummarizeSpans(store.known, []Span{allKeys})
		require.NoError(t, err)
		require.Equal(t, "fingerprint", summaries[0].Fingerprint, expectedSum)
	})
}

// The conversion of this store ends by correcting the deltas of the runs that were flushed since the upgrade.
func TestKillAndPowerLossAtEveryOperationOfConversionAfterARelocation(t *testing.T) {
	t.Parallel()
	fileSystem, m := buildConvertingStore(t, 1)
	verifyKillsAndPowerLosses(fileSystem, m.verifyConversion)
}
