package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// requireLastingFindings checks that no crash during two starts, with or without commits, changes the findings.
func requireLastingFindings(t *testing.T, fileSystem *memoryFS, expected history, expectedFindings Findings) {
	t.Helper()
	load := newWorkload(1, 30)
	load.history = expected
	for _, image := range collectCrashImages(fileSystem, load, func() {
		for _, commitCount := range []int{0, 6} {
			store := openMemoryStore(t, fileSystem)
			require.Equal(t, "findings", store.GetFindings(), expectedFindings)
			load.writeSingleCommits(store, commitCount)
			store.closeStore()
		}
	}) {
		verifyImageWithFindings(t, image, OriginFormatted, expectedFindings)
	}
}

// runStore opens the store, commits, and closes it.
func (w *workload) runStore(t *testing.T, fileSystem *memoryFS, commitCount int) {
	store := openMemoryStore(t, fileSystem)
	w.writeSingleCommits(store, commitCount)
	store.closeStore()
}

// copyJournals copies the journals of source over those of target, as cp does.
func copyJournals(target, source *memoryFS) {
	for _, name := range source.listJournalNames() {
		target.setFile(name, source.getFile(name))
	}
}

// The data directory returns to its state at any earlier operation, and the journal stays.
func TestRollbackOfTheDataDirectoryIsNeverSilent(t *testing.T) {
	t.Parallel()
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	images := collectCrashImages(fileSystem, load, func() {
		load.runStore(t, fileSystem, 3)
		store := openMemoryStore(t, fileSystem)
		require.NoError(t, load.runLifecycle(store))
		store.closeStore()
	})
	counts := map[Findings]int{}
	for index, old := range images {
		latest := images[min(index+[]int{5, 22, 90}[index%3], len(images)-1)]
		store := openMemoryStore(t, combineDirectories(old.fileSystem, latest.fileSystem))
		findings, expected := store.GetFindings(), latest.expected
		if counts[findings]++; findings != 0 {
			expected.durableCount = 0
		}
		// A torn write may have destroyed frames that only the old data directory needs. The rest is then salvaged.
		if findings == 0 || store.GetOrigin() != OriginSalvaged {
			require.Equal(t, "origin", store.GetOrigin(), OriginFormatted)
			expected.verifyPrefix(store)
		}
		store.closeStore()
	}
	require.Equal(t, fmt.Sprint("stores were both completed and stale: ", counts), len(counts) == 2 && counts[0] > 0 && counts[JournalMismatched] > 0, true)
}

// The journal returns to its state at any earlier operation. A checkpoint since then reveals that, and keeps its records.
func TestRollbackOfTheJournalLosesNoCheckpoint(t *testing.T) {
	t.Parallel()
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	images := collectCrashImages(fileSystem, load, func() {
		store := openMemoryStore(t, fileSystem)
		require.NoError(t, load.runLifecycle(store))
		store.closeStore()
	})
	mismatchCount := 0
	for _, old := range images {
		store := openMemoryStore(t, combineDirectories(fileSystem, old.fileSystem))
		if old.expected.durableCount < len(load.puts) && len(old.expected.puts) < len(load.puts) {
			mismatchCount++
			require.Equal(t, "findings", store.GetFindings(), JournalMismatched|JournalObsolete)
		}
		require.Equal(t, "count of Puts", load.verifyPrefix(store), len(load.puts))
		store.closeStore()
	}
	require.Equal(t, "most journals were too old", 2*mismatchCount > len(images), true)
}

