package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"
)

func TestPriorityHandshakeOvertakesThoseThatHaveNotStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type priorityKey struct{}
		var turnHasPriority []bool
		gate := make(chan struct{})
		limiter := NewHandshakeLimiter(func(ctx context.Context) error {
			<-gate
			turnHasPriority = append(turnHasPriority, ctx.Value(priorityKey{}) != nil)
			return context.Canceled
		})
		limiter.turns = semaphore.NewWeighted(1)

		var handshakes sync.WaitGroup
		start := func(ctx context.Context, handshake func(context.Context, *tls.Conn) error) {
			clientEnd, serverEnd := net.Pipe()
			handshakes.Go(func() { _, _ = clientEnd.Write([]byte{0}) })
			handshakes.Go(func() { _ = handshake(ctx, tls.Server(&socket{Conn: serverEnd}, new(tls.Config))) })
			synctest.Wait()
		}
		for range 100 {
			start(t.Context(), limiter.Handshake)
		}
		start(context.WithValue(t.Context(), priorityKey{}, true), limiter.HandshakeWithPriority)
		close(gate)
		handshakes.Wait()
		// One handshake has the turn, and one has entered the queue for it.
		if index := slices.Index(turnHasPriority, true); index != 2 {
			t.Errorf("the priority handshake got turn %d, expected turn 2", index)
		}
	})
}
