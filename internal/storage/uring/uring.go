// Package uring writes to a file through Linux's io_uring. The calling goroutine
// waits in Go's network poller, so it occupies no thread.
package uring

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These constants and structures are those of linux/io_uring.h.
const (
	operationWrite = 23         // IORING_OP_WRITE
	flagAsync      = 1 << 4     // IOSQE_ASYNC
	offsetQueues   = 0          // IORING_OFF_SQ_RING
	offsetEntries  = 0x10000000 // IORING_OFF_SQES
	// requiredFeatures is IORING_FEAT_SINGLE_MMAP and IORING_FEAT_NATIVE_WORKERS.
	requiredFeatures = 1<<0 | 1<<9
)

// parameters is struct io_uring_params.
type parameters struct {
	_, completionCount uint32
	_                  [3]uint32
	features           uint32
	_                  [4]uint32
	// These are offsets into the mapping of the queues.
	submissions struct{ _, tail, _, _, _, _, array, _, _, _ uint32 }
	completions struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

// submission is struct io_uring_sqe.
type submission struct {
	operation, flags uint8
	_                uint16
	descriptor       int32
	offset           int64
	address          uint64
	length           uint32
	_                [36]byte
}

// The layout of struct io_uring_cqe.
const completionSize, completionResultOffset = 16, 8

// Ring performs one write at a time. It is not safe for concurrent use.
type Ring struct {
	parameters
	descriptor int
	file       *os.File
	poller     syscall.RawConn
	pinner     runtime.Pinner
	// The kernel shares these mappings. The submission queue's index array is
	// zero from the start, which selects the only entry.
	queues, entry []byte
}

// New returns a ring. It fails where io_uring is disabled, as in many containers.
func New() (*Ring, error) {
	r := new(Ring)
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r.descriptor = int(descriptor)
	err := unix.SetNonblock(r.descriptor, true) // makes NewFile register it with the poller
	if r.file = os.NewFile(descriptor, "io_uring"); err == nil {
		err = r.mapQueues()
	}
	if err == nil {
		err = r.submitEntries(0) // a seccomp filter may deny only this system call
	}
	if err == nil {
		err = r.file.SetReadDeadline(time.Time{}) // fails if the registration did, which NewFile ignores
	}
	if err == nil {
		r.poller, err = r.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Ring) mapQueues() (err error) {
	if r.features&requiredFeatures != requiredFeatures {
		return fmt.Errorf("io_uring has features %#x, expected at least %#x", r.features, requiredFeatures)
	}
	const protection = unix.PROT_READ | unix.PROT_WRITE
	size := max(r.submissions.array+4, r.completions.entries+r.completionCount*completionSize)
	if r.queues, err = unix.Mmap(r.descriptor, offsetQueues, int(size), protection, unix.MAP_SHARED); err == nil {
		r.entry, err = unix.Mmap(r.descriptor, offsetEntries, int(unsafe.Sizeof(submission{})), protection, unix.MAP_SHARED)
	}
	return os.NewSyscallError("mmap", err)
}

func (r *Ring) getWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

// WriteAt writes a prefix of data, which must not be empty, and returns its length.
// After an error, the ring may only be closed.
func (r *Ring) WriteAt(file *os.File, data []byte, offset int64) (int, error) {
	r.pinner.Pin(&data[0])
	defer r.pinner.Unpin()
	if err := r.submitWrite(file, data, offset); err != nil {
		return 0, err
	}
	return r.completeWrite(file, data, offset)
}

func (r *Ring) submitWrite(file *os.File, data []byte, offset int64) error {
	// With flagAsync a kernel worker does the whole write, so io_uring_enter cannot block.
	*(*submission)(unsafe.Pointer(&r.entry[0])) = submission{
		operation: operationWrite, flags: flagAsync, descriptor: int32(file.Fd()),
		offset: offset, address: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint32(len(data)),
	}
	r.getWord(r.submissions.tail).Add(1)
	return r.submitEntries(1)
}

func (r *Ring) submitEntries(count uintptr) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), count, 0, 0, 0, 0); errno != 0 {
		return os.NewSyscallError("io_uring_enter", errno)
	}
	return nil
}

// completeWrite takes the arguments of submitWrite, and keeps file open until the kernel has used it.
func (r *Ring) completeWrite(file *os.File, data []byte, offset int64) (int, error) {
	switch result, err := r.awaitResult(); {
	case err != nil:
		return 0, err
	case result == -int32(unix.ECANCELED) || result == -int32(unix.EINTR):
		// Not a disk fault: the kernel could not start a worker, or the submitting thread exited.
		return file.WriteAt(data, offset)
	case result < 0:
		return 0, syscall.Errno(-result)
	case result == 0:
		return 0, io.ErrShortWrite
	default:
		return int(result), nil
	}
}

func (r *Ring) awaitResult() (int32, error) {
	head, tail := r.getWord(r.completions.head), r.getWord(r.completions.tail)
	if err := r.poller.Read(func(uintptr) bool { return head.Load() != tail.Load() }); err != nil {
		return 0, err
	}
	defer head.Add(1)
	return int32(r.getWord(r.completions.entries + head.Load()%r.completionCount*completionSize + completionResultOffset).Load()), nil
}

// Close releases the ring.
func (r *Ring) Close() (err error) {
	for _, mapping := range [][]byte{r.queues, r.entry} {
		if mapping != nil {
			err = errors.Join(err, unix.Munmap(mapping))
		}
	}
	return errors.Join(err, r.file.Close())
}
