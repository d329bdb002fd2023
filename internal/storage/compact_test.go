package storage

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// fullFS reports no free space while isFull is set.
type fullFS struct {
	*memoryFS
	isFull atomic.Bool
}

func (f *fullFS) GetFreeBytes(directory string) (uint64, error) {
	if f.isFull.Load() {
		return 0, nil
	}
	return f.memoryFS.GetFreeBytes(directory)
}

func TestPruneWithoutRoomForTheIndexFreesSegmentsAndKeepsTheRuns(t *testing.T) {
	memory, load, _ := buildClosedStore(t, 40)
	fileSystem := &fullFS{memoryFS: memory}
	fileSystem.isFull.Store(true)
	var removedRunCount, removedSegmentCount atomic.Int64
	store := openMemoryStore(t, fileSystem)
	memory.setHook(func(operation, name string) error {
		if operation == "remove" && strings.HasSuffix(name, runSuffix) {
			removedRunCount.Add(1)
		} else if operation == "remove" && strings.HasSuffix(name, ".log") {
			removedSegmentCount.Add(1)
		}
		return nil
	})
	load.pruneThrough(store, Key{Round: 1000})
	waitUntil(t, "a segment is removed", func() bool { return removedSegmentCount.Load() > 0 })
	require.NoError(t, load.writeBatches(store, 20, 20))
	load.verifyPrefix(store)
	store.closeStore()
	require.Equal(t, "count of the runs that a merge replaced", removedRunCount.Load(), 0)

	fileSystem.isFull.Store(false)
	store = openMemoryStore(t, fileSystem)
	defer store.closeStore()
	require.Equal(t, "the prune is still pending", store.manifest.Load().prunePending, true)
	store.Prune(load.pruned)
	store.waitForPrune(load.pruned)
	load.verifyPrefix(store)
}
