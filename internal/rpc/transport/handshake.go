package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxHandshakeBytes bounds the memory of an unauthenticated connection. A client sends about 3 KiB.
const maxHandshakeBytes = 16 << 10

// maxServerHandshakeBytes is that bound for a dialed connection. A server also names the CAs that it trusts, in up to 64 KiB.
const maxServerHandshakeBytes = maxHandshakeBytes + 64<<10

const (
	// handshakeTimeSlice is the CPU time that handshakes may use between two yields. A yield before each
	// step would limit a busy verifier to a few hundred handshakes a second.
	handshakeTimeSlice = time.Millisecond
	// minRemainingTime keeps a handshake from starting that could not end before its deadline.
	minRemainingTime = time.Second
	// addressQueueCount is the number of queues among which the clients' addresses are divided.
	addressQueueCount = 256

	// spareProtocol is the ALPN entry of a connection that its client needs only if another fails. No server selects it.
	spareProtocol = "qcmesh-spare/1"
	// firstInputBytes of a ClientHello from crypto/tls include its ALPN entries, whatever the server's name.
	firstInputBytes = 512
	// A spare connection waits for up to maxSpareDelay, which leaves its handshake half of the timeout.
	maxSpareDelay, sparePollInterval = 5 * time.Second, 5 * time.Millisecond
)

var errAbandoned = errors.New("the connection was closed, or had almost timed out, before its TLS handshake began")

// HandshakeLimiter keeps a burst of TLS handshakes from delaying established connections. A
// handshake needs a permit while it computes, and returns it while it waits for the other end.
// Handshakes that have started come first. The others start in order of arrival, in round robin among addresses.
// Those of spare connections come last: after a restart, a third of all can wait without delaying a verdict.
type HandshakeLimiter struct {
	// ReportWait, if set, gets the connection under TLS when its first input starts to wait for a permit, and when that wait ends.
	ReportWait func(conn net.Conn, isWaiting bool)
	// AfterHandshake, if set, gets the connection under TLS when its handshake has ended or failed.
	AfterHandshake func(net.Conn)

	permits *semaphore.Weighted
	// entry lets only one new handshake at a time wait for a permit, and each of addressEntries only one for entry.
	entry          *semaphore.Weighted
	addressEntries [addressQueueCount]*semaphore.Weighted
	addressSeed    maphash.Seed
	yield          func(context.Context) error
	// usedTime sums the time for which permits were held since the last yield.
	usedTime atomic.Int64
	// spareEntry lets one spare connection at a time poll waitingCount, the number of new handshakes that wait for a permit.
	spareEntry   *semaphore.Weighted
	waitingCount atomic.Int64
}

// NewHandshakeLimiter returns a limiter for permitCount computations at a time. After each
// handshakeTimeSlice it calls yield, which waits until more urgent work has run.
func NewHandshakeLimiter(permitCount int, yield func(context.Context) error) *HandshakeLimiter {
	l := &HandshakeLimiter{
		permits: semaphore.NewWeighted(int64(permitCount)), entry: semaphore.NewWeighted(1), addressSeed: maphash.MakeSeed(), yield: yield,
		spareEntry: semaphore.NewWeighted(1),
	}
	for index := range l.addressEntries {
		l.addressEntries[index] = semaphore.NewWeighted(1)
	}
	return l
}

// Handshake runs the handshake of a connection from Listen.
func (l *HandshakeLimiter) Handshake(ctx context.Context, conn *tls.Conn) error {
	handshake := &limitedHandshake{ctx: ctx, limiter: l}
	handshake.entryErr = handshake.enter(conn.NetConn().(*socket))
	return l.runHandshake(conn, handshake)
}

// HandshakeWithPriority is Handshake ahead of all that have not started. After a restart
// every client dials at once, and none can be served until the node has reached its peers.
func (l *HandshakeLimiter) HandshakeWithPriority(ctx context.Context, conn *tls.Conn) error {
	return l.runHandshake(conn, &limitedHandshake{ctx: ctx, limiter: l})
}

// waitForEntry returns when a new handshake would get its first permit.
func (l *HandshakeLimiter) waitForEntry(ctx context.Context) error {
	handshake := &limitedHandshake{ctx: ctx, limiter: l}
	defer handshake.release()
	return handshake.acquire(l.entry)
}

