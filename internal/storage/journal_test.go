package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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
// every sector that the sync would have written holds random bytes. In a journal, that cannot be told from damage.
func TestDestroyedSectorsLoseNoDurableRecord(t *testing.T) {
	t.Parallel()
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	var images []crashImage
	for restart := range 6 {
		current := fileSystem
		current.setHook(func(operation, name string) error {
			if isInJournalDirectory(name) {
				name = "a journal"
			}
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
		if image.operation != "sync of a journal" {
			verifyCrashImage(t, image, OriginFormatted)
			continue
		}
		store := openMemoryStore(t, image.fileSystem)
		require.Equal(t, "findings", store.GetFindings()&^JournalMismatched, 0)
		image.expected.verifyPrefix(store)
		store.closeStore()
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
		result.names[name].times, result.names[name].identity = node.times, node.identity
	}
	return result
}

func TestSmallCommitsAreStoredDensely(t *testing.T) {
	t.Parallel()
	const commitCount = 2000
	thresholds := defaultLimits
	thresholds.checkpointInterval = time.Hour
	fileSystem, load := formatMemoryFSWith(t, 1, &thresholds), newWorkload(1, 30)
	store := openStore(t, "store", fileSystem, &thresholds)
	load.writeSingleCommits(store, commitCount)
	require.Equal(t, "sync count", store.GetStats().SyncCount, commitCount)
	load.verifyPrefix(store)
	store.closeStore()
	fileBytes := 0
	for _, name := range fileSystem.listDataNames() {
		fileBytes += len(fileSystem.getFile(name))
	}
	// Half of the smallest journal has over 48 frames, and each batch has less than a sector of padding.
	if limit := commitCount*750 + (commitCount/48+1)*sectorSize; fileBytes > limit {
		t.Errorf("files have %d bytes, expected at most %d", fileBytes, limit)
	}
}

// countOperations returns the number of writes and syncs that action causes on a journal.
func countOperations(fileSystem *memoryFS, action func()) map[string]int {
	counts := map[string]int{}
	fileSystem.setHook(func(operation, name string) error {
		if isInJournalDirectory(name) && (operation == "write" || operation == "sync") {
			counts[operation]++
		}
		return nil
	})
	action()
	fileSystem.setHook(nil)
	return counts
}

// getJournalSize reads a copy of the disk, because a checkpoint may rename the journal.
func (m *memoryFS) getJournalSize() int64 {
	copied := m.simulateCrash(1)
	return int64(len(copied.getFile(copied.listJournalNames()[0])))
}

// gatedFS blocks the writes to segments while gate is locked.
type gatedFS struct {
	*memoryFS
	gate      sync.Mutex
	freeBytes uint64
}

type gatedFile struct {
	File
	gate *sync.Mutex
}

func (f *gatedFS) Open(path string) (File, error) {
	file, err := f.memoryFS.Open(path)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	return gatedFile{file, &f.gate}, nil
}

func (f *gatedFS) GetFreeBytes(string) (uint64, error) { return f.freeBytes, nil }

func (f gatedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.gate.Lock()
	defer f.gate.Unlock()
	return f.File.WriteAt(data, offset)
}

// The data directory is stalled, so no commit can depend on a sync there. An extension of the journal takes a sync of its own.
func TestCommitOfAnySizeTakesOneSync(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		length  int
		hasRoom bool
	}{{0, true}, {750, true}, {sectorSize, true}, {maxDirectSize / 2, true}, {maxDirectSize, true}, {3 << 20, true}, {MaxValueSize, true}, {maxDirectSize / 4, false}, {3 << 20, false}} {
		length, thresholds, expected := scenario.length, smallLimits, map[string]int{"write": 3, "sync": 2}
		if scenario.hasRoom {
			thresholds.initialJournalSize += computeFrameSize(Position(length))
			expected = map[string]int{"write": 1, "sync": 1}
		}
		fileSystem, load := &gatedFS{memoryFS: formatMemoryFSWith(t, 1, &thresholds), freeBytes: 1 << 40}, newWorkload(1, 30)
		store := openStore(t, "store", fileSystem, nil)
		fileSystem.gate.Lock()
		var dataOperations []string
		counts := map[string]int{}
		fileSystem.setHook(func(operation, name string) error {
			if counts[operation]++; !isInJournalDirectory(name) {
				dataOperations = append(dataOperations, operation+" "+name)
			}
			return nil
		})
		load.putValue(store, Key{}, length)
		require.NoError(t, load.commitPuts(store))
		fileSystem.setHook(nil)
		require.Equal(t, fmt.Sprintf("operations for %d bytes", length), counts, expected)
		require.Equal(t, "operations in the data directory", dataOperations, nil)
		verifyCrashImage(t, crashImage{"nothing", fileSystem.simulateCrash(0), load.copyHistory()}, OriginFormatted)
		fileSystem.gate.Unlock()
		store.closeStore()
	}
}

func TestCheckpointsAddNoSyncToTheJournal(t *testing.T) {
	const commitCount = 100
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openMemoryStore(t, &gatedFS{memoryFS: fileSystem}) // Without free space, the journal is not extended.
	defer store.closeStore()
	counts := countOperations(fileSystem, func() { load.writeSingleCommits(store, commitCount) })
	require.Equal(t, "operations", counts, map[string]int{"write": commitCount, "sync": commitCount})
	require.Equal(t, "checkpoints were written", store.getWrittenEnd() > 0, true)
}

func TestStalledCheckpointDelaysCommitsOnlyWhenTheJournalIsFull(t *testing.T) {
	for freeBytes, expectedSize := range map[uint64]int64{0: smallLimits.initialJournalSize, 1 << 40: smallLimits.maxJournalSize} {
		fileSystem, load := &gatedFS{memoryFS: formatMemoryFS(t, 1), freeBytes: freeBytes}, newWorkload(1, 30)
		thresholds := smallLimits
		thresholds.segmentSize, thresholds.journalStepSize = 1<<20, 0
		store := openStore(t, "store", fileSystem, &thresholds)
		fileSystem.gate.Lock()
		load.writeSingleCommits(store, int((expectedSize-firstFrameOffset)/computeFrameSize(750)))
		for range 3 {
			load.putValue(store, Key{Space: 6}, sectorSize)
		}
		store.Commit()
		time.Sleep(20 * time.Millisecond) // A longer delay can only make the test stricter.
		verifyCrashImage(t, crashImage{"nothing", fileSystem.simulateCrash(0), load.copyHistory()}, OriginFormatted)
		require.Equal(t, "the commit waits", store.getDurable() < store.GetEnd(), true)
		require.Equal(t, "the journal is within its limit", fileSystem.getJournalSize() <= expectedSize, true)
		fileSystem.gate.Unlock()
		require.NoError(t, load.commitPuts(store))
		verifyCrashImage(t, crashImage{"nothing", fileSystem.simulateCrash(0), load.copyHistory()}, OriginFormatted)
		store.closeStore()
	}
}

func TestBusyJournalGrowsUpToItsLimit(t *testing.T) {
	t.Parallel()
	fileSystem, load, thresholds := formatMemoryFS(t, 1), newWorkload(1, 30), smallLimits
	thresholds.minJournalWrapInterval, thresholds.maxJournalSize = time.Hour, 40*sectorSize
	store := openStore(t, "store", fileSystem, &thresholds)
	defer store.closeStore()
	for _, image := range collectCrashImages(fileSystem, load, func() { load.writeSingleCommits(store, 50) }) {
		verifyCrashImage(t, image, OriginFormatted)
	}
	size := fileSystem.getJournalSize()
	// The step that reaches the limit may exceed it, and so may the commit that starts the next checkpoint.
	if limit := thresholds.maxJournalSize + 2*(computeFrameSize(750)+thresholds.journalStepSize); size < thresholds.maxJournalSize || size > limit {
		t.Errorf("the journal has %d bytes, expected %d to %d", size, thresholds.maxJournalSize, limit)
	}
}

func TestStoreStartsAndCommitsOnAFullJournalVolume(t *testing.T) {
	fileSystem, load, thresholds := &gatedFS{memoryFS: formatMemoryFS(t, 1)}, newWorkload(1, 30), smallLimits
	thresholds.minJournalWrapInterval = time.Hour
	fileSystem.setHook(func(operation, name string) error {
		if operation == "create" && isInJournalDirectory(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	for range 2 {
		store := openStore(t, "store", fileSystem, &thresholds)
		load.writeSingleCommits(store, 50)
		store.closeStore()
	}
	require.Equal(t, "size of the journal", fileSystem.getJournalSize(), smallLimits.initialJournalSize)
	verifyCrashImage(t, crashImage{"nothing", fileSystem.memoryFS, load.copyHistory()}, OriginFormatted)
}

// Only a new manifest frees the frame of a start, and a node retries every second.
func TestStartsOnAFullDataVolumeDoNotExtendTheJournal(t *testing.T) {
	fileSystem := formatMemoryFS(t, 1)
	fileSystem.setHook(func(operation, name string) error {
		if operation == "write" && !isInJournalDirectory(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	for range 20 {
		_, err := tryOpenStore(t, "store", fileSystem, &smallLimits)
		require.Equal(t, "Open fails with ENOSPC", errors.Is(err, syscall.ENOSPC), true)
	}
	fileSystem.setHook(nil)
	require.Equal(t, "size of the journal", fileSystem.getJournalSize(), smallLimits.initialJournalSize)
	verifyCrashImage(t, crashImage{"nothing", fileSystem, history{}}, OriginFormatted)
}

// The stalled checkpoint will free only one frame, so the next one must begin while the journal has room for its commit.
func TestSmallStalledCheckpointDoesNotExtendTheJournal(t *testing.T) {
	fileSystem, load, thresholds := &gatedFS{memoryFS: formatMemoryFS(t, 1)}, newWorkload(1, 30), smallLimits
	thresholds.segmentSize = 1 << 20
	store := openStore(t, "store", fileSystem, &thresholds)
	defer store.closeStore()
	fileSystem.gate.Lock()
	store.requestCheckpoint(load.putValue(store, Key{}, 10))
	require.NoError(t, load.commitPuts(store))
	time.AfterFunc(50*time.Millisecond, fileSystem.gate.Unlock) // A longer delay can only make the test stricter.
	load.writeSingleCommits(store, 20)
	require.NoError(t, store.writer.runTask(store.writer.waitForCheckpoint))
	require.Equal(t, "size of the journal", fileSystem.getJournalSize(), smallLimits.initialJournalSize)
}

func TestIdleStoreWritesACheckpoint(t *testing.T) {
	fileSystem, load, thresholds := formatMemoryFS(t, 1), newWorkload(1, 30), smallLimits
	thresholds.monitorInterval = testInterval
	store := openStore(t, "store", fileSystem, &thresholds)
	defer store.closeStore()
	load.writeSingleCommits(store, 1)
	waitUntil(t, "the segment has the commit", func() bool { return store.getWrittenEnd() == store.GetEnd() })
}

func TestFirstCommitAfterAReleaseStartsACheckpoint(t *testing.T) {
	store, load := openMemoryStore(t, newMemoryFS(1)), newWorkload(1, 30)
	defer store.closeStore()
	require.NoError(t, store.ReleaseJournal())
	load.writeSingleCommits(store, 1)
	waitUntil(t, "the segment has the commit", func() bool { return store.getWrittenEnd() == store.GetEnd() })
}

// buildCrashedStore returns a disk whose three commits are only in the journal, and the offsets of their frames.
func buildCrashedStore(t *testing.T) (crashed *memoryFS, load *workload, frameOffsets []int) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	store := openMemoryStore(t, fileSystem)
	for range 3 {
		load.writeSingleCommits(store, 1)
		frameOffsets = append(frameOffsets, int(store.writer.journal.newest.location.start))
	}
	crashed = fileSystem.simulateCrash(1)
	require.Equal(t, "end of the segment", store.getWrittenEnd(), 0)
	store.closeStore()
	return crashed, load, frameOffsets
}

func TestOneDamagedSectorOfTheJournalLosesNothing(t *testing.T) {
	t.Parallel()
	original, load, _ := buildCrashedStore(t)
	name := original.listJournalNames()[0]
	for offset := int64(0); offset < smallLimits.initialJournalSize; offset += sectorSize {
		flipped, unreadable := original.simulateCrash(1), original.simulateCrash(1)
		flipByte(flipped, name, int(offset)+20)
		unreadable.setReadHook(func(readName string, start, end int64) error {
			if readName == name && start < offset+sectorSize && end > offset {
				return syscall.EIO
			}
			return nil
		})
		for _, fileSystem := range []*memoryFS{flipped, unreadable} {
			verifyCrashImage(t, crashImage{"nothing", fileSystem, load.copyHistory()}, OriginFormatted)
		}
		// Open has repaired the header and the size record, so they survive damage to their other copies.
		if offset < firstFrameOffset {
			flipByte(flipped, flipped.listJournalNames()[0], int(offset^sectorSize)+20)
			verifyCrashImage(t, crashImage{"nothing", flipped, load.copyHistory()}, OriginFormatted)
		}
	}
}

func TestDamagedJournal(t *testing.T) {
	original, load, offsets := buildCrashedStore(t)
	name := original.listJournalNames()[0]
	flipBothCopies := func(offset int) func(*memoryFS) {
		return func(m *memoryFS) {
			flipByte(m, name, offset+20)
			flipByte(m, name, offset+sectorSize+20)
		}
	}
	flipSizeRecord := func(m *memoryFS) {
		for offset := sizeRecordOffset; offset < firstFrameOffset; offset += unitSize {
			flipByte(m, name, offset)
		}
	}
	removeFile := func(name string) func(*memoryFS) { return func(m *memoryFS) { require.NoError(t, m.Remove(name)) } }
	for description, scenario := range map[string]struct {
		damage           func(*memoryFS)
		expectedOrigin   Origin
		expectedFindings Findings
		expectedRounds   string // One character per Put.
	}{
		"last frame":   {flipBothCopies(offsets[2]), OriginSalvaged, JournalMismatched, "++-"},
		"size record":  {flipSizeRecord, OriginSalvaged, JournalMismatched, "+++"},
		"middle frame": {flipBothCopies(offsets[1]), OriginSalvaged, JournalMismatched, "+-+"},
		"first frame":  {flipBothCopies(offsets[0]), OriginSalvaged, JournalMismatched, "-++"},
		"header":       {flipBothCopies(0), OriginFormatted, JournalMissing, "---"},
		"truncated":    {func(m *memoryFS) { m.setFile(name, m.getFile(name)[:offsets[1]]) }, OriginSalvaged, JournalMismatched, "+--"},
		"deleted":      {removeFile(name), OriginFormatted, JournalMissing, "---"},
		"no manifest":  {removeFile(manifestName), OriginSalvaged, JournalMismatched, "+++"},
		"no segment":   {removeFile(original.findNames(".log")[0]), OriginSalvaged, 0, "+++"},
	} {
		crashed := original.simulateCrash(1)
		scenario.damage(crashed)
		for range 2 {
			store := openMemoryStore(t, crashed)
			require.Equal(t, description+": origin", store.GetOrigin(), scenario.expectedOrigin)
			require.Equal(t, description+": findings", store.GetFindings(), scenario.expectedFindings)
			for i, expected := range load.puts {
				value, err := store.Get(expected.key)
				require.NoError(t, err)
				require.Equal(t, description+": has the value", bytes.Equal(value, expected.value), scenario.expectedRounds[i] == '+')
			}
			store.closeStore()
		}
	}
}

func TestScrubberVerifiesTheJournal(t *testing.T) {
	fileSystem, load, thresholds := formatMemoryFS(t, 1), newWorkload(1, 30), smallLimits
	thresholds.scrubInterval = testInterval
	store := openStore(t, "store", fileSystem, &thresholds)
	load.writeSingleCommits(store, 2)
	name, location := fileSystem.listJournalNames()[0], store.writer.journal.newest.location
	fileSystem.mutex.Lock()
	clear(fileSystem.names[name].disk[location.start:location.end])
	fileSystem.mutex.Unlock()
	require.Equal(t, "the failure is errJournalChanged", errors.Is(store.waitForFailure(), errJournalChanged), true)
	verifyImageWithFindings(t, crashImage{"nothing", fileSystem, load.copyHistory()}, OriginFormatted, JournalMismatched|JournalObsolete)
}

func TestJournalTakesANewNameAtEachStartCheckpointAndStop(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	names := fileSystem.listJournalNames()
	hasNewName := func() bool { return !slices.Contains(names, fileSystem.listJournalNames()[0]) }
	store := openMemoryStore(t, fileSystem)
	require.Equal(t, "new name after Open", hasNewName(), true)
	names = append(names, fileSystem.listJournalNames()...)
	load.writeSingleCommits(store, 1)
	require.NoError(t, store.writeThrough(store.GetEnd()))
	waitUntil(t, "the checkpoint has renamed the journal", hasNewName)
	names = append(names, fileSystem.listJournalNames()...)
	store.closeStore()
	require.Equal(t, "new name after Close", hasNewName(), true)
	require.Equal(t, "count of journals", len(fileSystem.simulateCrash(0).listJournalNames()), 1)
}

func TestJournalOfAnotherOwnerIsRefusedUnchanged(t *testing.T) {
	fileSystem := newMemoryFS(1)
	store, err := tryOpenStoreWith(t, "store", Options{FS: fileSystem, Owner: []byte("node-1")})
	require.NoError(t, err)
	store.closeStore()
	forbidChanges(t, fileSystem)
	_, err = tryOpenStoreWith(t, "store", Options{FS: fileSystem, Owner: []byte("node-2")})
	foreign, isForeign := errors.AsType[*ForeignJournalError](err)
	require.Equal(t, "the error names the owner", isForeign && string(foreign.Owner) == "node-1", true)
}

func TestJournalDirectoryIsLocked(t *testing.T) {
	options := Options{JournalDirectory: t.TempDir()}
	store, err := Open(t.TempDir(), options)
	require.NoError(t, err)
	defer store.Close()
	_, err = Open(t.TempDir(), options)
	require.Equal(t, "a second Open finds the lock", errors.Is(err, syscall.EWOULDBLOCK), true)
}

// The store keeps its memory, while its journal returns to a later state without a sign in the page cache.
func TestResumedProcessHidesNoLaterFrame(t *testing.T) {
	for name, action := range map[string]func(*testStore) error{
		"commit": func(store *testStore) error {
			store.Put(Key{Space: 7}, 1, nil)
			return store.commitAndWait()
		},
		"checkpoint": func(store *testStore) error { return store.writeThrough(store.GetEnd()) },
		"close":      func(store *testStore) error { return store.Close() },
		"read": func(store *testStore) error {
			if hasLaterFrame, err := store.HasLaterFrame(); !hasLaterFrame || err != nil {
				return err
			}
			return ErrLaterFrame
		},
	} {
		var marker atomic.Uint64
		fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
		store, err := tryOpenStoreWith(t, "store", Options{FS: fileSystem, limits: &smallLimits, GetDisruptionMarker: marker.Load})
		require.NoError(t, err)
		load.writeSingleCommits(store, 1)
		marker.Add(1)
		hasLaterFrame, err := store.HasLaterFrame()
		require.Equal(t, "result after a mere pause", hasLaterFrame || err != nil, false)

		journal, node := *store.writer.journal, fileSystem.names[fileSystem.listJournalNames()[0]]
		later := journal.prepareFrame(journal.newest.base, journal.newest.version.end, nil)
		later.location, _ = journal.findSpace(computeFrameSize(0))
		fileSystem.mutex.Lock()
		copy(node.disk[later.location.start:], journal.encodeFrame(nil, &later, nil))
		expected := bytes.Clone(node.disk)
		fileSystem.mutex.Unlock()
		marker.Add(1)
		require.Equal(t, name+" fails with ErrLaterFrame", errors.Is(action(store), ErrLaterFrame), true)
		_ = store.Close() // It returns the failure.
		require.Equal(t, "the journal is unchanged after the "+name, bytes.Equal(node.disk, expected), true)
	}
}
