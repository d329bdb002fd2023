package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// runLifecycle goes through commits, rotations, flushes, merges and two overlapping prunes.
func (w *workload) runLifecycle(store *testStore) error {
	for _, through := range []Key{{Space: 0, Round: w.roundCount}, {Space: 1, Round: w.roundCount / 2}} {
		if err := w.writeBatches(store, 20-18*int(through.Space), 12); err != nil {
			return err
		}
		w.pruneThrough(store, through)
	}
	store.waitForPrune(w.pruned)
	return w.writeBatches(store, 3, 12)
}

// crashImage is the disk after a crash before one file operation.
type crashImage struct {
	operation  string
	fileSystem *memoryFS
	expected   history
}

// collectCrashImages simulates crashes before every file operation of action.
func collectCrashImages(fileSystem *memoryFS, load *workload, action func()) (images []crashImage) {
	caseCount, isSampled := 0, map[string]bool{}
	fileSystem.setHook(func(operation, name string) error {
		operation += " " + filepath.Ext(name)
		for _, probability := range []float64{0, 0.5, 0.9, 1} {
			if caseCount++; caseCount%caseStride == 0 || !isSampled[operation] {
				images, isSampled[operation] = append(images, crashImage{operation, fileSystem.crashLocked(probability), load.copyHistory()}), true
			}
		}
		return nil
	})
	action()
	fileSystem.setHook(nil)
	return images
}

func verifyCrashImage(t *testing.T, image crashImage, expectedOrigin Origin) {
	verifyImageWithFindings(t, image, expectedOrigin, 0)
}

func verifyImageWithFindings(t *testing.T, image crashImage, expectedOrigin Origin, expectedFindings Findings) {
	store := openMemoryStore(t, image.fileSystem)
	require.Equal(t, "findings after a crash before "+image.operation, store.GetFindings(), expectedFindings)
	require.Equal(t, "origin after a crash before "+image.operation, store.GetOrigin(), expectedOrigin)
	image.expected.verifyPrefix(store)
	store.closeStore()
}

func TestCrashBeforeEveryOperation(t *testing.T) {
	t.Parallel()
	reached := map[string]bool{}
	for seed := range uint64(3) {
		fileSystem, load := formatMemoryFS(t, seed), newWorkload(seed, 30)
		images := collectCrashImages(fileSystem, load, func() {
			store := openMemoryStore(t, fileSystem)
			require.NoError(t, load.runLifecycle(store))
			store.closeStore()
		})
		for _, image := range images {
			reached[image.operation] = true
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			for i, image := range images {
				if i%41 != 0 {
					verifyCrashImage(t, image, OriginFormatted)
					continue
				}
				// A second crash, during the recovery from the first.
				for _, nested := range collectCrashImages(image.fileSystem, &workload{history: image.expected}, func() {
					verifyCrashImage(t, image, OriginFormatted)
				}) {
					verifyCrashImage(t, nested, OriginFormatted)
				}
			}
		})
	}
	for _, operation := range []string{"create .log", "sync .log", "remove .log", "write .journal", "sync .journal", "write .run", "remove .run", "rename ", "rename .journal"} {
		require.Equal(t, "reached "+operation, reached[operation], true)
	}
}

// failOperations fails count consecutive file operations, from the one with index first.
func failOperations(fileSystem *memoryFS, first, count int) (failedCount *int) {
	index, failedCount := -1, new(int)
	fileSystem.setHook(func(string, string) error {
		if index++; index < first || *failedCount == count {
			return nil
		}
		*failedCount++
		return syscall.ENOSPC
	})
	return failedCount
}

func requireInjectedError(t *testing.T, err error) {
	t.Helper()
	if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt)) {
		t.Fatalf("error = %v, expected ENOSPC", err)
	}
}

func retryOpen(t *testing.T, fileSystem *memoryFS) *testStore {
	for {
		store, err := tryOpenStore(t, "store", fileSystem, &smallLimits)
		if err == nil {
			return store
		}
		requireInjectedError(t, err)
	}
}

func TestFailureOfEveryOperation(t *testing.T) {
	t.Parallel()
	for _, failureCount := range []int{1, 4} {
		for first, reached := 0, true; reached; first += caseStride {
			fileSystem, load := formatMemoryFS(t, uint64(first)), newWorkload(uint64(failureCount), 30)
			failedCount := failOperations(fileSystem, first, failureCount)
			store := retryOpen(t, fileSystem)
			failure := load.runLifecycle(store)
			requireInjectedError(t, failure)
			requireInjectedError(t, store.Close())
			if failure != nil {
				require.Equal(t, "further OnFailure calls", len(store.failures), 0)
			}
			reached = *failedCount > 0

			// The page cache survives this restart. What Open returns must survive a power loss too.
			store = retryOpen(t, fileSystem)
			afterOpen := fileSystem.simulateCrash(0)
			load.adoptPrefix(store)
			requireInjectedError(t, store.Close())
			require.Equal(t, "open files", fileSystem.openCount, 0)
			operation := fmt.Sprintf("the recovery from failure %d", first)
			verifyCrashImage(t, crashImage{operation, afterOpen, load.copyHistory()}, OriginFormatted)

			fileSystem.setHook(nil)
			store = openMemoryStore(t, fileSystem)
			require.NoError(t, load.writeBatches(store, 2, 4))
			verifyCrashImage(t, crashImage{operation, fileSystem.simulateCrash(0), load.copyHistory()}, OriginFormatted)
			store.closeStore()
		}
	}
}

