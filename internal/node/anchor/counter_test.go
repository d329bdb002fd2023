package anchor

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func openCounter(t *testing.T, directory string) *CommitCounter {
	t.Helper()
	counter := new(CommitCounter)
	require.NoError(t, counter.Open(directory))
	t.Cleanup(func() { require.NoError(t, counter.Close()) })
	return counter
}

// The second counter stands for the process in the period that the first has lost.
func TestLaterCommitGivesOneSignal(t *testing.T) {
	for name, resume := range map[string]func(*CommitCounter){"idle": func(*CommitCounter) {}, "during a commit": func(c *CommitCounter) { require.NoError(t, c.RecordCommit()) }} {
		directory := t.TempDir()
		counter := openCounter(t, directory)
		require.NoError(t, counter.RecordCommit())
		later := openCounter(t, directory)
		require.Equal(t, "signals after a mere start", counter.CountSignals()+later.CountSignals(), 0)
		require.NoError(t, later.RecordCommit())
		resume(counter)
		require.Equal(t, name+": signals", counter.CountSignals(), 1)
		require.NoError(t, counter.RecordCommit())
		require.NoError(t, counter.Close())
		require.Equal(t, name+": signals after Close", counter.CountSignals(), 1)
	}
}

func TestOwnCommitsGiveNoSignal(t *testing.T) {
	counter := openCounter(t, t.TempDir())
	var readers sync.WaitGroup
	readers.Go(func() {
		for range 100_000 {
			counter.CountSignals()
		}
	})
	for range 5000 {
		require.NoError(t, counter.RecordCommit())
	}
	readers.Wait()
	require.Equal(t, "signals", counter.CountSignals(), 0)
}

func TestTruncatedCounterFileIsRepaired(t *testing.T) {
	directory := t.TempDir()
	counter := openCounter(t, directory)
	require.NoError(t, counter.RecordCommit())
	require.NoError(t, os.Truncate(filepath.Join(directory, counterFileName), 0))
	require.NoError(t, counter.RecordCommit())
	require.Equal(t, "signals after the truncation", counter.CountSignals(), 0)
	require.NoError(t, openCounter(t, directory).RecordCommit())
	require.Equal(t, "signals after a later commit", counter.CountSignals(), 1)
}

func TestFailedWriteOfTheCountIsReported(t *testing.T) {
	counter := openCounter(t, t.TempDir())
	readOnly, err := os.Open(counter.file.Name())
	require.NoError(t, err)
	require.NoError(t, counter.file.Close())
	counter.file = readOnly
	require.Equal(t, "RecordCommit fails", counter.RecordCommit() != nil, true)
}

func TestStartAfterALostCountGivesASignal(t *testing.T) {
	directory := t.TempDir()
	counter := openCounter(t, directory)
	require.NoError(t, counter.RecordCommit())
	require.NoError(t, os.Truncate(filepath.Join(directory, counterFileName), 0))
	openCounter(t, directory)
	require.Equal(t, "signals", counter.CountSignals(), 1)
}
