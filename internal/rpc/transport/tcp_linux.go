package transport

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// LimitUnacknowledgedTime makes the TCP connection conn fail once sent data has waited that long for an acknowledgment.
func LimitUnacknowledgedTime(conn net.Conn, timeout time.Duration) error {
	socket, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(controlErr, err)
}

// setRetransmissionLimits lets a connection outlast a partition, so that its end needs no handshake.
func (s *polledSocket) setRetransmissionLimits() error {
	// The option fails before Linux 6.15. The owner of a stalled connection then has to replace it.
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
	return unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadPeerTimeout.Milliseconds()))
}

func (s *polledSocket) isRetransmitting() bool {
	s.socket.mutex.Lock()
	defer s.socket.mutex.Unlock()
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits > 0
}
