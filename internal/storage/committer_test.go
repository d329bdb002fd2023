package storage

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// collectThrough follows the descriptor, as an event loop does, until end is durable or the store fails.
func collectThrough(t *testing.T, committer *Committer, end Position) error {
	t.Helper()
	for {
		descriptors := []unix.PollFd{{Fd: int32(committer.GetDescriptor()), Events: unix.POLLIN}}
		if count, err := unix.Poll(descriptors, int(testTimeout.Milliseconds())); errors.Is(err, unix.EINTR) {
			continue
		} else if count != 1 {
			t.Fatalf("the descriptor did not become readable for position %d: %v", end, err)
		}
		if durable, err := committer.Collect(); durable >= end || err != nil {
			return err
		}
	}
}

func openWithCommitter(t *testing.T, fileSystem FS) (string, *testStore, *Committer) {
	directory := t.TempDir()
	store := openStore(t, directory, fileSystem, &mediumLimits)
	committer, err := store.NewCommitter()
	require.NoError(t, err)
	return directory, store, committer
}

// Small and large commits overlap with one another, with rotations and with the relocations of prunes.
func TestCommitterMakesEveryPutDurable(t *testing.T) {
	t.Parallel()
	for name, fileSystem := range map[string]FS{"asynchronous I/O": OSFS{}, "writer goroutine": newMemoryFS(1)} {
		t.Run(name, func(t *testing.T) {
			directory, store, committer := openWithCommitter(t, fileSystem)
			load := newWorkload(1, 200)
			for step := range uint64(300) {
				var end Position
				for range 1 + load.random.IntN(3) {
					end = load.putValue(store, load.generateKey(), []int{100, 700, 5000, 20000}[load.random.IntN(7)%4])
					committer.Submit()
				}
				if step%100 == 50 {
					load.pruneThrough(store, Key{Round: step})
				}
				require.NoError(t, collectThrough(t, committer, end))
				require.Equal(t, "the reported end is durable", store.getDurable() >= end, true)
			}
			load.putValue(store, Key{Space: 9}, 10)
			committer.Submit() // Close must finish this commit.
			store.closeStore()
			load.durableCount = len(load.puts)
			store = openStore(t, directory, fileSystem, &mediumLimits)
			defer store.closeStore()
			load.verifyPrefix(store)
		})
	}
}

func TestCommitterWritesFramesWithoutTheWriterGoroutine(t *testing.T) {
	directory, store, committer := openWithCommitter(t, nil)
	defer store.closeStore()
	if committer.writes == nil {
		t.Skip("asynchronous I/O is unavailable")
	}
	load := newWorkload(1, 200)
	for round := range uint64(4) {
		end := load.putValue(store, Key{Round: round}, 700)
		committer.Submit()
		committer.backoffEnd = time.Time{} // A busy machine can delay a submission.
		if round == 3 {
			require.Equal(t, "OnDurable calls", len(store.reported), 0)
			// As after a write that the kernel canceled.
			_, _ = committer.writes.TakeResult()
			_, err := store.writer.journal.file.WriteAt(padding, store.writer.frameOffset)
			require.NoError(t, errors.Join(err, store.writer.journal.file.Sync()))
			committer.finishCommit(0, nil)
		}
		require.NoError(t, collectThrough(t, committer, end))
	}
	load.durableCount = len(load.puts)
	crashed := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(crashed, os.DirFS(directory)))
	recovered := openStore(t, crashed, nil, &mediumLimits)
	defer recovered.closeStore()
	load.verifyPrefix(recovered)
}

func TestCommitterLeavesCommitsToTheWriterGoroutineAfterASlowSubmission(t *testing.T) {
	_, store, committer := openWithCommitter(t, nil)
	defer store.closeStore()
	committer.recordSubmitDuration(time.Minute)
	end := store.Put(Key{}, 1, []byte("value"))
	committer.Submit()
	require.Equal(t, "the kernel has a write of the Committer", committer.IsInFlight(), false)
	require.NoError(t, collectThrough(t, committer, end))
}

func TestCommitterReportsAFailedWrite(t *testing.T) {
	directory, store, committer := openWithCommitter(t, nil)
	defer store.Close()
	if committer.writes == nil {
		t.Skip("asynchronous I/O is unavailable")
	}
	readOnly, err := os.Open(filepath.Join(directory, store.writer.journal.getName()))
	require.NoError(t, err)
	defer readOnly.Close()
	committer.direct = &directFile{file: readOnly, pending: make([]byte, 0, maxDirectSize)}
	end := store.Put(Key{}, 1, []byte("value"))
	committer.Submit()
	require.Equal(t, "Collect reports EBADF", errors.Is(collectThrough(t, committer, end), syscall.EBADF), true)
	durable, _ := committer.Collect()
	require.Equal(t, "durable end", durable, 0)
}
