package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// observedFS counts the calls that look up a segment or run by its name, and lists the scrubbed files.
type observedFS struct {
	*memoryFS
	openedCount, statCount atomic.Int64
	scrubbedNames          chan string // Unless nil, receives the argument of each OpenUncached.
}

func (o *observedFS) Open(path string) (File, error) {
	if strings.HasSuffix(path, ".log") || strings.HasSuffix(path, runSuffix) {
		o.openedCount.Add(1)
	}
	return o.memoryFS.Open(path)
}

func (o *observedFS) GetFileSize(path string) (int64, error) {
	o.statCount.Add(1)
	return o.memoryFS.GetFileSize(path)
}

func (o *observedFS) OpenUncached(path string) (File, error) {
	if o.scrubbedNames != nil {
		o.scrubbedNames <- filepath.Base(path)
	}
	return o.memoryFS.OpenUncached(path)
}

// buildStoreWithSegments returns a closed store in which round i is the only record of segment i.
func buildStoreWithSegments(t *testing.T, segmentCount uint64) (*observedFS, *workload) {
	fileSystem, load := formatMemoryFS(t, 1), newWorkload(1, 1)
	store := openMemoryStore(t, fileSystem)
	for round := range segmentCount {
		load.putValue(store, Key{Round: round}, 100)
		require.NoError(t, load.commitPuts(store))
		require.NoError(t, store.rotateAndFlush())
	}
	store.waitForMerges(fileSystem)
	store.closeStore()
	return &observedFS{memoryFS: fileSystem}, load
}

func (s *testStore) waitForMerges(fileSystem *memoryFS) {
	waitUntil(s.t, "no merge is pending", func() bool {
		current := s.manifest.Load()
		return len(current.selectMergeInputs(s.options.limits)) == 0 && len(fileSystem.findNames(runSuffix)) == len(current.runs)
	})
}

func TestConcurrentReadsKeepFewFilesOpen(t *testing.T) {
	const segmentCount = 100
	fileSystem, load := buildStoreWithSegments(t, segmentCount)
	store := openMemoryStore(t, fileSystem)
	require.Equal(t, "Open opens few files", fileSystem.openedCount.Load() < segmentCount/4, true)
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for _, expected := range load.puts {
				if value, err := store.GetCopy(expected.key); err != nil || !slices.Equal(value, expected.value) {
					t.Errorf("GetCopy(%v) = %x, %v, expected %x", expected.key, value, err, expected.value)
				}
			}
		})
	}
	readers.Wait()
	const otherCount = 4 // The lock, the manifest, and the journal twice.
	require.Equal(t, "open files", fileSystem.openCount, smallLimits.maxOpenFileCount+otherCount)
	store.closeStore()
	require.Equal(t, "open files after Close", fileSystem.openCount, 0)
}

func TestGetCachedOpensNoFile(t *testing.T) {
	fileSystem, load := buildStoreWithSegments(t, 20)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	openedCount := fileSystem.openedCount.Load()
	for _, stored := range load.puts {
		_, err := store.GetCached(stored.key)
		require.Equal(t, "the error is ErrNotCached", errors.Is(err, ErrNotCached), true)
	}
	require.Equal(t, "opened files", fileSystem.openedCount.Load(), openedCount)
}

func TestPoolKeepsTheDescriptorOfUnsyncedWrites(t *testing.T) {
	fileSystem := newMemoryFS(1)
	directory := &storeDirectory{fs: fileSystem, pool: filePool{capacity: 1}}
	readNewFile := func(name string) {
		fileSystem.setFile(name, []byte{1})
		_, err := directory.newPooledFile(name).ReadAt(make([]byte, 1), 0)
		require.NoError(t, err)
	}
	fileSystem.setFile("written", nil)
	written := directory.newPooledFile("written")
	require.NoError(t, directory.writeAt(written, []byte{1}, 0))
	readNewFile("first")
	require.Equal(t, "the file is open before Sync", written.descriptor.Load() != nil, true)
	require.NoError(t, written.Sync())
	readNewFile("second")
	require.Equal(t, "open files after Sync", fileSystem.openCount, 1)
}

func TestPoolLargerThanItsSampleEvictsOnlyUnusedCleanFiles(t *testing.T) {
	const dirtyCount, capacity = 4 * evictionSampleCount, 6 * evictionSampleCount
	fileSystem := &observedFS{memoryFS: newMemoryFS(1)}
	directory := &storeDirectory{fs: fileSystem, pool: filePool{capacity: capacity}}
	addFile := func(name string) *pooledFile {
		fileSystem.setFile(name, []byte{1})
		return directory.newPooledFile(name)
	}
	readFile := func(file *pooledFile) {
		_, err := file.ReadAt(make([]byte, 1), 0)
		require.NoError(t, err)
	}
	var retained []*pooledFile
	for index := range dirtyCount {
		retained = append(retained, addFile(fmt.Sprint("dirty", index)))
		require.NoError(t, directory.writeAt(retained[index], []byte{2}, 0))
	}
	frequent := addFile("frequent.log")
	for index := range 10 * capacity {
		readFile(frequent)
		readFile(addFile(fmt.Sprint("clean", index)))
		require.Equal(t, "open files", fileSystem.openCount, min(dirtyCount+index+2, capacity))
	}
	require.Equal(t, "opens of the frequently read file", fileSystem.openedCount.Load(), 1)
	for _, file := range retained {
		require.Equal(t, file.name+" is open", file.descriptor.Load() != nil, true)
	}
}

func TestMonitorChecksOldFilesInRotation(t *testing.T) {
	const segmentCount = 3 * monitorBatchCount
	fileSystem, _ := buildStoreWithSegments(t, segmentCount)
	store := openMemoryStore(t, fileSystem)
	defer store.closeStore()
	monitor, names := fileMonitor{store: store.Store}, fileSystem.findNames(".log")
	statCount, openedCount := fileSystem.statCount.Load(), fileSystem.openedCount.Load()
	require.NoError(t, fileSystem.Remove(names[segmentCount-10]))
	require.NoError(t, monitor.checkFiles())
	require.Equal(t, "a check covers one batch", fileSystem.statCount.Load()-statCount <= 2*(monitorBatchCount+2), true)
	require.NoError(t, monitor.checkFiles())
	require.Equal(t, "the third check fails", errors.Is(monitor.checkFiles(), ErrFileChanged), true)
	require.Equal(t, "opened files", fileSystem.openedCount.Load(), openedCount)

	_, err := store.Get(Key{Round: segmentCount - 10})
	require.Equal(t, "a read of the deleted file fails", errors.Is(err, ErrFileChanged), true)
	require.NoError(t, fileSystem.Remove(names[segmentCount]))
	monitor.nextIndex = 0
	require.Equal(t, "every check covers the active segment", errors.Is(monitor.checkFiles(), ErrFileChanged), true)
}
