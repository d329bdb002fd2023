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

// HandshakeLimiter keeps a burst of TLS handshakes from delaying established connections.
// A handshake takes a turn for each computation, and has none while it waits for the other end.
type HandshakeLimiter struct {
	// AfterHandshake, if set, gets the connection under TLS when its handshake has ended or failed.
	AfterHandshake func(net.Conn)

	turns *semaphore.Weighted
	// entry admits one new handshake to the queue for turns, so those that have started finish first.
	entry      *semaphore.Weighted
	beforeTurn func(context.Context) error
}

// NewHandshakeLimiter returns a limiter that uses at most half of the threads. Each turn
// starts with beforeTurn, which waits until more urgent work has run.
func NewHandshakeLimiter(beforeTurn func(context.Context) error) *HandshakeLimiter {
	return &HandshakeLimiter{turns: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))), entry: semaphore.NewWeighted(1), beforeTurn: beforeTurn}
}

// Handshake runs the handshake of a connection from Listen.
func (l *HandshakeLimiter) Handshake(ctx context.Context, conn *tls.Conn) error {
	return l.runHandshake(conn, &handshakeTurn{ctx: ctx, limiter: l})
}

// HandshakeWithPriority is Handshake ahead of all that have not started. After a restart
// every client dials at once, and none can be served until the node has reached its peers.
func (l *HandshakeLimiter) HandshakeWithPriority(ctx context.Context, conn *tls.Conn) error {
	return l.runHandshake(conn, &handshakeTurn{ctx: ctx, limiter: l, hasEntered: true})
}

// waitForEntry returns when a new handshake would get its first turn.
func (l *HandshakeLimiter) waitForEntry(ctx context.Context) error {
	turn := &handshakeTurn{ctx: ctx, limiter: l}
	defer turn.release()
	if err := turn.acquire(); err != nil {
		return err
	}
	return l.beforeTurn(ctx)
}

func (l *HandshakeLimiter) runHandshake(conn *tls.Conn, turn *handshakeTurn) error {
	s := conn.NetConn().(*socket)
	s.turn = turn
	defer func() {
		s.turn.release()
		s.turn = nil
		if l.AfterHandshake != nil {
			l.AfterHandshake(s)
		}
	}()
	return conn.HandshakeContext(turn.ctx)
}

// handshakeTurn is one handshake's claim on a limiter.
type handshakeTurn struct {
	ctx                context.Context
	limiter            *HandshakeLimiter
	hasEntered, isHeld bool
	receivedBytes      int
}

// read returns with a turn, unless it fails.
func (t *handshakeTurn) read(conn net.Conn, buffer []byte) (int, error) {
	t.release()
	if t.receivedBytes >= maxHandshakeBytes {
		return 0, fmt.Errorf("the TLS handshake is incomplete after %d bytes, expected at most %d", t.receivedBytes, maxHandshakeBytes)
	}
	count, err := conn.Read(buffer)
	t.receivedBytes += count
	if err == nil {
		err = t.acquire()
	}
	if err == nil {
		err = t.limiter.beforeTurn(t.ctx)
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

func (t *handshakeTurn) acquire() error {
	if !t.hasEntered {
		if err := t.limiter.entry.Acquire(t.ctx, 1); err != nil {
			return err
		}
		defer t.limiter.entry.Release(1)
	}
	err := t.limiter.turns.Acquire(t.ctx, 1)
	t.hasEntered, t.isHeld = true, err == nil
	return err
}

func (t *handshakeTurn) release() {
	if t.isHeld {
		t.isHeld = false
		t.limiter.turns.Release(1)
	}
}
