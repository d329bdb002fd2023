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
		var permitHasPriority []bool
		gate := make(chan struct{})
		limiter := NewHandshakeLimiter(func(ctx context.Context) error {
			<-gate
			permitHasPriority = append(permitHasPriority, ctx.Value(priorityKey{}) != nil)
			return context.Canceled
		})
		limiter.permits = semaphore.NewWeighted(1)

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
		// One handshake has the permit, and one has entered the queue for it.
		if index := slices.Index(permitHasPriority, true); index != 2 {
			t.Errorf("the priority handshake got permit %d, expected permit 2", index)
		}
	})
}
