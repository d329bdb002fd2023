package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRoundTripWithDefaults(t *testing.T) {
	directory, load := filepath.Join(t.TempDir(), "node", "data"), newWorkload(1, 100)
	require.NoError(t, Format(directory))
	require.Equal(t, "second Format returns ErrExist", errors.Is(Format(directory), fs.ErrExist), true)
	store := openStore(t, directory, nil, nil)
	require.Equal(t, "origin", store.GetOrigin(), OriginFormatted)
	require.Equal(t, "end", store.GetEnd(), 0)
	_, err := Open(directory, Options{JournalDirectory: t.TempDir()})
	require.Equal(t, "second Open fails", err != nil, true)

	var end Position
	for round, length := range []int{0, 1, sectorSize - headerSize, pageSize - sectorSize - headerSize, pageSize, 2 << 20, 0} {
		next := load.putValue(store, Key{Round: uint64(round)}, length)
		require.Equal(t, "the end rises", next > end && next == store.GetEnd(), true)
		end = next
	}
	require.NoError(t, load.commitPuts(store))
	load.verifyPrefix(store)
	stats := store.GetStats()
	if stats.SyncCount != 1 || stats.DiskBytes < uint64(end) || stats.BytesWritten < uint64(end) || stats.FreeDiskBytes == 0 {
		t.Fatalf("stats = %+v after one batch of %d bytes", stats, end)
	}
	end = load.putValue(store, Key{Space: 1}, 10)
	store.closeStore()

	store = openStore(t, directory, nil, nil)
	defer store.closeStore()
	require.Equal(t, "end after reopening", store.GetEnd(), end)
	require.Equal(t, "Put count after Close", load.verifyPrefix(store), len(load.puts))
}

func TestOversizedValuePanics(t *testing.T) {
	store := openMemoryStore(t, newMemoryFS(1))
	defer store.closeStore()
	defer func() { require.Equal(t, "Put panicked", recover() != nil, true) }()
	store.Put(Key{}, 0, make([]byte, MaxValueSize+1))
}

// mediumLimits lets runs reach several sections.
var mediumLimits = limits{
	scrubInterval:          time.Millisecond,
	segmentSize:            256 << 10,
	partitionSize:          1 << 20,
	groupSize:              3 << 20,
	maxOpenFileCount:       16,
	monitorInterval:        time.Millisecond,
	journalStepSize:        16 << 10,
	initialJournalSize:     64 << 10,
	maxJournalSize:         128 << 10,
	minJournalWrapInterval: time.Second,
	minFlushEntryCount:     1500,
	maxFlushEntryCount:     3000,
	maxReplaySize:          1 << 20,
}

func TestRandomOperationsMatchMap(t *testing.T) {
	t.Parallel()
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 12000)
	for restart := range uint64(4) {
		store := openStore(t, "store", fileSystem, &mediumLimits)
		load.adoptPrefix(store)
		store.Prune(load.pruned)
		latest := load.getLatest(len(load.puts))
		stopReader := startLogReader(t, store, latest)
		for step := range uint64(20000) {
			key := load.generateKey()
			value, err := store.Get(key)
			require.Equal(t, "error", err, nil)
			if latest[key] == 0 || load.pruned.Contains(key) {
				require.Equal(t, "value is nil", value == nil, true)
			} else if value == nil || !bytes.Equal(value, load.puts[latest[key]-1].value) {
				t.Fatalf("Get(%v) does not return the value of Put %d", key, latest[key])
			}
			load.putValue(store, key, load.random.IntN(100))
			latest[key] = len(load.puts)
			switch {
			case step%4000 == 2000:
				load.pruneThrough(store, Key{Round: restart*3000 + step/8})
			case step%500 == 0:
				require.NoError(t, load.commitPuts(store))
			case load.random.IntN(50) == 0:
				store.Commit()
			}
		}
		fileSystem = fileSystem.simulateCrash(0.7)
		stopReader()
		store.closeStore()
	}
}

