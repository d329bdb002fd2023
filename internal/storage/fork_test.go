package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// buildStoreWithRuns returns a crashed disk with several segments and runs, whose last commits are only in the journal.
func buildStoreWithRuns(t *testing.T) (crashed *memoryFS, load *workload) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openMemoryStore(t, fileSystem)
	require.NoError(t, load.writeBatches(store, 8, 20))
	require.NoError(t, store.rotateAndFlush())
	store.closeStore()
	store = openMemoryStore(t, fileSystem)
	defer store.closeStore()
	load.writeSingleCommits(store, 2)
	require.Equal(t, "the segments lack a commit", store.getWrittenEnd() < store.GetEnd(), true)
	return fileSystem.simulateCrash(1), load
}

// refillStore writes enough for checkpoints, rotations, flushes and merges, and requests a prune.
func refillStore(t *testing.T, store *testStore) {
	load := newWorkload(2, 30)
	load.pruneThrough(store, Key{Space: 0, Round: 30}, Key{Space: 1, Round: 30}, Key{Space: 2, Round: 30})
	for range 3 {
		require.NoError(t, load.writeBatches(store, 4, 40))
		require.NoError(t, store.rotateAndFlush())
	}
}

// The journal's volume is not mounted, or has an older journal. The power may fail before any operation.
func TestJournalCanBePutBackUntilTheRelease(t *testing.T) {
	t.Parallel()
	for name, substitute := range map[string]*memoryFS{"missing": newMemoryFS(1), "mismatching": formatMemoryFS(t, 2)} {
		t.Run(name, func(t *testing.T) {
			original, load := buildStoreWithRuns(t)
			interim := combineDirectories(original, substitute)
			for _, image := range collectCrashImages(interim, load, func() {
				for _, commitCount := range []int{1, 0, 1} {
					newWorkload(2, 30).runStore(t, interim, commitCount)
				}
				store := openMemoryStore(t, interim)
				refillStore(t, store)
				store.closeStore()
			}) {
				// One more start on the crashed disk precedes the journal's return.
				newWorkload(3, 30).runStore(t, image.fileSystem, 1)
				image.fileSystem = combineDirectories(image.fileSystem, original)
				verifyCrashImage(t, image, OriginFormatted)
			}
		})
	}
}

func TestJournalCanBeMountedOverARunningStore(t *testing.T) {
	original, load := buildStoreWithRuns(t)
	interim := combineDirectories(original, newMemoryFS(1))
	store, interimLoad := openMemoryStore(t, interim), newWorkload(2, 30)
	interimLoad.writeSingleCommits(store, 2)
	require.NoError(t, interim.Remove(interim.listJournalNames()[0]))
	interimLoad.putValue(store, Key{}, 1)
	require.Equal(t, "the commit fails", errors.Is(errors.Join(interimLoad.commitPuts(store), store.Close()), errJournalChanged), true)
	verifyCrashImage(t, crashImage{"nothing", combineDirectories(interim, original), load.copyHistory()}, OriginFormatted)
}

func TestReturnOfTheJournalSurvivesACrashBeforeEveryOperation(t *testing.T) {
	t.Parallel()
	original, load := buildStoreWithRuns(t)
	interim := original
	for range 2 { // Each start loses the journal of the previous one.
		interim = combineDirectories(interim, newMemoryFS(1))
		store := openMemoryStore(t, interim)
		refillStore(t, store)
		store.closeStore()
	}
	returned := combineDirectories(interim, original)
	for _, image := range collectCrashImages(returned, load, func() { load.runStore(t, returned, 2) }) {
		verifyCrashImage(t, image, OriginFormatted)
	}
}

func TestJournalCanBePutBackAfterASalvageWithoutIt(t *testing.T) {
	original, load := buildStoreWithRuns(t)
	interim := combineDirectories(original, newMemoryFS(1))
	interim.setFile(corruptionMarkerName, nil)
	newWorkload(2, 30).runStore(t, interim, 2)
	verifyCrashImage(t, crashImage{"nothing", combineDirectories(interim, original), load.copyHistory()}, OriginSalvaged)
}

func TestJournalThatIsPutBackBesideTheNewOneIsPreferred(t *testing.T) {
	original, load := buildStoreWithRuns(t)
	interim, key := combineDirectories(original, newMemoryFS(1)), Key{Space: 9}
	store := openMemoryStore(t, interim)
	store.Put(key, 0, []byte("interim"))
	store.closeStore()
	returned := combineDirectories(interim, original)
	copyJournals(returned, interim)

	store = openMemoryStore(t, returned)
	defer store.closeStore()
	require.Equal(t, "findings", store.GetFindings(), 0)
	require.Equal(t, "count of Puts", load.verifyPrefix(store), len(load.puts))
	values, _ := store.ListInterimValues(key)
	require.Equal(t, "interim values", values, [][]byte{[]byte("interim")})
}

// An interrupted checkpoint has written a commit that the older journal lacks, although that continues the manifest.
func TestJournalThatIsBehindTheSegmentNeverRevertsTheStore(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openMemoryStore(t, fileSystem)
	old := fileSystem.simulateCrash(1)
	load.writeSingleCommits(store, 1)
	store.closeStore()
	fileSystem.setFile(manifestName, old.getFile(manifestName))
	for start, expectedFindings := range []Findings{JournalMismatched, JournalMismatched | JournalObsolete} {
		fileSystem = combineDirectories(fileSystem, old)
		store = openMemoryStore(t, fileSystem)
		require.Equal(t, fmt.Sprint("findings at start ", start), store.GetFindings(), expectedFindings)
		require.Equal(t, "count of Puts", load.verifyPrefix(store), len(load.puts))
		store.closeStore()
	}
}

func TestReleaseStartsTheDeferredPrune(t *testing.T) {
	original, load := buildStoreWithRuns(t)
	interim := combineDirectories(original, newMemoryFS(1))
	store, firstSegment := openMemoryStore(t, interim), slices.Min(original.findNames(".log"))
	defer store.closeStore()
	load.pruneThrough(store, Key{Space: 0, Round: 30}, Key{Space: 1, Round: 30}, Key{Space: 2, Round: 30})
	require.NoError(t, store.ReleaseJournal())
	store.waitForPrune(load.pruned)
	require.Equal(t, "the first segment remains", slices.Contains(interim.findNames(".log"), firstSegment), false)
}

// The journal of a stale store returns as well, so that the store does not count as having lost it.
func TestInterimJournalCanBePutBack(t *testing.T) {
	original, load := combineDirectories(newMemoryFS(1), formatMemoryFS(t, 1)), newWorkload(1, 30)
	load.runStore(t, original, 2)
	interim := combineDirectories(original, newMemoryFS(1))
	newWorkload(2, 30).runStore(t, interim, 2)
	verifyImageWithFindings(t, crashImage{"nothing", combineDirectories(interim, original), load.copyHistory()}, OriginEmpty, JournalMismatched)
}
