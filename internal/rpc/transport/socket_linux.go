package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes a non-blocking socket without telling the Go
// scheduler. An ordinary system call wakes the runtime's monitor thread, which
// in a lightly loaded process costs more than the message itself.
type rawSocket struct {
	conn             syscall.RawConn
	reading, writing transfer
}

// transfer is the state of one system call, kept so that a call allocates nothing.
type transfer struct {
	buffer  []byte
	count   uintptr
	errno   syscall.Errno
	perform func(descriptor uintptr) (isDone bool)
}

func (t *transfer) call(number, descriptor uintptr) {
	for t.errno = unix.EINTR; t.errno == unix.EINTR; {
		t.count, _, t.errno = unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)))
	}
}

func (r *rawSocket) initialize(conn *net.TCPConn) {
	r.conn, _ = conn.SyscallConn() // fails only for a nil connection
	r.reading.perform = func(descriptor uintptr) bool {
		r.reading.call(unix.SYS_READ, descriptor)
		return r.reading.errno != unix.EAGAIN
	}
	r.writing.perform = func(descriptor uintptr) bool {
		r.writing.call(unix.SYS_WRITE, descriptor)
		return true
	}
}

func (r *rawSocket) setAcknowledgementTimeout() {
	// A failure means that the socket is closed, which its reader reports.
	_ = r.conn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
}

// read fills some of a buffer that is not empty.
func (r *rawSocket) read(buffer []byte) (int, error) {
	r.reading.buffer = buffer
	switch err := r.conn.Read(r.reading.perform); {
	case err != nil:
		return 0, err
	case r.reading.errno != 0:
		return 0, os.NewSyscallError("read", r.reading.errno)
	case r.reading.count == 0:
		return 0, io.EOF
	}
	return int(r.reading.count), nil
}

// writeWithoutBlocking returns how much of data the kernel took. On any error it
// returns 0, and the blocking write that follows meets that error again.
func (r *rawSocket) writeWithoutBlocking(data []byte) int {
	r.writing.buffer = data
	err := r.conn.Write(r.writing.perform)
	if r.writing.buffer = nil; err != nil || r.writing.errno != 0 {
		return 0
	}
	return int(r.writing.count)
}