func TestFindingsLastUntilTheJournalIsReleased(t *testing.T) {
	t.Parallel()
	old, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	load.runStore(t, old, 2)
	oldHistory, latest, booted := load.copyHistory(), old.simulateCrash(1), old.simulateCrash(1)
	load.runStore(t, latest, 2)
	// The booted backup ends at the same position as the latest disk, and then beyond it.
	bootedLoad := newWorkload(2, 30)
	bootedLoad.history = oldHistory
	bootedLoad.runStore(t, booted, 2)
	level, levelHistory := booted.simulateCrash(1), bootedLoad.copyHistory()
	bootedLoad.runStore(t, booted, 2)
	overlayJournals := func(target, source *memoryFS) *memoryFS {
		copyJournals(target, source)
		return target
	}
	for name, scenario := range map[string]struct {
		fileSystem       *memoryFS
		expected         history
		expectedFindings Findings
	}{
		"missing journal":         {combineDirectories(latest, newMemoryFS(1)), load.copyHistory(), JournalMissing},
		"old data":                {combineDirectories(old, latest), oldHistory, JournalMismatched},
		"old journal":             {combineDirectories(latest, old), load.copyHistory(), JournalMismatched | JournalObsolete},
		"booted backup":           {combineDirectories(level, latest), levelHistory, JournalMismatched},
		"booted backup ahead":     {combineDirectories(booted, latest), bootedLoad.copyHistory(), JournalMismatched | JournalObsolete},
		"copied journal":          {overlayJournals(combineDirectories(latest, newMemoryFS(1)), latest), load.copyHistory(), JournalCopied},
		"second, older journal":   {overlayJournals(latest.simulateCrash(1), old), load.copyHistory(), JournalCopied},
		"backup copied over both": {overlayJournals(combineDirectories(old, latest), old), oldHistory, JournalCopied | JournalMismatched},
	} {
		t.Run(name, func(t *testing.T) {
			requireLastingFindings(t, scenario.fileSystem.simulateCrash(1), scenario.expected, scenario.expectedFindings)

			store, image := openMemoryStore(t, scenario.fileSystem), crashImage{"the release", nil, scenario.expected}
			defer store.closeStore()
			for _, image := range collectCrashImages(scenario.fileSystem, &workload{history: scenario.expected}, func() { require.NoError(t, store.ReleaseJournal()) }) {
				journalCount := len(image.fileSystem.listJournalNames())
				reopened := openMemoryStore(t, image.fileSystem)
				findings := reopened.GetFindings()
				require.Equal(t, "the findings outlast the other journals", findings == scenario.expectedFindings || findings == 0 && journalCount == 1, true)
				reopened.closeStore()
			}
			image.fileSystem = scenario.fileSystem.simulateCrash(0)
			require.Equal(t, "count of journals", len(image.fileSystem.listJournalNames()), 1)
			verifyCrashImage(t, image, OriginFormatted)
		})
	}
}

// A second rollback must not erase that the journal was lost.
func TestMissingJournalIsInherited(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	old := fileSystem.simulateCrash(1)
	load.runStore(t, fileSystem, 2)
	fileSystem = combineDirectories(fileSystem, newMemoryFS(1))
	load.runStore(t, fileSystem, 2)
	requireLastingFindings(t, combineDirectories(old, fileSystem), history{}, JournalMissing|JournalMismatched)
}

// An obsolete journal can be ahead of the store, whose positions start again after a refill.
func TestObsoleteJournalIsToldFromOneThatIsAhead(t *testing.T) {
	replaced := formatMemoryFS(t, 1)
	newWorkload(1, 30).runStore(t, replaced, 20)
	fileSystem, load := formatMemoryFS(t, 2), newWorkload(2, 30)
	var copies []*memoryFS
	for range 3 {
		load.runStore(t, fileSystem, 2)
		copies = append(copies, fileSystem.simulateCrash(1))
	}
	getFindings := func(data, journal *memoryFS) Findings {
		store := openMemoryStore(t, combineDirectories(data, journal))
		defer store.closeStore()
		return store.GetFindings()
	}
	damaged := copies[1].simulateCrash(1)
	flipByte(damaged, manifestName, 20)
	require.Equal(t, "intact manifest, later journal", getFindings(copies[1], copies[2]), JournalMismatched)
	require.Equal(t, "damaged manifest, own journal", getFindings(damaged, copies[1]), JournalMismatched)
	require.Equal(t, "damaged manifest, later journal", getFindings(damaged, copies[2]), JournalMismatched|JournalObsolete)
	for name, data := range map[string]*memoryFS{"intact": copies[1], "damaged": damaged} {
		require.Equal(t, name+" manifest, earlier journal", getFindings(data, copies[0]), JournalMismatched|JournalObsolete)
		require.Equal(t, name+" manifest, replaced journal", getFindings(data, replaced), JournalMismatched|JournalObsolete)
	}
	interim := combineDirectories(copies[1], copies[0])
	load.runStore(t, interim, 2)
	require.Equal(t, "findings after a further loss of the data", getFindings(newMemoryFS(1), interim), JournalMismatched|JournalObsolete)
}

func TestLatestDataCanBePutBackUntilTheRelease(t *testing.T) {
	stateKey := Key{Space: 9}
	for name, scenario := range map[string]struct {
		// run uses the stale store after its last Put of stateKey.
		run              func(*workload, *testStore)
		expectedFindings Findings
		expectedValues   [][]byte
		isComplete       bool
	}{
		"holding":  {func(w *workload, s *testStore) { w.writeSingleCommits(s, 1) }, 0, [][]byte{[]byte("second")}, true},
		"copying":  {func(w *workload, s *testStore) { w.writeSingleCommits(s, 20) }, 0, nil, false},
		"released": {func(_ *workload, s *testStore) { require.NoError(t, s.ReleaseJournal()) }, JournalMismatched | JournalObsolete, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
			old := fileSystem.simulateCrash(1)
			load.runStore(t, fileSystem, 2)
			store := openMemoryStore(t, fileSystem)
			load.writeSingleCommits(store, 2)
			latest := fileSystem.simulateCrash(1)
			store.closeStore()

			stale := combineDirectories(old, latest)
			for _, value := range []string{"first", "second"} {
				store = openMemoryStore(t, stale)
				require.Equal(t, "findings", store.GetFindings(), JournalMismatched)
				store.Put(stateKey, 0, []byte(value))
				require.NoError(t, store.commitAndWait())
				if value == "second" {
					scenario.run(newWorkload(2, 30), store)
				}
				store.closeStore()
			}

			store = openMemoryStore(t, combineDirectories(latest, stale))
			defer store.closeStore()
			require.Equal(t, "findings", store.GetFindings(), scenario.expectedFindings)
			values, isComplete := store.ListInterimValues(stateKey)
			require.Equal(t, "interim values", values, scenario.expectedValues)
			require.Equal(t, "isComplete", isComplete, scenario.isComplete)
			if scenario.expectedFindings == 0 {
				require.Equal(t, "count of Puts", load.verifyPrefix(store), len(load.puts))
			}
		})
	}
}

