package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// Each fixture has rounds 0 to 49, in one commit each. Release bbf142f wrote version2, which ends with a torn commit
// of round 50. Release e26886b wrote version3 and was killed, so only its journal has the last ten commits.
var legacyFixtures = []string{"version2", "version3"}

func loadLegacyStore(t *testing.T, fixture string) (*memoryFS, *workload) {
	fileSystem, load := newMemoryFS(1), newWorkload(1, 30)
	paths, err := filepath.Glob(filepath.Join("testdata", fixture, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		fileSystem.setFile(filepath.Base(path), data)
	}
	if fixture == "version2" {
		// That release extended a segment with zeros ahead of its records, so the file can overlap the later positions.
		name := fileSystem.findNames(".log")[0]
		fileSystem.setFile(name, setLength(fileSystem.getFile(name), 256<<10))
	}
	for round := range 50 {
		load.puts = append(load.puts, put{Key{Space: 1, Round: uint64(round)}, bytes.Repeat([]byte{byte(round)}, 100+round*7)})
	}
	load.durableCount = len(load.puts)
	return fileSystem, load
}

func TestUpgradeSurvivesACrashBeforeEveryOperation(t *testing.T) {
	t.Parallel()
	for _, fixture := range legacyFixtures {
		fileSystem, load := loadLegacyStore(t, fixture)
		for _, image := range collectCrashImages(fileSystem, load, func() {
			for range 2 {
				store := openMemoryStore(t, fileSystem)
				_, found, err := store.GetFingerprint(Key{Space: 1, Round: 50})
				require.Equal(t, "the torn commit is absent", found || err != nil, false)
				load.writeSingleCommits(store, 6)
				store.closeStore()
			}
		}) {
			verifyImageWithFindings(t, image, OriginFormatted, JournalUpgraded)
		}
		upgraded, err := decodeManifest(fileSystem.getFile(manifestName))
		require.NoError(t, err)
		require.Equal(t, "version", upgraded.version, formatVersion)
		require.Equal(t, "journals", fileSystem.findNames(journalSuffix), fileSystem.listJournalNames())
	}
}

func TestLegacyStoreIsStaleOnceItsUpgradeHasCommitted(t *testing.T) {
	for _, fixture := range legacyFixtures {
		for _, isReleased := range []bool{false, true} {
			fileSystem, load := loadLegacyStore(t, fixture)
			legacy, expected := fileSystem.simulateCrash(1), load.copyHistory()
			store := openMemoryStore(t, fileSystem)
			if isReleased {
				require.NoError(t, store.ReleaseJournal())
			} else {
				load.writeSingleCommits(store, 1)
			}
			requireLastingFindings(t, combineDirectories(legacy, fileSystem), expected, JournalMismatched)
			store.closeStore()
		}
	}
}

// The caller finds that the store belongs to another node, and closes it without a Put.
func TestStartWithoutACommitLeavesNoJournal(t *testing.T) {
	for _, fixture := range legacyFixtures {
		fileSystem, load := loadLegacyStore(t, fixture)
		for _, image := range collectCrashImages(fileSystem, load, func() { load.runStore(t, fileSystem, 0) }) {
			verifyImageWithFindings(t, image, OriginFormatted, JournalUpgraded)
		}
		require.Equal(t, "journals", len(fileSystem.listJournalNames()), 0)
		requireLastingFindings(t, fileSystem, load.copyHistory(), JournalUpgraded)
	}
}

// The first start of this release finds no store, or an old backup.
func TestLatestLegacyStoreCanBePutBackUntilTheRelease(t *testing.T) {
	backup, _ := loadLegacyStore(t, "version3")
	// Without the last frames of its journal, the store is an earlier state.
	journalName := backup.findNames(journalSuffix)[0]
	backup.setFile(journalName, make([]byte, len(backup.getFile(journalName))))
	for name, interim := range map[string]*memoryFS{"empty": newMemoryFS(1), "backup": backup} {
		t.Run(name, func(t *testing.T) {
			latest, load := loadLegacyStore(t, "version3")
			store, key := openMemoryStore(t, interim), Key{Space: 9}
			store.Put(key, 0, bytes.Repeat([]byte{1}, 2*sectorSize))
			require.NoError(t, store.commitAndWait())
			returned := combineDirectories(latest, interim)
			require.NoError(t, store.ReleaseJournal())
			store.closeStore()
			requireLastingFindings(t, combineDirectories(latest, interim), load.copyHistory(), JournalMismatched)

			requireLastingFindings(t, returned.simulateCrash(1), load.copyHistory(), JournalUpgraded)
			for range 2 {
				store = openMemoryStore(t, returned)
				values, _ := store.ListInterimValues(key)
				require.Equal(t, "count of interim values", len(values), 1)
				load.writeSingleCommits(store, 1)
				store.closeStore()
			}
		})
	}
}

// Another node's starts on the store are killed before they refuse it. Its owner has no journal yet.
func TestKilledStartWithoutACommitLeavesTheStoreToItsOwner(t *testing.T) {
	t.Parallel()
	for _, fixture := range legacyFixtures {
		fileSystem, load := loadLegacyStore(t, fixture)
		for _, image := range collectCrashImages(fileSystem, load, func() { load.runStore(t, fileSystem, 0) }) {
			store := openMemoryStore(t, image.fileSystem)
			killed := image.fileSystem.simulateCrash(1)
			store.closeStore()
			image.fileSystem = combineDirectories(killed, newMemoryFS(1))
			verifyImageWithFindings(t, image, OriginFormatted, JournalUpgraded)
			// The other node's own store still belongs with what remains in its journal directory.
			own, _ := loadLegacyStore(t, fixture)
			image.fileSystem = combineDirectories(own, killed)
			verifyImageWithFindings(t, image, OriginFormatted, JournalUpgraded)
		}
	}
}
