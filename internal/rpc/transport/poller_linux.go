package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventCount bounds the connections of one pass. epoll serves the others next. It far exceeds a batch of
	// signature checks, so that a backlog forms where package admission can measure and order it.
	maxEventCount = 1024
	// closesPerPass keeps thousands of failed connections from delaying the others, because
	// closing one costs as much as several frames.
	closesPerPass = 4
)

// Poller reads connections from an epoll set, on the goroutine that calls Poll. Only
// NewConn and Wake may be called on other goroutines.
//
// The goroutine parks in Go's network poller. Its system calls are raw ones, because an ordinary
// one would wake the runtime's monitor thread. So an event wakes one thread. See journal/decisions/request-path.md.
type Poller struct {
	// BeforeFrames, if set, runs after each read and before the handler gets its frames.
	BeforeFrames func()

	waiter
	// timer is a timerfd in the set.
	timer int

	sockets map[int32]*polledSocket
	// failed has, oldest first, the sockets that have left the set and are not closed yet.
	failed  []*polledSocket
	watched map[int32]func()
	// timerDeadline is zero while the timer is not armed.
	timerDeadline time.Time
	ciphertext    []byte
	buffers       *readBuffers

	// isWoken saves the system call of a Wake that follows another.
	isWoken atomic.Bool

	mutex    sync.Mutex
	arrivals []*Conn
	isClosed bool
}

// NewPoller returns a poller without connections. records may be nil.
func NewPoller(records RecordBuffers) (*Poller, error) {
	p := &Poller{sockets: make(map[int32]*polledSocket), watched: make(map[int32]func())}
	p.buffers = &readBuffers{plaintext: make([]byte, maxRecordBytes), records: records}
	if err := p.openDescriptors(); err != nil {
		p.closeDescriptors()
		return nil, fmt.Errorf("create a poller: %w", err)
	}
	return p, nil
}

func (p *Poller) openDescriptors() error {
	var timerErr error
	p.timer, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err := errors.Join(p.open(), timerErr); err != nil {
		return err
	}
	return errors.Join(p.WatchDescriptor(p.wakeEvent, func() { p.isWoken.Store(false) }),
		p.WatchDescriptor(p.timer, func() { p.timerDeadline = time.Time{} }))
}

func (p *Poller) closeDescriptors() {
	p.close()
	_ = unix.Close(p.timer)
}

// NewConn returns a connection that is not established yet. Poll calls its handler.
func (p *Poller) NewConn(protocol *Protocol) *Conn { return &Conn{protocol: protocol, reader: p} }

// WatchDescriptor makes Poll call handle whenever descriptor signals new input. It
// is edge-triggered, so handle need not read an eventfd.
func (p *Poller) WatchDescriptor(descriptor int, handle func()) error {
	p.watched[int32(descriptor)] = handle
	return p.control(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN|unix.EPOLLET)
}

func (p *Poller) control(operation, descriptor int, events uint32) error {
	return controlEpoll(p.set, operation, descriptor, events)
}

// Wake makes the current or the next Poll return.
func (p *Poller) Wake() {
	if p.isWoken.Swap(true) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		p.signalWakeEvent()
	}
}

// Poll waits for an event, for Wake, or until deadline if that is not zero. It then makes one pass:
// it reads once from each connection that has input. It may return early.
func (p *Poller) Poll(deadline time.Time) {
	p.armTimer(deadline)
	for _, event := range p.waitForEvents() {
		if socket := p.sockets[event.Fd]; socket != nil {
			socket.handleEvents(event.Events)
		} else if handle := p.watched[event.Fd]; handle != nil {
			handle()
		}
	}
	arrivals := p.takeArrivals()
	p.closeFailedSockets(closesPerPass + len(arrivals)) // Closes never fall behind arrivals.
	for _, c := range arrivals {
		p.attachConn(c)
	}
	if len(p.failed) > 0 {
		p.Wake()
	}
}

func (p *Poller) closeFailedSockets(maxCount int) {
	for range min(maxCount, len(p.failed)) {
		socket := p.failed[0]
		p.failed[0], p.failed = nil, p.failed[1:]
		socket.finish()
	}
}

// armTimer makes the timerfd fire at deadline or before. It keeps an earlier setting, which saves
// a system call per request. A Go timer would wake the monitor thread and start a goroutine.
func (p *Poller) armTimer(deadline time.Time) {
	if deadline.IsZero() || !p.timerDeadline.IsZero() && !deadline.Before(p.timerDeadline) {
		return
	}
	p.timerDeadline = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(time.Until(deadline).Nanoseconds(), 1))} // Zero would disarm it.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno))
	}
}

// adoptConn queues c for the next Poll. If the poller is closed, it closes c and does not call its handler.
func (p *Poller) adoptConn(c *Conn) {
	p.mutex.Lock()
	isClosed := p.isClosed
	if !isClosed {
		p.arrivals = append(p.arrivals, c)
	}
	p.mutex.Unlock()
	if isClosed {
		c.Close()
	}
	p.Wake()
}

func (p *Poller) hasArrivals() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.arrivals) > 0
}

func (p *Poller) takeArrivals() (arrivals []*Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	arrivals, p.arrivals = p.arrivals, nil
	return arrivals
}

func (p *Poller) runBeforeFrames() {
	if p.BeforeFrames != nil {
		p.BeforeFrames()
	}
}

func (p *Poller) prepareReadBuffer(protocol *Protocol) []byte {
	const defaultMaxReadBytes = 32 << 10
	size := cmp.Or(protocol.MaxReadBytes, defaultMaxReadBytes)
	p.ciphertext = slices.Grow(p.ciphertext[:0], size)
	return p.ciphertext[:size]
}

// Close finishes all connections.
func (p *Poller) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	for _, c := range p.takeArrivals() {
		c.finish(net.ErrClosed)
	}
	for _, socket := range p.sockets {
		socket.fail(net.ErrClosed)
	}
	p.closeFailedSockets(len(p.failed))
	p.closeDescriptors()
}
