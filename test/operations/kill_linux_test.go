package operations

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// syscallEntry is the start of the kernel's struct ptrace_syscall_info.
type syscallEntry struct {
	operation uint8
	_         [23]byte
	number    uint64
	arguments [6]uint64
}

// isFileOperation reports whether the system call changes a directory. The
// commands write content only to temporary files, which they then rename or link.
func (e *syscallEntry) isFileOperation() bool {
	if e.number == unix.SYS_OPENAT {
		return e.arguments[2]&unix.O_CREAT != 0
	}
	return slices.Contains([]uint64{unix.SYS_MKDIRAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT, unix.SYS_UNLINKAT}, e.number)
}

func isEnteringFileOperation(threadID int) bool {
	var entry syscallEntry
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(threadID), unsafe.Sizeof(entry), uintptr(unsafe.Pointer(&entry)), 0, 0)
	return errno == 0 && entry.operation == unix.PTRACE_SYSCALL_INFO_ENTRY && entry.isFileOperation()
}

// runUntilFileOperation traces qcmesh, and sends it SIGKILL when it starts the
// file operation with that index. It reports whether the command got that far.
func runUntilFileOperation(t *testing.T, operationIndex int, arguments ...string) (wasKilled bool) {
	t.Helper()
	status := traceFileOperations(t, arguments, func(process *os.Process) {
		if operationIndex == 0 {
			meshtest.RequireNoError(t, process.Kill())
			wasKilled = true
		}
		operationIndex--
	})
	if !wasKilled && status.ExitStatus() != exitSuccess {
		t.Fatalf("qcmesh %q has wait status %#x, expected success", arguments, status)
	}
	return wasKilled
}

// traceFileOperations runs qcmesh, and calls visit while it is stopped at the start of each file operation.
func traceFileOperations(t *testing.T, arguments []string, visit func(*os.Process)) unix.WaitStatus {
	t.Helper()
	executable := meshtest.GetExecutable(t)
	runtime.LockOSThread() // Only the thread that starts a process may trace it.
	defer runtime.UnlockOSThread()
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	meshtest.RequireNoError(t, err)
	defer null.Close()
	process, err := os.StartProcess(executable, append([]string{executable}, arguments...),
		&os.ProcAttr{Files: []*os.File{null, null, null}, Sys: &syscall.SysProcAttr{Ptrace: true, Setpgid: true}})
	if errors.Is(err, syscall.EPERM) {
		require.Available(t, os.NewSyscallError("ptrace", err))
	}
	meshtest.RequireNoError(t, err)
	defer process.Release() //nolint:errcheck // Wait4 has reaped the process.
	for isFirstStop := true; ; {
		var status unix.WaitStatus
		threadID, err := unix.Wait4(-process.Pid, &status, unix.WALL, nil)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		meshtest.RequireNoError(t, err)
		if !status.Stopped() && threadID == process.Pid {
			return status
		}
		if isFirstStop {
			isFirstStop = false
			meshtest.RequireNoError(t, unix.PtraceSetOptions(threadID, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_TRACECLONE|unix.PTRACE_O_EXITKILL))
		}
		const syscallStop = unix.SIGTRAP | 0x80
		signal := status.StopSignal()
		if signal == syscallStop && isEnteringFileOperation(threadID) {
			visit(process)
		}
		if signal == syscallStop || signal == unix.SIGTRAP || signal == unix.SIGSTOP {
			signal = 0
		}
		_ = unix.PtraceSyscall(threadID, int(signal)) // It fails for a thread that has exited.
	}
}

// killAtEachFileOperation calls run with a function that kills a command at its
// first file operation, then at its second and so on, until the command finishes.
func killAtEachFileOperation(t *testing.T, run func(runAndKill func(arguments ...string) (wasKilled bool))) {
	t.Helper()
	operationIndex := 0
	for wasKilled := true; wasKilled; operationIndex++ {
		run(func(arguments ...string) bool {
			wasKilled = runUntilFileOperation(t, operationIndex, arguments...)
			return wasKilled
		})
	}
	t.Logf("killed at %d file operations", operationIndex-1)
	if operationIndex == 1 {
		t.Error("the command made no file operation")
	}
}
