package storage

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// As after mv between two volumes, the files are only in the page cache.
func TestOpenMakesACopiedStoreDurable(t *testing.T) {
	original, load, _ := buildClosedStore(t, 20)
	copied := newMemoryFS(2)
	for _, name := range original.findNames("") {
		file, err := copied.Create(name)
		require.NoError(t, err)
		_, err = file.WriteAt(original.getFile(name), 0)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	store := openMemoryStore(t, copied)
	defer store.closeStore()
	verifyImageWithFindings(t, crashImage{"nothing", copied.simulateCrash(0), load.copyHistory()}, OriginFormatted, JournalCopied)
}

// After a failed writeback, ext4 answers direct reads of the unwritten blocks with EIO. Only a write that extends a file has such blocks.
func TestUnreadableSectorsOfAFailedCommitAreATornWrite(t *testing.T) {
	for suffix, valueLength := range map[string]int{".log": 3 * sectorSize, journalSuffix: int(smallLimits.maxJournalSize)} {
		fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 40)
		store := openMemoryStore(t, fileSystem)
		load.writeSingleCommits(store, 2)
		journalNode := fileSystem.names[fileSystem.listJournalNames()[0]]
		var failedNode *inode
		var failedSectors []int64
		fileSystem.setHook(func(operation, name string) error {
			if operation == "truncate" && fileSystem.names[name] == failedNode {
				failedSectors = nil
			}
			if operation != "sync" || !strings.HasSuffix(name, suffix) || failedNode != nil {
				return nil
			}
			failedNode = cmp.Or(fileSystem.names[name], journalNode) // The store has renamed the journal since it opened it.
			for sector := range failedNode.dirty {
				failedSectors = append(failedSectors, int64(sector))
			}
			return syscall.ENOSPC
		})
		fileSystem.setReadHook(func(name string, start, end int64) error {
			isRead := func(sector int64) bool { return start < (sector+1)*sectorSize && end > sector*sectorSize }
			if fileSystem.names[name] == failedNode && slices.ContainsFunc(failedSectors, isRead) {
				return syscall.EIO
			}
			return nil
		})
		load.putValue(store, Key{Space: 9}, valueLength)
		require.Equal(t, "the checkpoint fails", errors.Is(store.writeThrough(store.GetEnd()), syscall.ENOSPC), true)
		require.Equal(t, "Close reports the failure", errors.Is(store.Close(), syscall.ENOSPC), true)

		store = openMemoryStore(t, fileSystem)
		require.Equal(t, "origin after a failed sync of the "+suffix+" file", store.GetOrigin(), OriginFormatted)
		require.Equal(t, "findings", store.GetFindings(), 0)
		load.verifyPrefix(store)
		store.closeStore()
	}
}

func TestDamagedLastBatchIsNoTornWrite(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 40)
	store := openMemoryStore(t, fileSystem)
	for round := range uint64(10) {
		load.putValue(store, Key{Round: round}, 400)
	}
	require.NoError(t, store.writeThrough(store.GetEnd()))
	load.writeSingleCommits(store, 1)
	summaries, err := store.scanRange(0, store.GetEnd(), 100)
	require.NoError(t, err)
	crashed := fileSystem.simulateCrash(1)
	store.closeStore()
	flipByte(crashed, crashed.findNames(".log")[0], headerSize)

	store = openMemoryStore(t, crashed)
	defer store.closeStore()
	require.Equal(t, "origin", store.GetOrigin(), OriginSalvaged)
	verifySurvivors(t, store, load, summaries[1:])
}

func TestLaterOpenKnowsOfASalvage(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 10)
	store := openMemoryStore(t, fileSystem)
	require.Equal(t, "result for an intact store", store.MayHaveBeenSalvaged(), false)
	require.NoError(t, store.Close())
	require.NoError(t, fileSystem.Remove(manifestName))
	store = openMemoryStore(t, fileSystem)
	store.ClearOrigin()
	load.putValue(store, Key{Round: 1}, 400)
	require.NoError(t, load.commitPuts(store))
	require.NoError(t, store.Close())
	store = openMemoryStore(t, fileSystem)
	defer store.closeStore()
	require.Equal(t, "origin", store.GetOrigin(), OriginFormatted)
	require.Equal(t, "result after a salvage", store.MayHaveBeenSalvaged(), true)
}

// The log that a salvaged store joins may give a pruned space to other keys.
func TestSalvageForgetsPrunedRanges(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 10)
	store := openMemoryStore(t, fileSystem)
	load.pruneThrough(store, Key{Round: 1000})
	store.waitForPrune(load.pruned)
	store.closeStore()
	fileSystem.setFile(corruptionMarkerName, nil)

	store = openMemoryStore(t, fileSystem)
	defer store.closeStore()
	store.Put(Key{Round: 5}, 1, []byte("value"))
	value, err := store.Get(Key{Round: 5})
	require.NoError(t, err)
	require.Equal(t, "value in a range that was pruned before the salvage", string(value), "value")
}

// Relocated records would raise the end of the log, which the caller compares with its anchor.
func TestInterruptedPruneResumesOnlyOnRequest(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 40)
	store := openMemoryStore(t, fileSystem)
	var interrupted *memoryFS
	fileSystem.setHook(func(operation, name string) error {
		if interrupted == nil && operation == "remove" && strings.HasSuffix(name, ".log") {
			interrupted = fileSystem.crashLocked(0)
		}
		return nil
	})
	load.pruneThrough(store, Key{Round: 1000})
	store.waitForPrune(load.pruned)
	store.closeStore()

	store = openMemoryStore(t, interrupted)
	defer store.closeStore()
	openedEnd := store.GetEnd()
	require.NoError(t, store.pruner.pruneIfRequested())
	require.Equal(t, "the prune is still pending", store.manifest.Load().prunePending, true)
	require.Equal(t, "end of the log", store.GetEnd(), openedEnd)
	store.Prune(load.pruned)
	store.waitForPrune(load.pruned)
	load.verifyPrefix(store)
}

func TestPutsBeforeClearOriginSurviveTheJournal(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 10)
	fileSystem.setFile(corruptionMarkerName, nil)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	load.writeSingleCommits(store, 1)
	store.ClearOrigin()
	waitUntil(t, "the origin is cleared", func() bool { return store.manifest.Load().origin == OriginFormatted })
	crashed := fileSystem.simulateCrash(1)
	crashed.eraseJournal()
	verifyImageWithFindings(t, crashImage{"nothing", crashed, load.copyHistory()}, OriginFormatted, JournalMissing)
}

func TestRelocatedRecordsSurviveTheJournal(t *testing.T) {
	fileSystem, load, _ := buildClosedStore(t, 40)
	store := openMemoryStore(t, fileSystem)
	var images []*memoryFS
	fileSystem.setHook(func(operation, name string) error {
		if operation == "remove" && strings.HasSuffix(name, ".log") {
			images = append(images, fileSystem.crashLocked(0))
		}
		return nil
	})
	load.pruneThrough(store, Key{Round: 1000}, Key{Space: 1, Round: 1000}, Key{Space: 2, Round: 1000})
	store.waitForPrune(load.pruned)
	store.closeStore()
	require.Equal(t, "several segments were removed", len(images) > 2, true)
	for _, image := range images {
		image.eraseJournal()
		verifyImageWithFindings(t, crashImage{"a removal", image, load.copyHistory()}, OriginFormatted, JournalMissing)
	}
}

func (m *memoryFS) eraseJournal() {
	name := m.findNames(journalSuffix)[0]
	m.setFile(name, make([]byte, len(m.getFile(name))))
}
