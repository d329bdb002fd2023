package storage

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/storage/committhread"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// The methods of CommitThread let the crash tests run SubmitCommit.

func (f *memoryDirectFile) GetDescriptor() int                 { return -1 }
func (f *memoryDirectFile) GetBuffer() []byte                  { return nil }
func (f *memoryDirectFile) WaitForResult() committhread.Result { return <-f.results }

func (f *memoryDirectFile) Start(request *committhread.Request) {
	go func() { f.results <- f.runRequest(request) }()
}

func (f *memoryDirectFile) TakeResult() (result committhread.Result, isDone bool) {
	select {
	case result = <-f.results:
		return result, true
	default:
		return result, false
	}
}

func (f *memoryDirectFile) runRequest(request *committhread.Request) committhread.Result {
	if times, _ := f.GetTimes(); times.Modification != request.ModificationTime {
		return committhread.Result{Outcome: committhread.Skipped}
	}
	_, err := f.WriteAt(request.Data, request.Offset)
	if err == nil {
		err = f.Sync()
	}
	if err != nil {
		errno, _ := errors.AsType[syscall.Errno](err)
		return committhread.Result{Outcome: committhread.Failed, Errno: errno}
	}
	times, _ := f.GetTimes()
	if !f.fileSystem.hasFile(request.Journal) || !f.fileSystem.hasFile(request.Segment) {
		return committhread.Result{Outcome: committhread.Written}
	}
	return committhread.Result{Outcome: committhread.Checked, ModificationTime: times.Modification}
}

func (m *memoryFS) hasFile(expected committhread.File) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.names[getFileName(string(expected.Path[:len(expected.Path)-1]))]
	return node != nil && node.getID() == expected.ID && int64(len(node.cache)) >= expected.MinSize
}

func (n *inode) getID() committhread.FileID { return committhread.FileID{Inode: n.identity.BirthTime} }

func (f *memoryFile) GetID() committhread.FileID { return f.id }

// openSubmittingStore returns a store on a real disk whose next commits need no checkpoint.
func openSubmittingStore(t *testing.T, directory string, options Options) *testStore {
	openReleasedStore(t, directory).closeStore()
	thresholds := defaultLimits
	thresholds.monitorInterval, thresholds.maxCheckAge, options.limits = 0, testTimeout, &thresholds
	store, err := tryOpenStoreWith(t, directory, options)
	require.NoError(t, err)
	return store
}

func TestOrdinaryCommitNeedsNoWriterGoroutine(t *testing.T) {
	var idleCount atomic.Int64
	load := newWorkload(1, 30)
	store := openSubmittingStore(t, t.TempDir(), Options{OnIdle: func() { idleCount.Add(1) }})
	defer store.closeStore()
	load.writeSingleCommits(store, 2)
	store.SubmitCommit()
	require.Equal(t, "commits", store.GetStats().SyncCount, 2)
	require.Equal(t, "passes of the writer goroutine", idleCount.Load(), 0)
}

// The event loop may have stopped, or be busy.
func TestWriterGoroutineEndsACommitThatNobodyCollects(t *testing.T) {
	for name, finish := range map[string]func(*testStore) error{
		"a task":       func(s *testStore) error { _, err := s.HasLaterFrame(); return err },
		"a checkpoint": func(s *testStore) error { return s.writeThrough(s.GetEnd()) },
		"Close":        (*testStore).Close,
	} {
		t.Run(name, func(t *testing.T) {
			store := openSubmittingStore(t, t.TempDir(), Options{})
			defer store.Close()
			end := store.Put(Key{}, 1, nil)
			store.SubmitCommit()
			require.Equal(t, "the commit is in flight", store.writer.submission.isInFlight, true)
			require.NoError(t, finish(store))
			require.Equal(t, "durable end", store.getDurable(), end)
			require.Equal(t, "collected end", store.CollectCommit(), 0)
		})
	}
}

func TestFailedIncrementLeavesTheCommitToOnDurable(t *testing.T) {
	store := openSubmittingStore(t, t.TempDir(), Options{PrepareIncrement: func() committhread.Increment { return committhread.Increment{Descriptor: 1 << 30} }})
	defer store.closeStore()
	end := store.Put(Key{}, 1, nil)
	store.SubmitCommit()
	waitUntil(t, "OnDurable has run", func() bool {
		require.Equal(t, "collected end", store.CollectCommit(), 0)
		return len(store.reported) > 0
	})
	require.Equal(t, "reported end", <-store.reported, end)
}

// The thread has passed its checks, as it does while an asynchronous write is stalled.
func TestJournalThatIsDeletedDuringASlowWriteGetsNoCommit(t *testing.T) {
	store := openSubmittingStore(t, t.TempDir(), Options{})
	store.Put(Key{}, 1, nil)
	store.SubmitCommit()
	submitted := &store.writer.submission
	finished := finishedThread{submitted.thread, submitted.thread.WaitForResult()}
	require.Equal(t, "outcome", finished.result.Outcome, committhread.Checked)
	submitted.thread, submitted.startTime = finished, submitted.startTime.Add(-2*testTimeout)
	require.NoError(t, os.Remove(store.writer.journal.directory.getPath(store.writer.journal.getName())))
	require.Equal(t, "collected end", store.CollectCommit(), 0)
	require.Equal(t, "the failure is errJournalChanged", errors.Is(store.waitForFailure(), errJournalChanged), true)
	require.Equal(t, "durable end", store.getDurable(), 0)
}

// finishedThread returns a result that a test has taken.
type finishedThread struct {
	CommitThread
	result committhread.Result
}

func (f finishedThread) TakeResult() (result committhread.Result, isDone bool) { return f.result, true }

func TestCommitThatCannotBeCountedIsNotDurable(t *testing.T) {
	for name, commit := range map[string]func(*testStore){
		"submitted": func(s *testStore) { s.Put(Key{}, 1, nil) },
		"large":     func(s *testStore) { s.Put(Key{}, 1, make([]byte, maxDirectSize)) },
		"batch":     func(s *testStore) { s.PutBatch(Key{}, []Record{{Key: Key{Round: 1}}}) },
	} {
		store := openSubmittingStore(t, t.TempDir(), Options{
			PrepareIncrement: func() committhread.Increment { return committhread.Increment{Descriptor: 1 << 30} },
			RecordCommit:     func() error { return syscall.EIO },
		})
		commit(store)
		require.Equal(t, name+" commit fails with EIO", errors.Is(store.commitAndWait(), syscall.EIO), true)
		require.Equal(t, "durable end", store.getDurable(), 0)
		_ = store.Close() // It returns the failure.
	}
}

func TestSubmitCommitDoesNotWaitForABlockedWriterGoroutine(t *testing.T) {
	idle, isBlocked, release := make(signal, 1), make(signal, 1), make(chan struct{})
	store := openSubmittingStore(t, t.TempDir(), Options{OnIdle: idle.notify})
	defer store.closeStore()
	go store.writer.runTask(func() error { isBlocked.notify(); <-release; return nil }) //nolint:errcheck // The commit reports a failure.
	<-isBlocked
	store.Put(Key{}, 1, nil)
	store.SubmitCommit()
	require.Equal(t, "collected end", store.CollectCommit(), 0)
	close(release)
	select {
	case <-idle:
	case <-time.After(testTimeout):
		t.Fatal("OnIdle was not called")
	}
	require.NoError(t, store.commitAndWait())
}
