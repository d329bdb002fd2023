package uring

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func openRingAndFile(t *testing.T, accessMode int) (*Ring, *os.File) {
	t.Helper()
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "data"), os.O_CREATE|accessMode, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	ring, err := New()
	require.Available(t, err)
	t.Cleanup(func() {
		if err := ring.Close(); err != nil {
			t.Error(err)
		}
	})
	return ring, file
}

// checkWrites fills file through write, with many more calls than the queues have entries.
func checkWrites(t *testing.T, file *os.File, write func(*os.File, []byte, int64) (int, error)) {
	t.Helper()
	var expected []byte
	for index := range 500 {
		data := bytes.Repeat([]byte{byte(index)}, 1+index)
		if count, err := write(file, data, int64(len(expected))); count != len(data) || err != nil {
			t.Fatalf("write %d returned %d and error %v, expected %d", index, count, err, len(data))
		}
		expected = append(expected, data...)
	}
	if actual, err := os.ReadFile(file.Name()); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the %d bytes read differ from the %d written (error %v)", len(actual), len(expected), err)
	}
}

func TestStructureSizesMatchTheKernel(t *testing.T) {
	actual, expected := [...]uintptr{unsafe.Sizeof(parameters{}), unsafe.Sizeof(submission{})}, [...]uintptr{120, 64}
	if actual != expected {
		t.Errorf("parameters and submission have sizes %v, expected %v", actual, expected)
	}
}

func TestWriteAtStoresData(t *testing.T) {
	ring, file := openRingAndFile(t, os.O_WRONLY)
	checkWrites(t, file, ring.WriteAt)
}

func TestWriteAtReturnsTheCompletionError(t *testing.T) {
	ring, file := openRingAndFile(t, os.O_RDONLY)
	if count, err := ring.WriteAt(file, []byte{1}, 0); count != 0 || !errors.Is(err, syscall.EBADF) {
		t.Errorf("WriteAt on a read-only file returned %d and error %v, expected 0 and EBADF", count, err)
	}
}

// The kernel cancels the queued requests of a thread that exits.
func TestCanceledWriteIsRepeated(t *testing.T) {
	ring, file := openRingAndFile(t, os.O_WRONLY)
	checkWrites(t, file, func(file *os.File, data []byte, offset int64) (int, error) {
		submitted := make(chan error, 1)
		go func() {
			runtime.LockOSThread() // the thread exits with the goroutine
			submitted <- ring.SubmitWrite(file, data, offset)
		}()
		if err := <-submitted; err != nil {
			return 0, err
		}
		if count, err := ring.WaitForResult(); count > 0 || err != nil {
			return count, err
		}
		return ring.WriteAt(file, data, offset)
	})
}

func TestRunBlockingAvoidsTheSubmittingThread(t *testing.T) {
	ring, file := openRingAndFile(t, os.O_WRONLY)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	isOnThisThread := func() bool {
		var threadID int
		if err := RunBlocking(func() error { threadID = unix.Gettid(); return unix.EIO }); !errors.Is(err, unix.EIO) {
			t.Errorf("RunBlocking returned %v, expected the call's EIO", err)
		}
		return threadID == unix.Gettid()
	}
	if err := ring.SubmitWrite(file, []byte{1}, 0); err != nil {
		t.Fatal(err)
	}
	if isOnThisThread() {
		t.Error("the call ran on the thread that has a write in flight")
	}
	if _, err := ring.WaitForResult(); err != nil {
		t.Fatal(err)
	}
	if !isOnThisThread() {
		t.Error("the call changed threads although no write was in flight")
	}
}

// denySystemCall makes the system call with number fail on the calling goroutine until it exits.
func denySystemCall(t *testing.T, number uint32) {
	t.Helper()
	runtime.LockOSThread() // the thread and its filter end with the goroutine
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // seccomp_data.nr
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.Available(t, os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		require.Available(t, os.NewSyscallError("seccomp", errno))
	}
}

// Only an error from New selects the caller's fallback; one from WriteAt is a disk fault.
func TestNewFailsIfASystemCallIsDenied(t *testing.T) {
	openRingAndFile(t, os.O_WRONLY) // skips if io_uring is unavailable
	for name, number := range map[string]uint32{"io_uring_setup": unix.SYS_IO_URING_SETUP, "io_uring_enter": unix.SYS_IO_URING_ENTER} {
		t.Run(name, func(t *testing.T) {
			denySystemCall(t, number)
			if _, err := New(); !errors.Is(err, unix.EPERM) {
				t.Errorf("New returned error %v, expected EPERM", err)
			}
		})
	}
}
