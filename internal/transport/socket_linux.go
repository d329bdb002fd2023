package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func setAcknowledgementTimeout(raw syscall.RawConn) {
	// A failure means that the socket is closed, which its reader reports.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
}

// writeWithoutBlocking returns how much of data the kernel took. On any error it
// returns 0, and the blocking write that follows meets that error again.
func writeWithoutBlocking(raw syscall.RawConn, data []byte) (count int) {
	_ = raw.Write(func(descriptor uintptr) bool {
		count, _ = unix.Write(int(descriptor), data)
		return true
	})
	return max(count, 0)
}