// The stale store writes enough to overwrite every earlier frame, in small commits or in one. The power may fail before any operation.
func TestValueOfTheInterimKeyIsNeverOverwritten(t *testing.T) {
	t.Parallel()
	latest, key := formatMemoryFS(t, 1), Key{Space: 9}
	stale, load := combineDirectories(newMemoryFS(1), latest), newWorkload(1, 30)
	store, err := tryOpenStoreWith(t, "store", Options{FS: stale, limits: &smallLimits, InterimKey: &key})
	require.NoError(t, err)
	for _, value := range []string{"first", "second"} {
		store.Put(key, 0, []byte(value))
		require.NoError(t, store.commitAndWait())
	}
	for _, image := range collectCrashImages(stale, load, func() {
		load.writeSingleCommits(store, 12)
		for range 2 {
			load.putValue(store, Key{}, int(smallLimits.maxJournalSize))
			require.NoError(t, load.commitPuts(store))
		}
		store.closeStore()
	}) {
		returned := openMemoryStore(t, combineDirectories(latest, image.fileSystem))
		values, isComplete := returned.ListInterimValues(key)
		returned.closeStore()
		require.Equal(t, "interim values after a crash before "+image.operation, values, [][]byte{[]byte("second")})
		require.Equal(t, "isComplete", isComplete, true)
	}
}

// The journal's volume is not mounted at one start.
func TestJournalCanBePutBackAfterAStartWithoutIt(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openMemoryStore(t, fileSystem)
	load.writeSingleCommits(store, 2)
	crashed := fileSystem.simulateCrash(1)
	store.closeStore()

	unmounted := combineDirectories(crashed, newMemoryFS(1))
	newWorkload(2, 30).runStore(t, unmounted, 1)
	verifyCrashImage(t, crashImage{"nothing", combineDirectories(unmounted, crashed), load.copyHistory()}, OriginFormatted)
}

// After the release the owner may acknowledge commits, which the absent journal lacks.
func TestJournalThatIsPutBackAfterTheReleaseMismatches(t *testing.T) {
	original := formatMemoryFS(t, 1)
	unmounted := combineDirectories(original, newMemoryFS(1))
	store := openMemoryStore(t, unmounted)
	defer store.closeStore()
	require.NoError(t, store.ReleaseJournal())
	verifyImageWithFindings(t, crashImage{"nothing", combineDirectories(unmounted.simulateCrash(0), original), history{}}, OriginFormatted, JournalMismatched|JournalObsolete)
}

func TestSalvagedStoreStillMatchesItsJournal(t *testing.T) {
	fileSystem, load, summaries := buildClosedStore(t, 20)
	store := openMemoryStore(t, fileSystem)
	load.writeSingleCommits(store, 2)
	end, crashed := store.GetEnd(), fileSystem.simulateCrash(1)
	store.closeStore()
	crashed.setFile(corruptionMarkerName, nil)
	flipByte(crashed, crashed.findNames(".log")[0], 4)

	for _, image := range collectCrashImages(crashed, load, func() { store = openMemoryStore(t, crashed) }) {
		reopened := openMemoryStore(t, image.fileSystem)
		require.Equal(t, "findings after a crash before "+image.operation, reopened.GetFindings(), 0)
		reopened.closeStore()
	}
	defer store.closeStore()
	damage := store.GetDamage()
	require.Equal(t, "end of the damage", damage != nil && damage.End == end, true)
	require.Equal(t, "only the first record may be lost", slices.ContainsFunc(damage.Lost, func(lost Summary) bool { return lost != summaries[0] }), false)

	// A stale store has lost more than a salvage can name.
	flipByte(fileSystem, fileSystem.findNames(".log")[0], 4)
	fileSystem.setFile(corruptionMarkerName, nil)
	stale := openMemoryStore(t, combineDirectories(fileSystem, newMemoryFS(1)))
	defer stale.closeStore()
	require.Equal(t, "damage without a journal", stale.GetDamage(), nil)
}
