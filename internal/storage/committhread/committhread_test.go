package committhread

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const sectorSize = 4096

// fixture has a request that succeeds.
type fixture struct {
	Request
	journal, segment, counter *os.File
}

func getStatus(t *testing.T, file *os.File) *unix.Stat_t {
	status := new(unix.Stat_t)
	require.NoError(t, unix.Fstat(int(file.Fd()), status))
	return status
}

func newFixture(t *testing.T) *fixture {
	directory := t.TempDir()
	createFile := func(name string, flags int) (*os.File, File) {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, make([]byte, 2*sectorSize), 0o600))
		file, err := os.OpenFile(path, os.O_RDWR|flags, 0)
		if errors.Is(err, syscall.EINVAL) {
			file, err = os.OpenFile(path, os.O_RDWR|flags&^syscall.O_DIRECT, 0)
		}
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		status := getStatus(t, file)
		return file, File{Path: append([]byte(path), 0), ID: FileID{status.Dev, status.Ino}, MinSize: 2 * sectorSize}
	}
	data, err := unix.Mmap(-1, 0, sectorSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(data)) })
	copy(data, "frame")
	f := &fixture{Request: Request{Data: data, Offset: sectorSize}}
	f.journal, f.Journal = createFile("journal", syscall.O_DIRECT|syscall.O_DSYNC)
	f.segment, f.Segment = createFile("segment", 0)
	f.counter, _ = createFile("counter", 0)
	f.ModificationTime, f.Counter = getModificationTime(getStatus(t, f.journal)), Increment{Descriptor: int(f.counter.Fd()), Next: 1}
	return f
}

// runOnBothPaths runs test with asynchronous writes, if the kernel has them, and with blocking ones.
func runOnBothPaths(t *testing.T, test func(t *testing.T, f *fixture, startThread func(*os.File) *Thread)) {
	for name, isAsynchronous := range map[string]bool{"asynchronous": true, "blocking": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t), func(file *os.File) *Thread {
				thread, err := newThread(file, isAsynchronous)
				require.NoError(t, err)
				t.Cleanup(thread.Close)
				return thread
			})
		})
	}
}

func readFile(t *testing.T, file *os.File) []byte {
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	return content
}

func TestOutcomeNamesTheStepThatFailed(t *testing.T) {
	replaceFile := func(file *os.File) error {
		return errors.Join(os.Rename(file.Name(), file.Name()+".old"), os.WriteFile(file.Name(), make([]byte, 2*sectorSize), 0o600))
	}
	for name, scenario := range map[string]struct {
		change   func(f *fixture) error
		expected Outcome
	}{
		"no change":         {func(*fixture) error { return nil }, Checked},
		"modified journal":  {func(f *fixture) error { return os.Chtimes(f.journal.Name(), time.Time{}, time.Unix(1, 0)) }, Skipped},
		"invalid offset":    {func(f *fixture) error { f.Offset = -sectorSize; return nil }, Failed},
		"replaced journal":  {func(f *fixture) error { return replaceFile(f.journal) }, Written},
		"short journal":     {func(f *fixture) error { f.Journal.MinSize++; return nil }, Written},
		"deleted segment":   {func(f *fixture) error { return os.Remove(f.segment.Name()) }, Written},
		"replaced segment":  {func(f *fixture) error { return replaceFile(f.segment) }, Written},
		"truncated segment": {func(f *fixture) error { return f.segment.Truncate(sectorSize) }, Written},
		"other count":       {func(f *fixture) error { f.Counter.Previous = 2; return nil }, Written},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnBothPaths(t, func(t *testing.T, f *fixture, startThread func(*os.File) *Thread) {
				thread := startThread(f.journal)
				require.NoError(t, scenario.change(f))
				thread.Start(&f.Request)
				result := thread.WaitForResult()
				require.Equal(t, "outcome", result.Outcome, scenario.expected)
				require.Equal(t, "the count has risen", readFile(t, f.counter)[0] != 0, scenario.expected == Checked)
				if scenario.expected == Checked {
					require.Equal(t, "modification time", result.ModificationTime, getModificationTime(getStatus(t, f.journal)))
				}
				expected := bytes.Clone(f.Data)
				_, err := f.journal.ReadAt(f.Data, sectorSize)
				require.NoError(t, err)
				require.Equal(t, "the journal has the data", bytes.Equal(f.Data, expected), scenario.expected >= Written)
			})
		})
	}
}

// The caller waits only for the descriptor's edges, as an event loop does, and collects garbage meanwhile.
func TestEveryResultSignalsTheDescriptor(t *testing.T) {
	runOnBothPaths(t, func(t *testing.T, f *fixture, startThread func(*os.File) *Thread) {
		thread := startThread(f.journal)
		set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		require.NoError(t, err)
		defer unix.Close(set)
		require.NoError(t, unix.EpollCtl(set, unix.EPOLL_CTL_ADD, thread.GetDescriptor(), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
		const commitCount = 200
		for count := range uint64(commitCount) {
			f.Counter.Previous, f.Counter.Next = count, count+1
			if thread.Start(&f.Request); count%20 == 0 {
				runtime.GC()
			}
			var result Result
			for isDone := false; !isDone; result, isDone = thread.TakeResult() {
				if eventCount, err := unix.EpollWait(set, make([]unix.EpollEvent, 1), 60_000); eventCount == 0 && err == nil {
					t.Fatalf("commit %d has not signaled the descriptor", count)
				}
			}
			require.Equal(t, "outcome", result.Outcome, Checked)
			f.ModificationTime = result.ModificationTime
		}
		require.Equal(t, "count", binary.NativeEndian.Uint64(readFile(t, f.counter)), commitCount)
	})
}

// A full pipe blocks the submission, as a frozen file system does.
func TestBlockedWriteBlocksNeitherTheCallerNorTheRuntime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var descriptors [2]int
	require.NoError(t, unix.Pipe2(descriptors[:], unix.O_CLOEXEC))
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer reader.Close()
	defer writer.Close()
	thread, err := newThread(writer, true)
	require.NoError(t, err)
	defer thread.Close()
	if thread.context == 0 {
		t.Skip("the kernel has no asynchronous I/O, and pwrite rejects a pipe")
	}
	request := newFixture(t).Request
	request.Data, request.Offset, request.ModificationTime = make([]byte, 4<<20), 0, getModificationTime(getStatus(t, writer))
	thread.Start(&request)
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	runtime.GC()
	_, isDone := thread.TakeResult()
	require.Equal(t, "the blocked write is done", isDone, false)
	_, err = io.ReadFull(reader, make([]byte, len(request.Data)-1))
	require.NoError(t, err)
	require.Equal(t, "outcome", thread.WaitForResult().Outcome, Checked)
}

func TestFailedCompletionOverridesTheChecks(t *testing.T) {
	thread := &Thread{request: &Request{Data: make([]byte, sectorSize)}}
	for written, expected := range map[int64]syscall.Errno{-int64(unix.ENOSPC): unix.ENOSPC, 0: unix.EIO, sectorSize / 2: unix.EIO} {
		thread.result = Result{Outcome: Checked}
		thread.recordCompletion(completion{result: written})
		require.Equal(t, "result", thread.result, Result{Outcome: Failed, Errno: expected})
	}
}
