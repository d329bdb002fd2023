package reference

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 64
	maxReadBytes  = 64 << 10
	// maxOutputBytes bounds the queue for a paused or unreachable receiver. It holds
	// more than stallTimeout of one group's load at 40,000 records a second.
	maxOutputBytes = 64 << 20
	reconnectDelay = 100 * time.Millisecond
	// stallTimeout closes a connection whose data is not acknowledged. Otherwise TCP's
	// exponential backoff would keep it unusable long after a partition has ended.
	stallTimeout = 2 * time.Second
	closedSocket = -1
)

// connection is an accepted socket, or an outgoing one that send reopens.
type connection struct {
	socket int
	// peer is valid for an outgoing connection.
	peer netip.AddrPort
	// node is the load generator's index of the peer.
	node       int
	nextDialAt time.Time
	// lastLossAt is the last time at which a message may have been lost.
	lastLossAt    time.Time
	input, output []byte
	// needsFlush is set while the connection is in network.unflushed.
	needsFlush        bool
	isWaitingForWrite bool
}

// network is an epoll loop for one goroutine. No method but poll blocks. It bypasses
// package net, whose wake-ups of other threads would cost more than the job itself.
type network struct {
	epoll, listener int
	// timer is a timerfd, because the timeout of epoll has 50 µs of slack.
	timer       int
	wakeAt      time.Time
	connections map[int]*connection // by socket
	unflushed   []*connection
	events      [maxEventCount]unix.EpollEvent
	buffer      [recordBytes + maxReadBytes]byte
	// handleMessage may modify the message, which is valid only during the call.
	handleMessage func(*connection, message)
	// ownsProcess makes poll block without a notice to the Go scheduler, which stops
	// all other goroutines but saves waking the runtime's monitor thread.
	ownsProcess bool
}

func newNetwork(handleMessage func(*connection, message)) (*network, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	n := &network{epoll: epoll, listener: closedSocket, connections: make(map[int]*connection), handleMessage: handleMessage}
	n.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err == nil {
		err = n.watchSocket(unix.EPOLL_CTL_ADD, n.timer, unix.EPOLLIN)
	}
	if err != nil {
		n.close()
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	return n, nil
}

func (n *network) close() {
	for _, c := range n.connections {
		n.closeConnection(c)
	}
	unix.Close(n.timer)
	unix.Close(n.epoll)
}

func openSocket() (int, error) {
	return unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
}

func convertAddress(address netip.AddrPort) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
}

// listen opens a listening socket for the lifetime of the process.
func (n *network) listen(address netip.AddrPort) (err error) {
	n.listener, err = openSocket()
	if err == nil {
		err = errors.Join(unix.SetsockoptInt(n.listener, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(n.listener, convertAddress(address)))
	}
	if err == nil {
		err = errors.Join(unix.Listen(n.listener, unix.SOMAXCONN), n.watchSocket(unix.EPOLL_CTL_ADD, n.listener, unix.EPOLLIN))
	}
	if err != nil {
		return fmt.Errorf("listen on %s: %w", address, err)
	}
	return nil
}

func (n *network) watchSocket(operation, socket int, events uint32) error {
	return unix.EpollCtl(n.epoll, operation, socket, &unix.EpollEvent{Events: events, Fd: int32(socket)})
}

func (n *network) attachSocket(c *connection, socket int) {
	c.socket, n.connections[socket] = socket, c
	err := errors.Join(
		unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds())),
		n.watchSocket(unix.EPOLL_CTL_ADD, socket, unix.EPOLLIN))
	if err != nil {
		n.closeConnection(c)
	}
}

func (n *network) closeConnection(c *connection) {
	delete(n.connections, c.socket)
	unix.Close(c.socket)
	c.lastLossAt = time.Now()
	c.socket, c.input, c.output, c.isWaitingForWrite = closedSocket, c.input[:0], c.output[:0], false
}

// dial starts to connect. A failure appears as an error of the next read or write.
func (n *network) dial(c *connection) {
	c.nextDialAt = time.Now().Add(reconnectDelay)
	if socket, err := openSocket(); err == nil {
		n.attachSocket(c, socket)
		_ = unix.Connect(c.socket, convertAddress(c.peer))
	}
}