func (l *HandshakeLimiter) runHandshake(conn *tls.Conn, handshake *limitedHandshake) error {
	s := conn.NetConn().(*socket)
	s.handshake, handshake.maxBytes = handshake, maxHandshakeBytes
	if s.isDialed {
		handshake.maxBytes = maxServerHandshakeBytes
	}
	defer func() {
		s.handshake.release()
		s.handshake = nil
		if l.AfterHandshake != nil {
			l.AfterHandshake(s)
		}
	}()
	return conn.HandshakeContext(handshake.ctx)
}

// limitedHandshake is the state of one handshake under a limiter.
type limitedHandshake struct {
	ctx     context.Context
	limiter *HandshakeLimiter
	// The first read returns the result of enter, so that the tls.Conn has the error.
	firstInput []byte
	entryErr   error
	// acquiredAt is zero without a permit.
	acquiredAt              time.Time
	receivedBytes, maxBytes int
}

// read returns the permit while it waits for input. Unless it fails, it holds one again afterwards.
func (h *limitedHandshake) read(s *socket, buffer []byte) (int, error) {
	if h.entryErr != nil {
		return 0, h.entryErr
	}
	if len(h.firstInput) > 0 {
		count := copy(buffer, h.firstInput)
		h.firstInput = h.firstInput[count:]
		return count, nil
	}
	h.release()
	if h.receivedBytes >= h.maxBytes {
		return 0, fmt.Errorf("the TLS handshake is incomplete after %d bytes, expected at most %d", h.receivedBytes, h.maxBytes)
	}
	count, err := s.Conn.Read(buffer)
	h.receivedBytes += count
	if err == nil {
		err = h.acquire()
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// enter waits for an accepted connection's first input, and then for a permit. It runs before
// crypto/tls, whose calls would double the stack of each waiting connection.
func (h *limitedHandshake) enter(s *socket) error {
	stopClosing := context.AfterFunc(h.ctx, func() { s.Close() })
	input := make([]byte, firstInputBytes)
	count, err := s.Conn.Read(input)
	stopClosing()
	if err != nil {
		return cmp.Or(h.ctx.Err(), err)
	}
	h.firstInput, h.receivedBytes = input[:count], count
	if report := h.limiter.ReportWait; report != nil {
		report(s, true)
		defer report(s, false)
	}
	if bytes.Contains(h.firstInput, []byte(spareProtocol)) {
		endAt := time.Now().Add(maxSpareDelay)
		if err := h.limiter.spareEntry.Acquire(h.ctx, 1); err != nil {
			return err
		}
		defer h.limiter.spareEntry.Release(1)
		for h.limiter.waitingCount.Load() > 0 && time.Now().Before(endAt) && h.ctx.Err() == nil {
			time.Sleep(sparePollInterval)
		}
	}
	h.limiter.waitingCount.Add(1)
	defer h.limiter.waitingCount.Add(-1)
	host, _, _ := net.SplitHostPort(s.RemoteAddr().String())
	if err := h.acquire(h.limiter.addressEntries[maphash.String(h.limiter.addressSeed, host)%addressQueueCount], h.limiter.entry); err != nil {
		return err
	}
	if deadline, hasDeadline := h.ctx.Deadline(); hasDeadline && time.Until(deadline) < minRemainingTime || isClosedByPeer(s.Conn) {
		return errAbandoned
	}
	return nil
}

// acquire holds entries, in their order, while it waits for a permit.
func (h *limitedHandshake) acquire(entries ...*semaphore.Weighted) error {
	if err := h.waitForPermit(entries); err != nil {
		return err
	}
	var err error
	if used := h.limiter.usedTime.Load(); used >= int64(handshakeTimeSlice) && h.limiter.usedTime.CompareAndSwap(used, 0) {
		err = h.limiter.yield(h.ctx)
	}
	h.acquiredAt = time.Now()
	return err
}

func (h *limitedHandshake) waitForPermit(entries []*semaphore.Weighted) error {
	for _, entry := range entries {
		if err := entry.Acquire(h.ctx, 1); err != nil {
			return err
		}
		defer entry.Release(1)
	}
	return h.limiter.permits.Acquire(h.ctx, 1)
}

func (h *limitedHandshake) release() {
	if !h.acquiredAt.IsZero() {
		h.limiter.usedTime.Add(int64(time.Since(h.acquiredAt)))
		h.acquiredAt = time.Time{}
		h.limiter.permits.Release(1)
	}
}
