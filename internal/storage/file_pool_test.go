package storage

import (
	"errors"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestDescriptorsAreBounded(t *testing.T) {
	t.Parallel()
	store := newDatedStore(t, partitionLimits)
	store.putDays(8, 10, 1000)
	store.reopen()
	store.requireLatestValues()
	require.NoError(t, (&fileMonitor{store: store.Store}).checkFiles())
	// The others are the two locks, the manifest, and two of the journal.
	if fileCount, limit := len(store.manifest.Load().getNames()), partitionLimits.maxOpenFileCount+5; store.fileSystem.openCount > limit || fileCount < 2*limit {
		t.Errorf("%d descriptors are open for %d files, expected at most %d for many more", store.fileSystem.openCount, fileCount, limit)
	}
}

func TestChangeOfAnEvictedFileIsNoticed(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(fileSystem *memoryFS, name string) error{
		"deleted": (*memoryFS).Remove,
		"replaced": func(fileSystem *memoryFS, name string) error {
			fileSystem.setFile("copy", fileSystem.getFile(name))
			return fileSystem.Rename("copy", name)
		},
	} {
		store := newDatedStore(t, partitionLimits)
		store.putDays(2, 10, 1000)
		store.reopen()
		first := store.manifest.Load().segments[0]
		if descriptor := first.file.(*pooledFile).descriptor.Swap(nil); descriptor != nil {
			delete(store.directory.pool.opened, first.file.(*pooledFile))
			require.NoError(t, (*descriptor).Close())
		}
		require.NoError(t, change(store.fileSystem, first.getName()))
		_, err := store.Get(Key{})
		require.Equal(t, "a read of a file that was "+name+" fails", errors.Is(err, ErrFileChanged), true)
		require.Equal(t, "the monitor notices it", errors.Is((&fileMonitor{store: store.Store}).checkFiles(), ErrFileChanged), true)
	}
}

// Linux may not report a failed writeback to a descriptor that is opened later.
func TestFileKeepsItsDescriptorUntilItIsSynced(t *testing.T) {
	directory, err := lockDirectory(newMemoryFS(1), "store")
	require.NoError(t, err)
	directory.pool.capacity = 1
	addFile := func(name string) *pooledFile {
		file, err := directory.createDurableFile(name)
		require.NoError(t, err)
		return directory.addToPool(name, file)
	}
	written := addFile("written")
	require.NoError(t, directory.writeAt(written, []byte("data"), 0))
	descriptor := written.descriptor.Load()
	addFile("second")
	require.Equal(t, "the descriptor remains", written.descriptor.Load() == descriptor, true)
	require.NoError(t, written.Sync())
	addFile("third")
	require.Equal(t, "the descriptor is closed", written.descriptor.Load() == nil, true)
	require.Equal(t, "a cached read opens the file", written.ReadCachedAt(make([]byte, 1), 0), false)
	data, err := readAvailable(written, make([]byte, 10), 0)
	require.NoError(t, err)
	require.Equal(t, "content", string(data), "data")
}