// send queues m until the next flush. It drops m if c is closed or its queue is full.
func (n *network) send(c *connection, m message) {
	if c.socket == closedSocket && c.peer.IsValid() && time.Now().After(c.nextDialAt) {
		n.dial(c)
	}
	if c.socket == closedSocket || len(c.output) >= maxOutputBytes {
		c.lastLossAt = time.Now()
		return
	}
	c.output = append(c.output, m...)
	if !c.needsFlush && !c.isWaitingForWrite {
		c.needsFlush, n.unflushed = true, append(n.unflushed, c)
	}
}

// flush makes one write for each connection with new messages.
func (n *network) flush() {
	for _, c := range n.unflushed {
		c.needsFlush = false
		n.writeOutput(c)
	}
	n.unflushed = n.unflushed[:0]
}

// transferBytes calls read or write on a non-blocking socket.
func transferBytes(trap uintptr, socket int, data []byte) (byteCount int, isOpen bool) {
	result, _, errno := unix.RawSyscall(trap, uintptr(socket), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno == unix.EAGAIN || errno == unix.EINTR
	}
	return int(result), result > 0
}

func (n *network) writeOutput(c *connection) {
	if len(c.output) == 0 {
		return
	}
	byteCount, isOpen := transferBytes(unix.SYS_WRITE, c.socket, c.output)
	if byteCount == len(c.output) {
		c.output = c.output[:0]
	} else {
		c.output = c.output[byteCount:]
	}
	if isBlocked := len(c.output) > 0; isOpen && isBlocked != c.isWaitingForWrite {
		events := uint32(unix.EPOLLIN)
		if isBlocked {
			events |= unix.EPOLLOUT
		}
		c.isWaitingForWrite = isBlocked
		isOpen = n.watchSocket(unix.EPOLL_CTL_MOD, c.socket, events) == nil
	}
	if !isOpen {
		n.closeConnection(c)
	}
}

func (n *network) readInput(c *connection) {
	offset := copy(n.buffer[:], c.input)
	byteCount, isOpen := transferBytes(unix.SYS_READ, c.socket, n.buffer[offset:][:maxReadBytes])
	input := message(n.buffer[:offset+byteCount])
	for len(input) > 0 && input.getKind() < kindCount && len(input) >= messageBytes[input.getKind()] {
		size := messageBytes[input.getKind()]
		n.handleMessage(c, input[:size])
		input = input[size:]
	}
	if !isOpen || len(input) > 0 && input.getKind() >= kindCount {
		n.closeConnection(c)
		return
	}
	c.input = append(c.input[:0], input...)
}

// poll waits for input, and handles the messages of one read per socket. It returns
// at wakeAt at the latest, unless wakeAt has always been zero.
func (n *network) poll(wakeAt time.Time) error {
	if !wakeAt.Equal(n.wakeAt) {
		n.wakeAt = wakeAt
		delay := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(wakeAt), 1)))} // 0 would stop the timer
		if err := unix.TimerfdSettime(n.timer, 0, &delay, nil); err != nil {
			return os.NewSyscallError("timerfd_settime", err)
		}
	}
	call := unix.Syscall6
	if n.ownsProcess {
		call = unix.RawSyscall6
	}
	const noTimeout = ^uintptr(0)
	// n is on the heap, so the address stays valid during the call.
	eventCount, _, errno := call(unix.SYS_EPOLL_PWAIT, uintptr(n.epoll), uintptr(unsafe.Pointer(&n.events)), maxEventCount, noTimeout, 0, 0)
	if errno == unix.EINTR {
		return nil
	} else if errno != 0 {
		return os.NewSyscallError("epoll_pwait", errno)
	}
	for _, event := range n.events[:eventCount] {
		if int(event.Fd) == n.listener {
			if socket, _, err := unix.Accept4(n.listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC); err == nil {
				n.attachSocket(new(connection), socket)
			}
		} else if c := n.connections[int(event.Fd)]; c != nil {
			if event.Events&unix.EPOLLOUT != 0 {
				n.writeOutput(c)
			}
			if event.Events != unix.EPOLLOUT && c.socket != closedSocket {
				n.readInput(c)
			}
		}
	}
	return nil
}
