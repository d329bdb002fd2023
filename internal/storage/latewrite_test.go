package storage

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A direct write can complete after its process was killed. Until then it keeps that process's file, with its lock.
func TestOpenWaitsForALateJournalWriteOfAKilledProcess(t *testing.T) {
	directory, load := t.TempDir(), newWorkload(1, 30)
	store := openStore(t, directory, nil, &smallLimits)
	load.writeSingleCommits(store, 2)
	path := store.writer.journal.directory.getPath(store.writer.journal.getName())
	lateWriter, err := os.Open(path)
	require.NoError(t, err)
	defer lateWriter.Close()
	require.Equal(t, "the lock of a running store", lockFile(lateWriter, syscall.LOCK_EX|syscall.LOCK_NB), error(syscall.EWOULDBLOCK))
	store.closeStore()
	require.NoError(t, lockFile(lateWriter, syscall.LOCK_EX))

	var hasWriteEnded atomic.Bool
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(path), "*"+journalSuffix))
	require.NoError(t, err)
	var unlocker sync.WaitGroup
	defer unlocker.Wait()
	unlocker.Go(func() {
		// Open renames the journal before it takes the lock.
		for _, err := os.Stat(paths[0]); err == nil; _, err = os.Stat(paths[0]) {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond) // A longer delay can only make the test stricter.
		hasWriteEnded.Store(true)
		_ = lockFile(lateWriter, syscall.LOCK_UN) // Open fails otherwise.
	})
	store = openStore(t, directory, nil, &smallLimits)
	defer store.closeStore()
	require.Equal(t, "the late write has ended before Open", hasWriteEnded.Load(), true)
	require.Equal(t, "count of surviving records", load.verifyPrefix(store), len(load.puts))
}
