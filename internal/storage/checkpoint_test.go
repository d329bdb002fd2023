package storage

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// checkpointLargeBatch commits three pages of records, and returns the operations on the segment up to the end of their checkpoint.
func checkpointLargeBatch(t *testing.T, maxWriteBackDuration time.Duration, writeBackErr error) (operations []string, failure error) {
	thresholds := defaultLimits
	thresholds.maxWriteBackDuration = maxWriteBackDuration
	fileSystem, load := formatMemoryFSWith(t, 1, &thresholds), newWorkload(1, 30)
	store := openStore(t, "store", fileSystem, &thresholds)
	fileSystem.setHook(func(operation, name string) error {
		if !strings.HasSuffix(name, ".log") {
			return nil
		}
		if operations = append(operations, operation); operation == "writeback" {
			return writeBackErr
		}
		return nil
	})
	for round := range uint64(3) {
		load.putValue(store, Key{Round: round}, pageSize*3/4)
	}
	_ = load.commitPuts(store) // The checkpoint may fail the store before the commit is reported.
	waitUntil(t, "the checkpoint has ended", func() bool { return store.getWrittenEnd() == store.getDurable() || store.getFailure() != nil })
	fileSystem.setHook(nil)
	verifyCrashImage(t, crashImage{"nothing", fileSystem.simulateCrash(0), load.copyHistory()}, OriginFormatted)
	failure = store.getFailure()
	_ = store.Close() // It repeats the failure.
	return operations, failure
}

func TestCheckpointWritesBackOnePageAtATime(t *testing.T) {
	t.Parallel()
	operations, err := checkpointLargeBatch(t, time.Hour, nil)
	require.NoError(t, err)
	require.Equal(t, "operations", operations, []string{"write", "writeback", "write", "writeback", "write", "sync"})
}

func TestSlowCheckpointWritesTheRestAtOnce(t *testing.T) {
	t.Parallel()
	operations, err := checkpointLargeBatch(t, 0, nil)
	require.NoError(t, err)
	require.Equal(t, "operations", operations, []string{"write", "write", "write", "sync"})
}

func TestFailedWriteBackFailsTheStore(t *testing.T) {
	t.Parallel()
	operations, err := checkpointLargeBatch(t, time.Hour, syscall.EIO)
	if !errors.Is(err, syscall.EIO) || slices.Contains(operations, "sync") {
		t.Fatalf("the store's failure is %v after the operations %v, expected EIO and no sync", err, operations)
	}
}
