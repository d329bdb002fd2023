package storage

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/storage/aio"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// interceptingFS passes the data of each direct write through intercept.
type interceptingFS struct {
	FS
	intercept func(submit func([]byte) error, data []byte) error
}

type interceptedFile struct {
	DirectFile
	fileSystem interceptingFS
}

func (f interceptingFS) OpenDirect(path string, completed aio.Event) (DirectFile, error) {
	file, err := f.FS.OpenDirect(path, completed)
	return interceptedFile{file, f}, err
}

func (f interceptedFile) SubmitWrite(data []byte, offset int64) error {
	return f.fileSystem.intercept(func(data []byte) error { return f.DirectFile.SubmitWrite(data, offset) }, data)
}

// Small and large commits overlap with one another, with rotations and with the relocations of prunes.
func TestCommitterMakesEveryPutDurable(t *testing.T) {
	t.Parallel()
	for name, fileSystem := range map[string]FS{"operating system": OSFS{}, "memory": newMemoryFS(1)} {
		t.Run(name, func(t *testing.T) {
			directory, load := t.TempDir(), newWorkload(1, 200)
			store := openStore(t, directory, fileSystem, &mediumLimits)
			for step := range uint64(300) {
				var end Position
				for range 1 + load.random.IntN(3) {
					end = load.putValue(store, load.generateKey(), []int{100, 700, 5000, 20000}[load.random.IntN(7)%4])
					store.Commit()
				}
				if step%100 == 50 {
					load.pruneThrough(store, Key{Round: step})
				}
				require.NoError(t, store.commitAndWait())
				require.Equal(t, "the reported end is durable", store.getDurable() >= end, true)
			}
			store.stopLoop()
			load.putValue(store, Key{Space: 9}, 10)
			if committer := store.committer.Load(); committer.Prepare() {
				go committer.Submit() // Close must finish this commit.
			}
			store.closeStore()
			load.durableCount = len(load.puts)
			store = openStore(t, directory, fileSystem, &mediumLimits)
			defer store.closeStore()
			load.verifyPrefix(store)
		})
	}
}

func TestEachSmallCommitIsOneDirectWrite(t *testing.T) {
	directory, load, submitCount := t.TempDir(), newWorkload(1, 200), 0
	store := openStore(t, directory, interceptingFS{OSFS{}, func(submit func([]byte) error, data []byte) error {
		submitCount++
		return submit(data)
	}}, &mediumLimits)
	defer store.closeStore()
	require.NoError(t, load.writeBatches(store, 4, 1))
	require.Equal(t, "direct writes", submitCount, 4)
	require.Equal(t, "syncs", store.GetStats().SyncCount, 4)
	crashed := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(crashed, os.DirFS(directory)))
	recovered := openStore(t, crashed, nil, &mediumLimits)
	defer recovered.closeStore()
	load.verifyPrefix(recovered)
}

func TestCollectDuringABlockedSubmitLosesNoSignal(t *testing.T) {
	submitted, release, returned := make(chan struct{}), make(chan struct{}), make(chan struct{})
	store := openMemoryStore(t, interceptingFS{newMemoryFS(1), func(submit func([]byte) error, data []byte) error {
		err := submit(data)
		close(submitted)
		<-release
		return err
	}})
	defer store.closeStore()
	store.stopLoop()
	committer, end := store.committer.Load(), store.Put(Key{}, 1, []byte("value"))
	require.Equal(t, "first Prepare", committer.Prepare(), true)
	go func() {
		committer.Submit()
		close(returned)
	}()
	<-submitted
	store.Put(Key{Round: 1}, 1, []byte("value"))
	durable, _ := committer.Collect()
	needsSubmit := committer.Prepare()
	close(release)
	<-returned
	require.Equal(t, "durable end during Submit", durable, 0)
	require.Equal(t, "Prepare during Submit", needsSubmit, false)
	_, err := unix.Read(committer.GetDescriptor(), make([]byte, 8))
	require.NoError(t, err)
	durable, _ = committer.Collect()
	require.Equal(t, "durable end after Submit", durable, end)
}

func TestCommitterReportsAFailedWrite(t *testing.T) {
	for expected, intercept := range map[error]func(func([]byte) error, []byte) error{
		syscall.EBADF:    func(func([]byte) error, []byte) error { return syscall.EBADF },
		io.ErrShortWrite: func(submit func([]byte) error, data []byte) error { return submit(data[:sectorSize]) },
	} {
		store := openStore(t, t.TempDir(), interceptingFS{OSFS{}, intercept}, &defaultLimits)
		store.Put(Key{}, 1, make([]byte, sectorSize))
		require.Equal(t, "the commit reports "+expected.Error(), errors.Is(store.commitAndWait(), expected), true)
		require.Equal(t, "Close reports "+expected.Error(), errors.Is(store.Close(), expected), true)
		require.Equal(t, "durable end", store.getDurable(), 0)
	}
}
