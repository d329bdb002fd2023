package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var batchHeaderKey = Key{Space: 90000}

// putBatch returns the number of Puts before the batch.
func (w *workload) putBatch(store *testStore, recordCount int) (firstIndex int) {
	records := make([]Record, recordCount)
	w.mutex.Lock()
	firstIndex = len(w.puts)
	for index := range records {
		added := put{w.generateKey(), bytes.Repeat([]byte{byte(index)}, w.random.IntN(900))}
		w.puts = append(w.puts, added)
		records[index] = Record{Key: added.key, Fingerprint: uint64(len(w.puts)), Value: added.value}
	}
	w.mutex.Unlock()
	store.PutBatch(batchHeaderKey, records)
	return firstIndex
}

func TestCrashKeepsAllOfABatchOrNone(t *testing.T) {
	t.Parallel()
	const batchCount, recordCount = 3, 20
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 30)
	var firstIndexes []int
	images := collectCrashImages(fileSystem, load, func() {
		store := openMemoryStore(t, fileSystem)
		for index := range batchCount {
			require.NoError(t, load.writeBatches(store, index%2, 5))
			firstIndexes = append(firstIndexes, load.putBatch(store, recordCount))
			require.NoError(t, load.commitPuts(store))
		}
		store.closeStore()
	})
	for index, image := range images {
		verify := func(image crashImage) {
			store := openMemoryStore(t, image.fileSystem)
			defer store.closeStore()
			require.Equal(t, "findings after a crash before "+image.operation, store.GetFindings(), 0)
			require.Equal(t, "origin after a crash before "+image.operation, store.GetOrigin(), OriginFormatted)
			count := image.expected.verifyPrefix(store)
			if slices.ContainsFunc(firstIndexes, func(first int) bool { return first < count && count < first+recordCount }) {
				t.Fatalf("a crash before %s kept %d Puts, and batches of %d start at %v", image.operation, count, recordCount, firstIndexes)
			}
		}
		if index%23 != 0 {
			verify(image)
			continue
		}
		for _, nested := range collectCrashImages(image.fileSystem, &workload{history: image.expected}, func() { verify(image) }) {
			verify(nested)
		}
	}
}

func TestBatchIsWrittenOnceAndItsRollbackIsNoticed(t *testing.T) {
	t.Parallel()
	directory, load := filepath.Join(t.TempDir(), "store"), newWorkload(1, 1<<20)
	thresholds := defaultLimits
	store := openStore(t, directory, nil, &thresholds)
	store.ClearOrigin()
	require.NoError(t, store.ReleaseJournal())
	require.NoError(t, load.writeBatches(store, 2, 5))
	require.NoError(t, store.writeThrough(store.GetEnd()))
	backup, start, writtenSize := copyStoreFiles(t, directory), store.GetEnd(), store.GetStats().BytesWritten
	load.putBatch(store, 4000)
	require.NoError(t, load.commitPuts(store))
	if size, writtenSize := uint64(store.GetEnd()-start), store.GetStats().BytesWritten-writtenSize; writtenSize > size*11/10 {
		t.Errorf("a batch of %d bytes has written %d", size, writtenSize)
	}
	fingerprint, _, err := store.GetFingerprint(batchHeaderKey)
	require.NoError(t, err)
	require.Equal(t, "the header's fingerprint", Position(fingerprint), store.GetEnd())
	require.NoError(t, os.CopyFS(backup+journalDirectorySuffix, os.DirFS(directory+journalDirectorySuffix)))
	store.closeStore()

	store = openStore(t, backup, nil, &thresholds)
	defer store.closeStore()
	require.Equal(t, "JournalMismatched", store.GetFindings()&JournalMismatched, JournalMismatched)
}

func copyStoreFiles(t *testing.T, directory string) (copied string) {
	copied = filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

// readInRanges divides the log at random positions.
func (s *testStore) readInRanges(random *rand.Rand) (records []Record, err error) {
	for from, end := Position(0), s.getDurable(); from < end && err == nil; {
		to := min(from+1+Position(random.IntN(1<<random.IntN(15))), end)
		from, err = s.ReadRange(from, to, func(found Record) {
			found.Value = bytes.Clone(found.Value)
			records = append(records, found)
		})
	}
	return records, err
}

func TestRangesHaveEachRecordOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		load := newWorkload(seed, 30)
		store := openMemoryStore(t, formatMemoryFS(t, seed))
		load.putValue(store, Key{Space: 5}, 9000) // It is longer than the first searches for a record's start.
		require.NoError(t, load.runLifecycle(store))
		expected, err := store.scanRange(0, store.getDurable(), 100)
		require.NoError(t, err)
		expected = slices.DeleteFunc(expected, func(summary Summary) bool {
			return !store.manifest.Load().segments.hasRecord(summary.Position) || load.pruned.Contains(summary.Key)
		})
		actual, err := store.readInRanges(load.random)
		require.NoError(t, err)
		if !slices.EqualFunc(actual, expected, func(found Record, summary Summary) bool {
			return found.Key == summary.Key && found.Fingerprint == summary.Fingerprint && bytes.Equal(found.Value, load.puts[summary.Fingerprint-1].value)
		}) {
			t.Errorf("seed %d: the ranges have %d records, which differ from the %d of a scan", seed, len(actual), len(expected))
		}
		store.closeStore()
	}
}

func TestRangeThatStartsAtDamageReportsIt(t *testing.T) {
	t.Parallel()
	directory, load := filepath.Join(t.TempDir(), "store"), newWorkload(1, 1<<20)
	thresholds := defaultLimits
	store := openStore(t, directory, nil, &thresholds)
	defer store.Close()
	var ends []Position
	for range 40 {
		ends = append(ends, load.putValue(store, load.generateKey(), 500))
	}
	require.NoError(t, store.writeThrough(store.GetEnd()))
	file, err := os.OpenFile(filepath.Join(directory, store.manifest.Load().segments[0].getName()), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0}, int64(ends[20]))
	require.NoError(t, errors.Join(err, file.Close()))
	if _, err := store.ReadRange(ends[20], ends[25], func(Record) {}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}

func TestRangesInsideLargeValuesHaveEachRecordOnce(t *testing.T) {
	t.Parallel()
	thresholds := defaultLimits
	store := openStore(t, filepath.Join(t.TempDir(), "store"), nil, &thresholds)
	defer store.Close()
	var expected, actual []Key
	for index, pattern := range [][]byte{{recordTag}, {0}, {paddingByte}, {1, 2, recordTag | batchEndFlag}} {
		for _, size := range []int{sequentialReadSize + index, 0, 3 * recordSizeEstimate} {
			expected = append(expected, Key{Space: 1, Round: uint64(len(expected))})
			store.Put(expected[len(expected)-1], 0, bytes.Repeat(pattern, size/len(pattern)))
		}
		require.NoError(t, store.writeThrough(store.GetEnd()))
	}
	for from, end := Position(0), store.getDurable(); from < end; {
		var err error
		from, err = store.ReadRange(from, min(from+20_011, end), func(found Record) { actual = append(actual, found.Key) })
		require.NoError(t, err)
	}
	require.Equal(t, "the keys", actual, expected)
}
