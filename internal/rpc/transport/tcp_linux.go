package transport

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// WaitForPacketLoss returns when ctx ends, or the TCP connection conn has retransmitted for timeout without any acknowledgment.
// TCP_USER_TIMEOUT would also end a connection whose peer merely does not read.
func WaitForPacketLoss(ctx context.Context, conn net.Conn, timeout time.Duration) {
	const sampleCount = 4
	socket, err := conn.(*net.TCPConn).SyscallConn()
	ticks := time.Tick(timeout / sampleCount)
	for lossCount := 0; err == nil && lossCount < sampleCount; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		err = socket.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			lossCount++
			if err != nil || info.Retransmits == 0 || info.Snd_wnd == 0 || time.Duration(info.Last_ack_recv)*time.Millisecond < timeout/sampleCount {
				lossCount = 0
			}
		})
	}
}

// setRetransmissionLimits lets a connection outlast a partition, so that its end needs no handshake.
func (s *polledSocket) setRetransmissionLimits() error {
	// The option fails before Linux 6.15. The owner of a stalled connection then has to replace it.
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
	return unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadPeerTimeout.Milliseconds()))
}

func (s *polledSocket) hasRetransmissionLimit() bool {
	s.socket.mutex.Lock()
	defer s.socket.mutex.Unlock()
	limit, err := unix.GetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	return err == nil && int64(limit) <= maxRetransmissionTimeout.Milliseconds()
}

func (s *polledSocket) isRetransmitting() bool {
	s.socket.mutex.Lock()
	defer s.socket.mutex.Unlock()
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits > 0
}
