package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// limiterFixture has a limiter with one permit, which the test holds until runHandshakes.
type limiterFixture struct {
	*HandshakeLimiter
	handshakes sync.WaitGroup
	yieldCount int
	// ended has the names of the handshakes, which each fail after their first record header.
	ended  []string
	errors map[string]error
	mutex  sync.Mutex
}

type namedConn struct {
	net.Conn
	name    string
	address net.IP
	fixture *limiterFixture
}

func (c namedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.address} }

// Write gets the alert, for which the handshake holds the permit.
func (c namedConn) Write(data []byte) (int, error) {
	const computationTime = handshakeTimeSlice / 4
	time.Sleep(computationTime)
	c.fixture.ended = append(c.fixture.ended, c.name)
	return len(data), nil
}

func newLimiterFixture() *limiterFixture {
	f := &limiterFixture{errors: map[string]error{}}
	f.HandshakeLimiter = NewHandshakeLimiter(1, func(context.Context) error { f.yieldCount++; return nil })
	f.permits.TryAcquire(1)
	return f
}

func (f *limiterFixture) startHandshake(ctx context.Context, name string, address net.IP, handshake func(context.Context, *tls.Conn) error) {
	clientEnd, serverEnd := net.Pipe()
	oversizedHeader := []byte{22, 3, 3, 255, 255}
	f.handshakes.Go(func() { _, _ = clientEnd.Write(append(oversizedHeader, name...)) })
	f.handshakes.Go(func() {
		err := handshake(ctx, tls.Server(&socket{Conn: namedConn{serverEnd, name, address, f}}, new(tls.Config)))
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.errors[name] = err
	})
	synctest.Wait()
}

func (f *limiterFixture) startBurst(ctx context.Context, count int) {
	for range count {
		f.startHandshake(ctx, "burst", net.IPv4zero, f.Handshake)
	}
}

func (f *limiterFixture) runHandshakes() {
	f.permits.Release(1)
	f.handshakes.Wait()
}

func TestPriorityHandshakeOvertakesThoseThatHaveNotStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLimiterFixture()
		f.startBurst(t.Context(), 100)
		f.startHandshake(t.Context(), "peer", net.IPv4zero, f.HandshakeWithPriority)
		f.runHandshakes()
		// One handshake has entered the queue for the permit.
		require.Equal(t, "the index of the priority handshake", slices.Index(f.ended, "peer"), 1)
	})
}

func TestSpareHandshakeWaitsForOthersButNotForever(t *testing.T) {
	for delay, expectedIndex := range map[time.Duration]int{0: 100, maxSpareDelay + sparePollInterval: 50} {
		synctest.Test(t, func(t *testing.T) {
			f := newLimiterFixture()
			f.startBurst(t.Context(), 50)
			f.startHandshake(t.Context(), spareProtocol, net.IPv4zero, f.Handshake)
			time.Sleep(delay)
			f.startBurst(t.Context(), 50)
			f.runHandshakes()
			require.Equal(t, "the index of the spare handshake", slices.Index(f.ended, spareProtocol), expectedIndex)
		})
	}
}

func TestBurstFromOneAddressDoesNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLimiterFixture()
		getQueue := func(address net.IP) uint64 {
			return maphash.String(f.addressSeed, address.String()) % addressQueueCount
		}
		other := net.IPv4(127, 0, 0, 1)
		for getQueue(other) == getQueue(net.IPv4zero) {
			other[len(other)-1]++
		}
		f.startBurst(t.Context(), 100)
		f.startHandshake(t.Context(), "other", other, f.Handshake)
		f.runHandshakes()
		require.Equal(t, "the index of the other address's handshake", slices.Index(f.ended, "other"), 1)
	})
}

func TestHandshakesYieldOncePerTimeSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLimiterFixture()
		f.startBurst(t.Context(), 101)
		f.runHandshakes()
		require.Equal(t, "yields", f.yieldCount, 25)
	})
}

func TestHandshakeThatWouldTimeOutDoesNotStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLimiterFixture()
		waitingCount := 0
		f.ReportWait = func(_ net.Conn, isWaiting bool) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			waitingCount += map[bool]int{true: 1, false: -1}[isWaiting]
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*minRemainingTime)
		defer cancel()
		f.startHandshake(ctx, "late", net.IPv4zero, f.Handshake)
		f.startBurst(t.Context(), 1)
		time.Sleep(minRemainingTime + 1)
		require.Equal(t, "waiting connections", waitingCount, 2)
		f.runHandshakes()
		require.Equal(t, "waiting connections", waitingCount, 0)
		require.Equal(t, "the late handshake was abandoned", errors.Is(f.errors["late"], errAbandoned), true)
		require.Equal(t, "handshakes that began", len(f.ended), 1)
	})
}
