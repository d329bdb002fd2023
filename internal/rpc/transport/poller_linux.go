package transport

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxEventCount bounds the connections of one pass. epoll serves the others next. It far exceeds a batch of
	// signature checks, so that a backlog forms where package admission can measure and order it.
	maxEventCount = 1024
	// closesPerPass keeps thousands of failed connections from delaying the others, because
	// closing one costs as much as several frames.
	closesPerPass = 4
	// minPauseDuration is about the cost of a wake-up.
	minPauseDuration = 50 * time.Microsecond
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
	// mainSet has the connections and the watched descriptors. pauseSet has only the latter, and is nil without EnablePauses.
	mainSet, pauseSet *eventSet
	// readAt is when Poll last found a connection ready.
	readAt         time.Time
	hasUnreadInput bool

	sockets map[int32]*polledSocket
	// failed has, oldest first, the sockets that have left the set and are not closed yet.
	failed     []*polledSocket
	watched    map[int32]func()
	ciphertext []byte
	buffers    *readBuffers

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

func (p *Poller) openDescriptors() (err error) {
	if err := p.open(); err != nil {
		return err
	}
	p.mainSet, err = p.openSet()
	p.watched[int32(p.wakeEvent)] = func() { p.isWoken.Store(false) }
	p.watched[int32(p.mainSet.timer)] = func() { p.mainSet.timerDeadline = time.Time{} }
	return err
}

// EnablePauses must precede PollWithInterval and WatchDescriptor.
func (p *Poller) EnablePauses() (err error) {
	p.pauseSet, err = p.openSet()
	return err
}

func (p *Poller) closeDescriptors() {
	p.close()
	p.mainSet.close()
	p.pauseSet.close()
}

// NewConn returns a connection that is not established yet. Poll calls its handler.
func (p *Poller) NewConn(protocol *Protocol) *Conn { return &Conn{protocol: protocol, reader: p} }

// WatchDescriptor makes Poll call handle whenever descriptor signals new input. It
// is edge-triggered, so handle need not read an eventfd. One signal may cause two calls.
func (p *Poller) WatchDescriptor(descriptor int, handle func()) error {
	p.watched[int32(descriptor)] = handle
	err := p.mainSet.watchEdges(descriptor)
	if err == nil && p.pauseSet != nil {
		err = p.pauseSet.watchEdges(descriptor)
	}
	return err
}

func (p *Poller) control(operation, descriptor int, events uint32) error {
	return controlEpoll(p.mainSet.descriptor, operation, descriptor, events)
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
	// Keeping an earlier setting saves a system call per request.
	if armed := p.mainSet.timerDeadline; !deadline.IsZero() && (armed.IsZero() || deadline.Before(armed)) {
		p.mainSet.setTimer(deadline)
	}
	events := p.waitForEvents(p.mainSet)
	p.hasUnreadInput = len(events) == maxEventCount
	for _, event := range events {
		if socket := p.sockets[event.Fd]; socket != nil {
			p.readAt = p.returnedAt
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

// PollWithInterval is Poll, except that it ignores the connections and deadline until interval has passed since their
// last pass, unless that has left input unread. Wake and a watched descriptor still make it return at once. It may return early.
func (p *Poller) PollWithInterval(deadline time.Time, interval time.Duration) {
	if end := p.readAt.Add(interval); interval > 0 && !p.hasUnreadInput && time.Until(end) > minPauseDuration {
		// A signal ends most pauses, so one setting of the timer serves several.
		if armed := p.pauseSet.timerDeadline; end.Before(armed) || time.Until(armed) <= 0 {
			p.pauseSet.setTimer(end)
		}
		for _, event := range p.waitForEvents(p.pauseSet) {
			if handle := p.watched[event.Fd]; handle != nil {
				handle()
			}
		}
		// Otherwise Poll gets the same signals from mainSet.
		if end.Sub(p.returnedAt) > minPauseDuration {
			return
		}
	}
	p.Poll(deadline)
}

func (p *Poller) closeFailedSockets(maxCount int) {
	for range min(maxCount, len(p.failed)) {
		socket := p.failed[0]
		p.failed[0], p.failed = nil, p.failed[1:]
		socket.finish()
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
