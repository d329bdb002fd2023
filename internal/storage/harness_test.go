package storage

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const (
	testTimeout   = 60 * time.Second
	runSuffix     = ".run"
	journalSuffix = ".journal"
	// The journal directory of a test has the path of the data directory with journalDirectorySuffix.
	journalDirectorySuffix = "-journal"
	memoryJournalDirectory = "store" + journalDirectorySuffix
)

// smallLimits makes a few kilobytes of records reach rotation, flush, merge and eviction.
var smallLimits = limits{
	segmentSize:        12 << 10,
	partitionSize:      40 << 10,
	groupSize:          128 << 10,
	maxOpenFileCount:   4,
	journalStepSize:    4 * sectorSize,
	initialJournalSize: firstFrameOffset + 16*sectorSize,
	maxJournalSize:     firstFrameOffset + 20*sectorSize,
	maxCheckAge:        testTimeout,
	maxChangeDelay:     testTimeout,
	minFlushEntryCount: 16,
	maxFlushEntryCount: 64,
	maxReplaySize:      64 << 10,
	readRetryDelays:    []time.Duration{0, 0, 0},
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// testStore is a Store that exposes its callbacks.
type testStore struct {
	*Store
	t        testing.TB
	reported chan Position // Holds the latest OnDurable argument.
	failures chan error
	known    Position
}

func tryOpenStore(t testing.TB, directory string, fileSystem FS, thresholds *limits) (*testStore, error) {
	return tryOpenStoreWith(t, directory, Options{FS: fileSystem, limits: thresholds})
}

func tryOpenStoreWith(t testing.TB, directory string, options Options) (*testStore, error) {
	result := &testStore{t: t, reported: make(chan Position, 1), failures: make(chan error, 2)}
	options.JournalDirectory = directory + journalDirectorySuffix
	options.OnFailure = func(err error) { result.failures <- err }
	options.OnDurable = func(end Position) {
		select {
		case <-result.reported:
		default:
		}
		result.reported <- end
	}
	var err error
	result.Store, err = Open(directory, options)
	if err != nil {
		return nil, err
	}
	result.known = result.getDurable()
	return result, nil
}

func openStore(t testing.TB, directory string, fileSystem FS, thresholds *limits) *testStore {
	t.Helper()
	store, err := tryOpenStore(t, directory, fileSystem, thresholds)
	require.NoError(t, err)
	return store
}

func openMemoryStore(t testing.TB, fileSystem FS) *testStore {
	t.Helper()
	return openStore(t, "store", fileSystem, &smallLimits)
}

// formatMemoryFS returns an empty store with a journal that has no findings.
func formatMemoryFS(t testing.TB, seed uint64) *memoryFS {
	return formatMemoryFSWith(t, seed, &smallLimits)
}

func formatMemoryFSWith(t testing.TB, seed uint64, thresholds *limits) *memoryFS {
	fileSystem := newMemoryFS(seed)
	require.NoError(t, formatDirectory(fileSystem, "store"))
	store := openStore(t, "store", fileSystem, thresholds)
	require.NoError(t, store.ReleaseJournal())
	store.closeStore()
	return fileSystem
}

// commitAndWait commits as an event loop does. It returns once every Put is reported durable, or with the argument of OnFailure.
func (s *testStore) commitAndWait() error {
	end, start := s.GetEnd(), time.Now()
	for s.SubmitCommit(); s.known < end; {
		select {
		case reported := <-s.reported:
			s.known = max(s.known, reported)
		case err := <-s.failures:
			return err
		default:
			s.known = max(s.known, s.CollectCommit())
			s.SubmitCommit()
			switch elapsed := time.Since(start); {
			case elapsed > testTimeout:
				s.t.Fatalf("position %d was not reported durable", end)
			case elapsed > 100*time.Microsecond:
				time.Sleep(20 * time.Microsecond)
			default:
				runtime.Gosched()
			}
		}
	}
	return nil
}

// waitForPrune returns once the space of expected is freed, or the store has failed.
func (s *testStore) waitForPrune(expected KeySet) {
	waitUntil(s.t, "pruning has finished", func() bool {
		current := s.manifest.Load()
		return slices.Equal(current.pruned, expected) && !current.prunePending || s.getFailure() != nil
	})
}

func (s *testStore) closeStore() {
	s.t.Helper()
	require.NoError(s.t, s.Close())
}

func (s *testStore) scanRange(from, to Position, limit int) (all []Summary, err error) {
	for from < to && err == nil {
		var summaries []Summary
		summaries, from, err = s.ScanSummaries(nil, from, to, limit)
		all = append(all, summaries...)
	}
	return all, err
}

// copyRecords reads the log as a replica does, and returns the last value of each key.
func (s *testStore) copyRecords(limit int) (map[Key][]byte, error) {
	values := map[Key][]byte{}
	for from, to := Position(0), s.getDurable(); from < to; to = max(to, s.GetRelocationEnd()) {
		summaries, next, err := s.ScanSummaries(nil, from, to, limit)
		if err != nil {
			return nil, err
		}
		err = s.ReadRecords(getPositions(summaries), func(key Key, value []byte) { values[key] = bytes.Clone(value) })
		if err != nil {
			return nil, err
		}
		from = next
	}
	return values, nil
}

func getPositions(summaries []Summary) (positions []Position) {
	for _, summary := range summaries {
		positions = append(positions, summary.Position)
	}
	return positions
}

type put struct {
	key   Key
	value []byte
}

// history is the reference model. The fingerprint of puts[i] is i + 1.
type history struct {
	puts         []put
	durableCount int
	pruned       KeySet
}

func (h *history) getLatest(count int) map[Key]int {
	latest := map[Key]int{}
	for i, next := range h.puts[:count] {
		latest[next.key] = i + 1
	}
	return latest
}

// verifyPrefix checks that store holds exactly a prefix of the Puts that includes the durable
// ones, except that pruned keys may be absent. It returns the length of the prefix.
func (h *history) verifyPrefix(store *testStore) int {
	t, count := store.t, h.durableCount
	t.Helper()
	fingerprints := map[Key]int{}
	for key := range h.getLatest(len(h.puts)) {
		fingerprint, found, err := store.GetFingerprint(key)
		require.NoError(t, err)
		require.Equal(t, "found", found, fingerprint != 0)
		fingerprints[key], count = int(fingerprint), max(count, int(fingerprint))
	}
	copied, err := store.copyRecords(7)
	require.NoError(t, err)
	latest := h.getLatest(count)
	for key, fingerprint := range fingerprints {
		value, err := store.Get(key)
		require.NoError(t, err)
		value = bytes.Clone(value) // verifyLookups calls GetCached, which reuses the memory.
		require.Equal(t, "value is nil", value == nil, fingerprint == 0)
		store.verifyLookups(key, uint64(fingerprint), value)
		if fingerprint == 0 && h.pruned.Contains(key) {
			continue
		}
		if fingerprint != latest[key] {
			t.Fatalf("key %v has Put %d, expected %d in a prefix of %d Puts", key, fingerprint, latest[key], count)
		}
		if !bytes.Equal(copied[key], value) || fingerprint > 0 && !bytes.Equal(value, h.puts[fingerprint-1].value) {
			t.Fatalf("key %v: Get or the scan does not return the value of Put %d", key, fingerprint)
		}
	}
	return count
}

// verifyLookups checks that the other ways to read key agree with its fingerprint and value.
func (s *testStore) verifyLookups(key Key, fingerprint uint64, value []byte) {
	copied, err := s.GetCopy(key)
	require.NoError(s.t, err)
	require.Equal(s.t, "GetCopy equals Get", bytes.Equal(copied, value) && (copied == nil) == (value == nil), true)
	isStored, err := s.HasStored(key, fingerprint)
	require.NoError(s.t, err)
	require.Equal(s.t, "HasStored", isStored, value != nil)
	if cached, err := s.GetCached(key); !errors.Is(err, ErrNotCached) {
		require.NoError(s.t, err)
		require.Equal(s.t, "GetCached equals Get", bytes.Equal(cached, copied) && (cached == nil) == (copied == nil), true)
	}
}

// workload applies seeded operations to a store and to a history.
type workload struct {
	mutex sync.Mutex // Lets file system hooks copy the history.
	history
	random     *rand.Rand
	roundCount uint64
}

func newWorkload(seed, roundCount uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 2)), roundCount: roundCount}
}