func TestNothingIsDurableAfterFailedSync(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	store := openMemoryStore(t, fileSystem)
	fileSystem.setHook(func(operation, _ string) error {
		if operation == "sync" {
			return syscall.EIO
		}
		return nil
	})
	store.Put(Key{Round: 1}, 1, []byte("first"))
	require.Equal(t, "OnFailure reports EIO", errors.Is(store.commitAndWait(), syscall.EIO), true)
	fileSystem.setHook(nil)
	store.Put(Key{Round: 2}, 2, []byte("second"))
	store.Commit()
	require.Equal(t, "Close reports EIO", errors.Is(store.Close(), syscall.EIO), true)
	require.Equal(t, "OnDurable calls", len(store.reported), 0)
	require.Equal(t, "further OnFailure calls", len(store.failures), 0)
}

func TestBlockedSyncBlocksOnlyDurability(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	blocked, release := make(signal, 1), make(chan struct{})
	fileSystem.setHook(func(operation, name string) error {
		if operation == "sync" && strings.HasSuffix(name, journalSuffix) {
			blocked.notify()
			<-release
		}
		return nil
	})
	load.putValue(store, Key{Round: 1}, 100)
	store.Commit()
	<-blocked
	end := load.putValue(store, Key{Round: 2}, 100)
	store.Commit()
	for _, expected := range load.puts {
		value, err := store.Get(expected.key)
		require.NoError(t, err)
		require.Equal(t, "unsynced value", string(value), string(expected.value))
	}
	_, _, err := store.ScanSummaries(nil, 0, end, 10)
	require.Equal(t, "scan of unsynced records fails", err != nil, true)
	require.Equal(t, "OnDurable calls", len(store.reported), 0)
	close(release)
	require.NoError(t, load.commitPuts(store))
	load.verifyPrefix(store)
}

func TestOriginIsClearedOnlyAfterEarlierPuts(t *testing.T) {
	fileSystem, load := newMemoryFS(1), newWorkload(1, 30)
	images := collectCrashImages(fileSystem, load, func() {
		store := openMemoryStore(t, fileSystem)
		require.NoError(t, load.writeBatches(store, 3, 5))
		store.closeStore()
		store = openMemoryStore(t, fileSystem)
		require.Equal(t, "origin after reopening", store.GetOrigin(), OriginEmpty)
		load.putValue(store, Key{Space: 9}, 3000)
		store.ClearOrigin()
		require.Equal(t, "origin after ClearOrigin", store.GetOrigin(), OriginFormatted)
		require.NoError(t, load.commitPuts(store))
		store.closeStore()
	})
	for _, image := range images {
		store := openMemoryStore(t, image.fileSystem)
		if count := image.expected.verifyPrefix(store); count < len(load.puts) {
			require.Equal(t, "origin without the last Put", store.GetOrigin(), OriginEmpty)
		} else if image.expected.durableCount == count {
			require.Equal(t, "origin after OnDurable", store.GetOrigin(), OriginFormatted)
		}
		store.closeStore()
	}
}

// A second Prune arrives while the first removes segments, and a crash then forgets the second.
func TestPruneDeletesOnlyRangesThatAreDurable(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 1000)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	require.NoError(t, load.writeBatches(store, 40, 12))
	load.pruned = KeySet{{0, 1, 1000}}
	var images []crashImage
	fileSystem.setHook(func(operation, name string) error {
		if operation == "remove" && strings.HasSuffix(name, ".log") {
			store.Prune(load.pruned)
			images = append(images, crashImage{operation, fileSystem.crashLocked(0), load.copyHistory()})
		}
		return nil
	})
	store.Prune(KeySet{{0, 0, 1000}})
	store.waitForPrune(load.pruned)
	fileSystem.setHook(nil)
	require.Equal(t, "several segments were removed", len(images) > 2, true)
	for _, image := range images {
		verifyCrashImage(t, image, OriginFormatted)
	}
}

// Two consecutive crashes tear two different batches at the same position, in opposite halves.
func TestTornBatchesDoNotCombine(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	name := fileSystem.findNames(".log")[0]
	for _, keptSector := range []int{1, 0} {
		store := openMemoryStore(t, fileSystem)
		crashed := fileSystem.simulateCrash(0)
		for round := range uint64(2) {
			store.Put(Key{Space: uint32(keptSector), Round: round}, 1, make([]byte, sectorSize-headerSize))
		}
		store.closeStore()
		data := setLength(crashed.getFile(name), 2*sectorSize)
		copy(data[keptSector*sectorSize:], fileSystem.getFile(name)[keptSector*sectorSize:][:sectorSize])
		crashed.setFile(name, data)
		fileSystem = crashed
	}
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	require.Equal(t, "end", store.GetEnd(), 0)
}

func TestOrderOfWritesIsKnownUntilAPrune(t *testing.T) {
	store := openMemoryStore(t, formatMemoryFS(t, 1))
	defer store.closeStore()
	first, second := Key{Space: 1}, Key{Space: 2}
	requireOrder := func(a, b Key, expected bool) {
		t.Helper()
		isBefore, err := store.IsWrittenBefore(a, b)
		require.NoError(t, err)
		require.Equal(t, "IsWrittenBefore", isBefore, expected)
	}
	for _, key := range []Key{second, first, second} {
		store.Put(key, 0, []byte("value"))
	}
	requireOrder(first, second, true)
	requireOrder(second, first, false)
	requireOrder(Key{Space: 3}, second, false)
	store.Commit()
	store.Prune(KeySet{{0, 0, 1000}})
	store.waitForPrune(KeySet{{0, 0, 1000}})
	requireOrder(first, second, false)
}
