// Package committhread makes the system calls of a commit on a thread that Go's scheduler does not manage.
//
// Any of those calls can block on a frozen or stalled file system, so an event loop may not make them. A goroutine may,
// but its wake-up and each of its calls also wake the runtime's monitor and an idle thread, which costs more than the
// commit. To the runtime, this thread is in one system call from New until Close. See journal/decisions/commit-thread.md.
package committhread

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FileID identifies a file on this machine.
type FileID struct{ Device, Inode uint64 }

// File is the expected state of a path.
type File struct {
	// Path ends with a zero byte.
	Path    []byte
	ID      FileID
	MinSize int64
}

// Increment replaces the first 8 bytes of a file, in native byte order, if they are Previous. A negative Descriptor omits it.
type Increment struct {
	Descriptor     int
	Previous, Next uint64
}

// Request is one commit. Its memory must not change until the result is taken.
type Request struct {
	// Data is written at Offset, unless the file's modification time differs from ModificationTime, in Unix nanoseconds.
	Data                     []byte
	Offset, ModificationTime int64
	// Journal, which is the written file, and Segment are checked afterwards, or during an asynchronous write. Counter comes last.
	Journal, Segment File
	Counter          Increment
}

// Outcome says how far a Request has run.
type Outcome uint8

const (
	// Skipped means that nothing was written.
	Skipped Outcome = iota
	// Failed means that the write has failed.
	Failed
	// Written means that the data is durable, but that a later step has failed.
	Written
	// Checked means that every step has succeeded.
	Checked
)

// Result is the end of a Request.
type Result struct {
	Outcome Outcome
	// Errno is the cause of Failed.
	Errno syscall.Errno
	// ModificationTime is that of the file after Checked.
	ModificationTime int64
}

// Thread runs one Request at a time. It is not safe for concurrent use.
type Thread struct {
	descriptor int
	// These are eventfds. The thread reads request after startEvent, and writes result before resultEvent.
	// wakeEvent is never read.
	startEvent, resultEvent, wakeEvent int
	request                            *Request
	result                             Result
	hasResult                          bool
	// context is that of Linux's native asynchronous I/O, or 0. isSubmitted means that it has the request's write.
	context     uintptr
	write       writeRequest
	isSubmitted bool
	stopped     chan struct{}
}

// New starts a thread that writes to file, which must have O_DSYNC and stay open until Close.
func New(file *os.File) (*Thread, error) {
	// These file systems set the modification time when a write is submitted. NFS, for one, does so when it completes.
	var status unix.Statfs_t
	isAsynchronous := unix.Fstatfs(int(file.Fd()), &status) == nil &&
		slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}, status.Type)
	return newThread(file, isAsynchronous)
}

func newThread(file *os.File, isAsynchronous bool) (*Thread, error) {
	t := &Thread{descriptor: int(file.Fd()), stopped: make(chan struct{})}
	var startErr, resultErr, wakeErr error
	t.startEvent, startErr = unix.Eventfd(0, unix.EFD_CLOEXEC)
	t.resultEvent, resultErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	t.wakeEvent, wakeErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err := errors.Join(startErr, resultErr, wakeErr); err != nil {
		t.closeEvents()
		return nil, os.NewSyscallError("eventfd", err)
	}
	if isAsynchronous {
		// A kernel or a seccomp filter may deny this. The thread then waits for each write, which costs two more wake-ups.
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&t.context)), 0)
	}
	go func() {
		t.runOutsideScheduler()
		close(t.stopped)
	}()
	return t, nil
}

// GetDescriptor returns an eventfd, for an edge-triggered epoll set, that signals when TakeResult may succeed.
func (t *Thread) GetDescriptor() int { return t.wakeEvent }

// Start does not block. The result of the previous request must have been taken.
func (t *Thread) Start(request *Request) {
	t.request = request
	signalEvent(t.startEvent)
}

// TakeResult returns false while the request runs. It does not block.
func (t *Thread) TakeResult() (result Result, isDone bool) {
	if t.hasResult = t.hasResult || takeEvent(t.resultEvent); !t.hasResult {
		return Result{}, false
	}
	if t.isSubmitted {
		var noWait unix.Timespec
		var event completion
		if count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, t.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0); count != 1 {
			return Result{}, false
		}
		t.recordCompletion(event)
	}
	t.hasResult = false
	return t.result, true
}

func (t *Thread) recordCompletion(event completion) {
	if t.isSubmitted = false; event.result != int64(len(t.request.Data)) {
		t.result = Result{Outcome: Failed, Errno: cmp.Or(syscall.Errno(max(-event.result, 0)), unix.EIO)}
	}
}

// WaitForResult is TakeResult once the request has ended.
func (t *Thread) WaitForResult() Result {
	for {
		if result, isDone := t.TakeResult(); isDone {
			return result
		}
		// After an error, such as EINTR, the loop repeats the wait.
		var event completion
		if !t.hasResult {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(t.resultEvent), Events: unix.POLLIN}}, -1)
		} else if count, _, _ := unix.Syscall6(unix.SYS_IO_GETEVENTS, t.context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0); count == 1 {
			t.recordCompletion(event)
		}
	}
}

// Close ends the thread. The result of the last request must have been taken.
func (t *Thread) Close() {
	t.Start(nil)
	<-t.stopped
	if t.context != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, t.context, 0, 0)
	}
	t.closeEvents()
}

func (t *Thread) closeEvents() {
	_, _, _ = unix.Close(t.startEvent), unix.Close(t.resultEvent), unix.Close(t.wakeEvent)
}