func (w *workload) copyHistory() history {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return history{puts: slices.Clip(w.puts), durableCount: w.durableCount, pruned: w.pruned}
}

// generateKey mixes dense rounds, rounds spread over 64 bits, and a few frequently overwritten keys.
func (w *workload) generateKey() Key {
	switch round := w.random.Uint64N(w.roundCount); w.random.IntN(8) {
	case 0:
		return Key{Space: math.MaxUint32, Round: math.MaxUint64 - round%2}
	case 1, 2:
		return Key{Space: 70000, Round: mixBits(round)}
	default:
		return Key{Space: w.random.Uint32N(3), Round: round}
	}
}

func (w *workload) putValue(store *testStore, key Key, length int) Position {
	value := make([]byte, length)
	for i := range value {
		value[i] = byte(w.random.Uint32())
	}
	w.mutex.Lock()
	w.puts = append(w.puts, put{key, value})
	w.mutex.Unlock()
	return store.Put(key, uint64(len(w.puts)), value)
}

func (w *workload) commitPuts(store *testStore) error {
	if err := store.commitAndWait(); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.durableCount = len(w.puts)
	return nil
}

func (w *workload) writeBatches(store *testStore, batchCount, maxBatchSize int) error {
	for range batchCount {
		for range 1 + w.random.IntN(maxBatchSize) {
			w.putValue(store, w.generateKey(), w.random.IntN(400))
		}
		if err := w.commitPuts(store); err != nil {
			return err
		}
	}
	return nil
}

func (w *workload) pruneThrough(store *testStore, keys ...Key) {
	w.mutex.Lock()
	for _, key := range keys {
		w.pruned = w.pruned.Union(KeySet{{key.Space, key.Space, key.Round}})
	}
	w.mutex.Unlock()
	store.Prune(w.pruned)
}

// adoptPrefix verifies a recovered store and forgets the Puts that it lost.
func (w *workload) adoptPrefix(store *testStore) {
	count := w.verifyPrefix(store)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.puts, w.durableCount = slices.Clip(w.puts[:count]), count
}
