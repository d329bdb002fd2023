package storage

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// prefetchCountingFS counts the reads inside and outside the last prefetched range of their segment.
type prefetchCountingFS struct {
	*memoryFS
	counterMutex              sync.Mutex
	insideCount, outsideCount int
	maxExcessSize             int64 // The most bytes that were prefetched beyond a read.
}

type prefetchCountingFile struct {
	File
	owner      *prefetchCountingFS
	start, end int64
}

func (c *prefetchCountingFS) Open(path string) (File, error) {
	file, err := c.memoryFS.Open(path)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	return &prefetchCountingFile{File: file, owner: c}, nil
}

func (f *prefetchCountingFile) Prefetch(offset, size int64) {
	f.owner.counterMutex.Lock()
	defer f.owner.counterMutex.Unlock()
	f.start, f.end = offset, offset+size
}

func (f *prefetchCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.owner.counterMutex.Lock()
	if excessSize := f.end - offset - int64(len(buffer)); offset >= f.start && excessSize >= 0 {
		f.owner.insideCount++
		f.owner.maxExcessSize = max(f.owner.maxExcessSize, excessSize)
	} else {
		f.owner.outsideCount++
	}
	f.owner.counterMutex.Unlock()
	return f.File.ReadAt(buffer, offset)
}

// A read of a page that nothing has requested would start the kernel's readahead.
func TestScanPrefetchesABoundedRangeBeforeEachRead(t *testing.T) {
	t.Parallel()
	thresholds := defaultLimits
	thresholds.scrubInterval, thresholds.monitorInterval = 0, 0
	fileSystem := &prefetchCountingFS{memoryFS: formatMemoryFS(t, 1)}
	store := openStore(t, "store", fileSystem, &thresholds)
	for round := uint64(0); store.GetEnd() < 3*scanPrefetchSize; round++ {
		store.Put(Key{Round: round}, 1, make([]byte, 1000))
	}
	require.NoError(t, store.rotateAndFlush())
	store.closeStore()

	store = openStore(t, "store", fileSystem, &thresholds)
	fileSystem.counterMutex.Lock()
	fileSystem.outsideCount = 0
	fileSystem.counterMutex.Unlock()
	for position := Position(0); position < store.known; {
		var err error
		_, position, err = store.scanAllKeys(position, store.known, 256)
		require.NoError(t, err)
	}
	store.closeStore()
	require.Equal(t, "the scan read the log", fileSystem.insideCount > 0, true)
	require.Equal(t, "reads without a prefetch", fileSystem.outsideCount, 0)
	require.Equal(t, "bytes prefetched beyond a read", fileSystem.maxExcessSize, scanPrefetchSize)
}

// accessRecordingFile appends its reads and prefetches to accesses.
type accessRecordingFile struct {
	File
	accesses *[]fileAccess
}

type fileAccess struct {
	isPrefetch   bool
	offset, size int64
}

func (f accessRecordingFile) Prefetch(offset, size int64) {
	*f.accesses = append(*f.accesses, fileAccess{true, offset, size})
}

func (f accessRecordingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*f.accesses = append(*f.accesses, fileAccess{false, offset, int64(len(buffer))})
	return f.File.ReadAt(buffer, offset)
}

func TestReadRecordsPrefetchesBoundedBatchesOfShortReads(t *testing.T) {
	t.Parallel()
	thresholds := defaultLimits
	thresholds.scrubInterval, thresholds.monitorInterval = 0, 0
	store := openStore(t, "store", formatMemoryFS(t, 1), &thresholds)
	defer store.closeStore()
	const stride, sparseCount = 16, 2*prefetchedReadCount + 5
	var dense, sparse []Position
	for round := range uint64(stride * sparseCount) {
		dense = append(dense, store.GetEnd())
		if round%stride == 0 {
			sparse = append(sparse, store.GetEnd())
		}
		store.Put(Key{Round: round}, 1, make([]byte, 800))
	}
	require.NoError(t, store.rotateAndFlush())
	var accesses []fileAccess
	recording := *store.manifest.Load()
	recording.segments = slices.Clone(recording.segments)
	recording.segments[0].file = accessRecordingFile{recording.segments[0].file, &accesses}
	defer store.manifest.Store(store.manifest.Swap(&recording))

	for _, test := range []struct {
		name                                string
		positions                           []Position
		expectedCount, expectedPendingCount int
	}{
		{"sparse", sparse, sparseCount, prefetchedReadCount},
		{"single", sparse[:1], 0, 0},
		{"dense", dense, 0, 0},
	} {
		accesses = nil
		visitedCount, prefetchCount, maxPendingCount := 0, 0, 0
		require.NoError(t, store.ReadRecords(test.positions, func(Key, []byte) { visitedCount++ }))
		var pending []fileAccess
		for _, access := range accesses {
			if access.isPrefetch {
				pending, prefetchCount = append(pending, access), prefetchCount+1
				maxPendingCount = max(maxPendingCount, len(pending))
			} else if len(pending) > 0 {
				require.Equal(t, test.name+": prefetched range", pending[0], fileAccess{true, access.offset, access.size})
				pending = pending[1:]
			}
		}
		require.Equal(t, test.name+": visited records", visitedCount, len(test.positions))
		require.Equal(t, test.name+": prefetches", prefetchCount, test.expectedCount)
		require.Equal(t, test.name+": maximum of pending prefetches", maxPendingCount, test.expectedPendingCount)
	}
}
