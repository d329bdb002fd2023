package aio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Event is a nonblocking eventfd.
type Event int

// NewEvent returns an unreadable Event.
func NewEvent() (Event, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return Event(descriptor), os.NewSyscallError("eventfd", err)
}

// Signal makes the descriptor readable.
func (e Event) Signal() { e.transferCounter(unix.SYS_WRITE) }

// Reset makes the descriptor unreadable.
func (e Event) Reset() { e.transferCounter(unix.SYS_READ) }

// transferCounter ignores the only possible error, EAGAIN: the descriptor has the requested state already.
func (e Event) transferCounter(systemCall uintptr) {
	counter := uint64(1)
	_, _, _ = unix.RawSyscall(systemCall, uintptr(e), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
}

// Close releases the descriptor.
func (e Event) Close() error { return unix.Close(int(e)) }
