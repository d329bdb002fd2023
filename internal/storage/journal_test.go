package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// writeSingleCommits commits count records of 750 bytes, one at a time.
func (w *workload) writeSingleCommits(store *testStore, count int) {
	for range count {
		w.putValue(store, Key{Space: 5, Round: uint64(len(w.puts))}, 750-headerSize)
		require.NoError(store.t, w.commitPuts(store))
	}
}

// The power fails during each sync in turn, of commits and of the recoveries between them, and
// every sector that the sync would have written holds random bytes.
func TestDestroyedSectorsLoseNoDurableRecord(t *testing.T) {
	t.Parallel()
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	var images []crashImage
	for restart := range 6 {
		current := fileSystem
		current.setHook(func(operation, name string) error {
			if operation == "sync" {
				images = append(images, crashImage{"sync of " + name, current.destroyDirtySectors(), load.copyHistory()})
			}
			return nil
		})
		store := openMemoryStore(t, current)
		load.writeSingleCommits(store, 3+restart)
		if restart%2 == 0 {
			require.NoError(t, load.writeBatches(store, 2, 20))
		}
		fileSystem = current.simulateCrash(1)
		store.closeStore()
	}
	for _, image := range images {
		verifyCrashImage(t, image, OriginFormatted)
	}
}

// destroyDirtySectors returns the disk with random bytes in every unsynced sector. It requires m.mutex.
func (m *memoryFS) destroyDirtySectors() *memoryFS {
	result := newMemoryFS(1)
	for name, node := range m.synced {
		disk := setLength(bytes.Clone(node.disk), len(node.cache))
		for i := range disk {
			if node.dirty[i/sectorSize] {
				disk[i] = byte(m.random.Uint32())
			}
		}
		result.setFile(name, disk)
	}
	return result
}

func TestSmallCommitsAreStoredDensely(t *testing.T) {
	t.Parallel()
	const commitCount = 2000
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openStore(t, "store", fileSystem, nil)
	load.writeSingleCommits(store, commitCount)
	require.Equal(t, "sync count", store.GetStats().SyncCount, commitCount)
	load.verifyPrefix(store)
	store.closeStore()
	fileBytes := 0
	for _, name := range fileSystem.findNames("") {
		fileBytes += len(fileSystem.getFile(name))
	}
	// The smallest journal has 48 frames, and each batch has less than a sector of padding.
	if limit := commitCount*750 + (commitCount/48+1)*sectorSize; fileBytes > limit {
		t.Errorf("files have %d bytes, expected at most %d", fileBytes, limit)
	}
}

func TestJournalGrowsWithTheLog(t *testing.T) {
	t.Parallel()
	fileSystem, load, thresholds := formatMemoryFS(t, 1), newWorkload(1, 30), smallLimits
	thresholds.journalStepSize, thresholds.maxJournalSize = sectorSize, 3*sectorSize
	store := openStore(t, "store", fileSystem, &thresholds)
	defer store.closeStore()
	load.putValue(store, Key{}, 2*sectorSize*logBytesPerJournalByte-sectorSize)
	for _, image := range collectCrashImages(fileSystem, load, func() { load.writeSingleCommits(store, 16) }) {
		verifyCrashImage(t, image, OriginFormatted)
	}
	require.Equal(t, "journal size", store.manifest.Load().journal.size, 2*sectorSize)
	load.putValue(store, Key{}, 4*sectorSize*logBytesPerJournalByte)
	load.writeSingleCommits(store, 16)
	require.Equal(t, "journal size", store.manifest.Load().journal.size, thresholds.maxJournalSize)
}

func TestDamagedJournal(t *testing.T) {
	for name, scenario := range map[string]struct {
		damage         func(fileSystem *memoryFS, journalName string)
		expectedOrigin Origin
		expectedRounds string // One character per Put.
	}{
		"last frame":   {func(m *memoryFS, name string) { flipByte(m, name, 2*sectorSize+99) }, OriginFormatted, "++-"},
		"middle frame": {func(m *memoryFS, name string) { flipByte(m, name, sectorSize+99) }, OriginSalvaged, "+-+"},
		"first frame":  {func(m *memoryFS, name string) { flipByte(m, name, 0) }, OriginSalvaged, "-++"},
		"truncated":    {func(m *memoryFS, name string) { m.setFile(name, m.getFile(name)[:sectorSize]) }, OriginSalvaged, "+--"},
		"deleted":      {func(m *memoryFS, name string) { require.NoError(t, m.Remove(name)) }, OriginSalvaged, "---"},
		"no manifest":  {func(m *memoryFS, _ string) { require.NoError(t, m.Remove(manifestName)) }, OriginSalvaged, "+++"},
		"no segment":   {func(m *memoryFS, _ string) { require.NoError(t, m.Remove(m.findNames(".log")[0])) }, OriginSalvaged, "+++"},
	} {
		fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
		store := openMemoryStore(t, fileSystem)
		load.writeSingleCommits(store, 3)
		crashed := fileSystem.simulateCrash(1)
		store.closeStore()
		scenario.damage(crashed, crashed.findNames(journalSuffix)[0])
		for range 2 {
			store = openMemoryStore(t, crashed)
			require.Equal(t, name+": origin", store.GetOrigin(), scenario.expectedOrigin)
			for i, expected := range load.puts {
				value, err := store.Get(expected.key)
				require.NoError(t, err)
				require.Equal(t, name+": has the value", bytes.Equal(value, expected.value), scenario.expectedRounds[i] == '+')
			}
			store.closeStore()
		}
	}
}

// Release bbf142f wrote testdata/version2: rounds 0 to 49 in one commit each, and a torn commit of round 50.
func TestVersion2StoreIsUpgraded(t *testing.T) {
	t.Parallel()
	fileSystem, load := newMemoryFS(1), newWorkload(1, 30)
	paths, err := filepath.Glob("testdata/version2/*")
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		fileSystem.setFile(filepath.Base(path), data)
	}
	for round := range 50 {
		load.puts = append(load.puts, put{Key{Space: 1, Round: uint64(round)}, bytes.Repeat([]byte{byte(round)}, 100+round*7)})
	}
	load.durableCount = len(load.puts)
	for _, image := range collectCrashImages(fileSystem, load, func() {
		for range 2 {
			store := openMemoryStore(t, fileSystem)
			_, found, err := store.GetFingerprint(Key{Space: 1, Round: 50})
			require.Equal(t, "the torn commit is absent", found || err != nil, false)
			load.writeSingleCommits(store, 6)
			store.closeStore()
		}
	}) {
		verifyCrashImage(t, image, OriginFormatted)
	}
	upgraded, err := decodeManifest(fileSystem.getFile(manifestName))
	require.NoError(t, err)
	require.Equal(t, "version", upgraded.version, formatVersion)
}

func TestScrubberVerifiesTheJournal(t *testing.T) {
	fileSystem, load, thresholds := formatMemoryFS(t, 1), newWorkload(1, 30), smallLimits
	thresholds.scrubInterval = testInterval
	store := openStore(t, "store", fileSystem, &thresholds)
	load.writeSingleCommits(store, 2)
	flipByte(fileSystem, fileSystem.findNames(journalSuffix)[0], sectorSize+99)
	require.Equal(t, "the failure is ErrCorrupt", errors.Is(store.waitForFailure(), ErrCorrupt), true)
}