// startLogReader copies the log repeatedly. Every copy must hold the expected keys outside space 0.
func startLogReader(t *testing.T, store *testStore, expected map[Key]int) (stop func()) {
	keys := slices.Collect(maps.Keys(expected))
	var group sync.WaitGroup
	var isStopped atomic.Bool
	group.Go(func() {
		for !isStopped.Load() {
			copied, err := store.copyRecords(300)
			if err != nil || slices.ContainsFunc(keys, func(key Key) bool { return key.Space != 0 && copied[key] == nil }) {
				t.Errorf("a concurrent copy lacks a key; error = %v, stats = %+v", err, store.GetStats())
				return
			}
			store.GetStats()
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

func TestScanBetweenAnyTwoBoundaries(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 20)
	store := openMemoryStore(t, fileSystem)
	var all []Summary
	boundaries := []Position{0}
	for range 40 {
		key, length := load.generateKey(), load.random.IntN(700)
		end := load.putValue(store, key, length)
		position := end - headerSize - Position(length)
		all, boundaries = append(all, Summary{Key: key, Fingerprint: uint64(len(load.puts)), Position: position}), append(boundaries, position, end)
		if load.random.IntN(2) == 0 {
			require.NoError(t, store.commitAndWait())
		}
	}
	require.NoError(t, store.rotateAndFlush())
	for _, source := range []string{"memory", "disk"} {
		for i, from := range boundaries {
			for _, to := range boundaries[i:] {
				actual, err := store.scanRange(from, to, 1+load.random.IntN(10))
				expected := slices.DeleteFunc(slices.Clone(all), func(s Summary) bool { return s.Position < from || s.Position >= to })
				if err != nil || !slices.Equal(actual, expected) {
					t.Fatalf("scan of [%d, %d) from %s = %v, %v; expected %v", from, to, source, actual, err, expected)
				}
			}
		}
		summaries, _, err := store.ScanSummaries(nil, 0, store.GetEnd(), 25)
		require.NoError(t, err)
		require.Equal(t, "summary count", len(summaries), 25)
		store.closeStore()
		store = openMemoryStore(t, fileSystem)
	}
	store.closeStore()
}

func TestWrongPositionIsNotCorruption(t *testing.T) {
	fileSystem, load, summaries := buildClosedStore(t, 5)
	store := openMemoryStore(t, fileSystem)
	for _, position := range []Position{summaries[1].Position + 1, store.GetEnd() + 1, math.MaxUint64} {
		_, _, scanErr := store.ScanSummaries(nil, position, store.GetEnd(), 10)
		readErr := store.ReadRecords([]Position{position}, func(Key, []byte) { t.Errorf("position %d was visited", position) })
		if scanErr == nil || readErr == nil || errors.Is(errors.Join(scanErr, readErr), ErrCorrupt) {
			t.Errorf("errors for position %d = %v, %v; expected two that are not ErrCorrupt", position, scanErr, readErr)
		}
	}
	store.closeStore()
	verifyCrashImage(t, crashImage{"nothing", fileSystem, load.copyHistory()}, OriginFormatted)
}

func TestPruneFreesLogAndIndexSpace(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 1)
	store := openStore(t, "store", fileSystem, nil)
	for round := range uint64(5000) {
		load.putValue(store, Key{Space: 1, Round: round}, 200)
	}
	require.NoError(t, load.commitPuts(store))
	end := store.GetEnd()
	require.Equal(t, "relocation end before Prune", store.GetRelocationEnd(), 0)
	load.pruneThrough(store, Key{Space: 1, Round: 4499})
	store.waitForPrune(load.pruned)
	require.Equal(t, "relocation end", store.GetRelocationEnd(), store.GetEnd())
	load.verifyPrefix(store)
	fileBytes := 0
	for _, name := range fileSystem.listDataNames() {
		fileBytes += len(fileSystem.getFile(name))
	}
	if limit := int(end) / 8; fileBytes > limit || int(store.GetStats().DiskBytes) > limit {
		t.Fatalf("files have %d bytes and stats are %+v, expected at most %d bytes", fileBytes, store.GetStats(), limit)
	}
	require.NoError(t, store.ReadRecords([]Position{0}, func(Key, []byte) { t.Error("a pruned record was visited") }))
	store.closeStore()

	store = openStore(t, "store", fileSystem, nil)
	defer store.closeStore()
	before := store.GetStats().BytesWritten
	store.Prune(load.pruned)
	require.NoError(t, store.pruner.pruneIfRequested())
	require.Equal(t, "bytes written after repeating Prune", store.GetStats().BytesWritten, before)
	for round, expected := range map[uint64]bool{0: false, 4499: false, 4500: true} {
		_, found, err := store.GetFingerprint(Key{Space: 1, Round: round})
		require.NoError(t, err)
		require.Equal(t, "found", found, expected)
	}
}

func TestPruneRemovesSegmentsBeforeItCopiesTheIndex(t *testing.T) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 1)
	store := openStore(t, "store", fileSystem, nil)
	defer store.closeStore()
	for round := range uint64(100) {
		load.putValue(store, Key{Space: 1, Round: round}, 200)
	}
	require.NoError(t, store.rotateAndFlush())
	hasFreeSpace := false
	fileSystem.mutex.Lock()
	fileSystem.hook = func(operation, name string) error {
		hasFreeSpace = hasFreeSpace || operation == "remove" && strings.HasSuffix(name, ".log")
		if !hasFreeSpace && strings.HasSuffix(name, runSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}
	fileSystem.mutex.Unlock()
	load.pruneThrough(store, Key{Space: 1, Round: 49})
	store.waitForPrune(load.pruned)
	require.NoError(t, store.getFailure())
}

func TestRelocationEndCoversSupersedingRecord(t *testing.T) {
	store := openMemoryStore(t, newMemoryFS(1))
	defer store.closeStore()
	store.Put(Key{Space: 1}, 1, make([]byte, smallLimits.segmentSize))
	require.NoError(t, store.commitAndWait())
	secondEnd := store.Put(Key{Space: 1}, 2, nil)
	store.Prune(KeySet{{0, 0, 1}})
	store.waitForPrune(KeySet{{0, 0, 1}})
	require.NoError(t, store.ReadRecords([]Position{0}, func(Key, []byte) { t.Error("the superseded record was not removed") }))
	require.Equal(t, "relocation end", store.GetRelocationEnd(), secondEnd)
}

func TestRecentIndexGrowsAndShrinks(t *testing.T) {
	t.Parallel()
	index, load := newRecentIndex(0, 24*time.Hour), newWorkload(1, 200000)
	latest := map[Key]uint64{}
	addEntries := func(count int) {
		for range count {
			key := load.generateKey()
			found := index.findLatest(key)
			require.Equal(t, "found", found != nil, latest[key] >= index.window.Load().first)
			if found != nil {
				require.Equal(t, "fingerprint", found.fingerprint, latest[key])
			}
			latest[key] = index.next
			index.addEntry(newEntry(key, index.next, Position(index.next*headerSize), 0))
			index.flushed = index.next
		}
	}
	addEntries((maxRetainedChunkCount + 10) * chunkEntryCount)
	require.Equal(t, "chunk count", len(index.window.Load().chunks), maxRetainedChunkCount)
	index.retention = 0
	addEntries(5 * chunkEntryCount)
	require.Equal(t, "chunk count", len(index.window.Load().chunks), 1)
	require.Equal(t, "table count", len(index.window.Load().tables), 1)
	require.Equal(t, "slot count", len(index.window.Load().tables[0].slots), minSlotCount)
}
