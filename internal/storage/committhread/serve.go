package committhread

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The code in this file runs without a Go processor. So it must not grow the stack (nosplit, which the linker
// checks), call the race detector (norace), allocate, store a pointer, or panic.

// The runtime keeps these two linkable and unchanged: go.dev/issue/67401.

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// These constants and structures are those of linux/aio_abi.h and fs/aio.c.
const (
	operationWrite  = 1 // IOCB_CMD_PWRITE
	flagSignalEvent = 1 // IOCB_FLAG_RESFD
)

// writeRequest is struct iocb.
type writeRequest struct {
	_                      [16]byte
	operation, _           uint16
	descriptor             uint32
	address, length        uint64
	offset                 int64
	_                      uint64
	flags, eventDescriptor uint32
}

// completion is struct io_event.
type completion struct {
	_         [16]byte
	result, _ int64
}

// completionRing is the start of struct aio_ring, to which a context points.
type completionRing struct{ _, _, head, tail uint32 }

// runOutsideScheduler has no variable but t, because the garbage collector scans its frame while it runs.
//
//go:nosplit
//go:norace
func (t *Thread) runOutsideScheduler() {
	entersyscall()
	t.serveRequests()
	exitsyscall()
}

//go:nosplit
//go:norace
//go:noinline
func (t *Thread) serveRequests() {
	for {
		if !takeEvent(t.startEvent) {
			continue
		}
		if t.request == nil {
			return
		}
		t.result.Outcome = t.runRequest(t.request)
		isSubmitted := t.isSubmitted
		signalEvent(t.resultEvent)
		// A completion that has preceded resultEvent has woken the caller too early.
		if ring := *(**completionRing)(unsafe.Pointer(&t.context)); !isSubmitted || ring.head != ring.tail {
			signalEvent(t.wakeEvent)
		}
	}
}

//go:nosplit
//go:norace
func (t *Thread) runRequest(request *Request) Outcome {
	// An empty write waits for a frozen file system. A process that is killed meanwhile then leaves the file's times unchanged.
	_, _, _ = syscall.RawSyscall6(unix.SYS_PWRITE64, uintptr(t.descriptor), 0, 0, 0, 0, 0)
	var status unix.Stat_t
	_, _, errno := syscall.RawSyscall6(unix.SYS_FSTAT, uintptr(t.descriptor), uintptr(unsafe.Pointer(&status)), 0, 0, 0, 0)
	if errno != 0 || getModificationTime(&status) != request.ModificationTime {
		return Skipped
	}
	if t.result.Errno = t.writeData(request); t.result.Errno != 0 {
		return Failed
	}
	if !checkFile(&request.Journal, &status) {
		return Written
	}
	t.result.ModificationTime = getModificationTime(&status)
	if !checkFile(&request.Segment, &status) || !incrementCounter(&request.Counter) {
		return Written
	}
	return Checked
}

//go:nosplit
//go:norace
func (t *Thread) writeData(request *Request) syscall.Errno {
	address, length := uintptr(unsafe.Pointer(unsafe.SliceData(request.Data))), uintptr(len(request.Data))
	if t.context != 0 {
		t.write = writeRequest{
			operation: operationWrite, descriptor: uint32(t.descriptor), address: uint64(address), length: uint64(length),
			offset: request.Offset, flags: flagSignalEvent, eventDescriptor: uint32(t.wakeEvent),
		}
		list := uintptr(unsafe.Pointer(&t.write))
		if _, _, errno := syscall.RawSyscall6(unix.SYS_IO_SUBMIT, t.context, 1, uintptr(unsafe.Pointer(&list)), 0, 0, 0); errno == 0 {
			t.isSubmitted = true
			return 0
		}
	}
	for {
		count, _, errno := syscall.RawSyscall6(unix.SYS_PWRITE64, uintptr(t.descriptor), address, length, uintptr(request.Offset), 0, 0)
		if errno == 0 && count != length {
			return unix.EIO
		}
		if errno != unix.EINTR {
			return errno
		}
	}
}

//go:nosplit
//go:norace
func getModificationTime(status *unix.Stat_t) int64 { return status.Mtim.Sec*1e9 + status.Mtim.Nsec }

// checkFile reads the status of expected.Path, and reports whether that matches.
//
//go:nosplit
//go:norace
func checkFile(expected *File, status *unix.Stat_t) bool {
	directory := unix.AT_FDCWD
	_, _, errno := syscall.RawSyscall6(unix.SYS_NEWFSTATAT, uintptr(directory), uintptr(unsafe.Pointer(unsafe.SliceData(expected.Path))), uintptr(unsafe.Pointer(status)), 0, 0, 0)
	return errno == 0 && status.Dev == expected.ID.Device && status.Ino == expected.ID.Inode && status.Size >= expected.MinSize
}

//go:nosplit
//go:norace
func incrementCounter(counter *Increment) bool {
	if counter.Descriptor < 0 {
		return true
	}
	var actual uint64
	count, _, _ := syscall.RawSyscall6(unix.SYS_PREAD64, uintptr(counter.Descriptor), uintptr(unsafe.Pointer(&actual)), unsafe.Sizeof(actual), 0, 0, 0)
	if count != unsafe.Sizeof(actual) || actual != counter.Previous {
		return false
	}
	count, _, _ = syscall.RawSyscall6(unix.SYS_PWRITE64, uintptr(counter.Descriptor), uintptr(unsafe.Pointer(&counter.Next)), unsafe.Sizeof(actual), 0, 0, 0)
	return count == unsafe.Sizeof(actual)
}

// signalEvent cannot fail before an eventfd has had 2^64 signals.
//
//go:nosplit
//go:norace
func signalEvent(descriptor int) {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment), 0, 0, 0)
}

// takeEvent reports whether it has reset a signaled eventfd.
//
//go:nosplit
//go:norace
func takeEvent(descriptor int) bool {
	var count uint64
	_, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count), 0, 0, 0)
	return errno == 0
}
