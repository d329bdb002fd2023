package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// maxHandshakeBytes bounds the memory of an unauthenticated connection. A client sends about 3 KiB.
const maxHandshakeBytes = 16 << 10

// maxServerHandshakeBytes is that bound for a dialed connection. A server also names the CAs that it trusts, in up to 64 KiB.
const maxServerHandshakeBytes = maxHandshakeBytes + 64<<10

// HandshakeLimiter keeps a burst of TLS handshakes from delaying established connections. A
// handshake needs a permit while it computes, and returns it while it waits for the other end.
type HandshakeLimiter struct {
	// AfterEntry, if set, gets the connection under TLS when its handshake gets its first permit.
	AfterEntry func(net.Conn)
	// AfterHandshake, if set, gets the connection under TLS when its handshake has ended or failed.
	AfterHandshake func(net.Conn)

	permits *semaphore.Weighted
	// entry lets only one new handshake at a time wait for a permit, so that those which have
	// started finish first.
	entry             *semaphore.Weighted
	beforeComputation func(context.Context) error
}

// NewHandshakeLimiter returns a limiter that uses at most half of the threads. A handshake calls
// beforeComputation each time it gets a permit. That function waits until more urgent work has run.
func NewHandshakeLimiter(beforeComputation func(context.Context) error) *HandshakeLimiter {
	return &HandshakeLimiter{permits: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))), entry: semaphore.NewWeighted(1), beforeComputation: beforeComputation}
}

// Handshake runs the handshake of a connection from Listen.
func (l *HandshakeLimiter) Handshake(ctx context.Context, conn *tls.Conn) error {
	return l.runHandshake(conn, &limitedHandshake{ctx: ctx, limiter: l})
}

// HandshakeWithPriority is Handshake ahead of all that have not started. After a restart
// every client dials at once, and none can be served until the node has reached its peers.
func (l *HandshakeLimiter) HandshakeWithPriority(ctx context.Context, conn *tls.Conn) error {
	return l.runHandshake(conn, &limitedHandshake{ctx: ctx, limiter: l, hasEntered: true})
}

// waitForEntry returns when a new handshake would get its first permit.
func (l *HandshakeLimiter) waitForEntry(ctx context.Context) error {
	handshake := &limitedHandshake{ctx: ctx, limiter: l}
	defer handshake.release()
	if err := handshake.acquire(); err != nil {
		return err
	}
	return l.beforeComputation(ctx)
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
	ctx                     context.Context
	limiter                 *HandshakeLimiter
	hasEntered, isHeld      bool
	receivedBytes, maxBytes int
}

// read returns the permit while it waits for input. Unless it fails, it holds one again afterwards.
func (h *limitedHandshake) read(s *socket, buffer []byte) (int, error) {
	h.release()
	if h.receivedBytes >= h.maxBytes {
		return 0, fmt.Errorf("the TLS handshake is incomplete after %d bytes, expected at most %d", h.receivedBytes, h.maxBytes)
	}
	count, err := s.Conn.Read(buffer)
	isFirst := h.receivedBytes == 0
	h.receivedBytes += count
	if err == nil {
		err = h.acquire()
	}
	if err == nil && isFirst && h.limiter.AfterEntry != nil {
		h.limiter.AfterEntry(s)
	}
	if err == nil {
		err = h.limiter.beforeComputation(h.ctx)
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

func (h *limitedHandshake) acquire() error {
	if !h.hasEntered {
		if err := h.limiter.entry.Acquire(h.ctx, 1); err != nil {
			return err
		}
		defer h.limiter.entry.Release(1)
	}
	err := h.limiter.permits.Acquire(h.ctx, 1)
	h.hasEntered, h.isHeld = true, err == nil
	return err
}

func (h *limitedHandshake) release() {
	if h.isHeld {
		h.isHeld = false
		h.limiter.permits.Release(1)
	}
}
