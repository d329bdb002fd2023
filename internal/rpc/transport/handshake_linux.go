package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosedByPeer reports whether the other end has closed or reset conn, also if input is unread.
func isClosedByPeer(conn net.Conn) (isClosed bool) {
	system, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	if raw, err := system.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // After a failure, the next read fails too.
			count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = err == nil && count > 0
		})
	}
	return isClosed
}
