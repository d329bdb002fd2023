package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const hostName = "v0.mesh.test"

var (
	errResolverTimeout = &net.DNSError{Name: hostName, IsTimeout: true}
	errUnknownHost     = &net.DNSError{Name: hostName, IsNotFound: true}
	errWrongServer     = errors.New("wrong server")
)

// fakeNetwork has a resolver, and servers that behave as their addresses say. Time is that of synctest.
type fakeNetwork struct {
	t                      *testing.T
	cache                  *hostCache
	answer                 atomic.Pointer[fakeAnswer]
	lookupCount, openCount atomic.Int32
}

type fakeAnswer struct {
	delay     time.Duration
	err       error
	addresses []string
}

type fakeConn struct {
	net.Conn
	network *fakeNetwork
	address string
}

func (c *fakeConn) Close() error {
	c.network.openCount.Add(-1)
	return nil
}

func runOnFakeNetwork(t *testing.T, test func(*testing.T, *fakeNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &fakeNetwork{t: t}
		n.cache = newHostCache(func(ctx context.Context, _ string) ([]string, error) {
			n.lookupCount.Add(1)
			answer := n.answer.Load()
			select {
			case <-time.After(answer.delay):
				return answer.addresses, answer.err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		test(t, n)
		time.Sleep(lookupTimeout)
		require.Equal(t, "open connections", n.openCount.Load(), 0)
	})
}

func (n *fakeNetwork) setAnswer(delay time.Duration, err error, addresses ...string) {
	n.answer.Store(&fakeAnswer{delay, err, addresses})
}

func (n *fakeNetwork) connect(ctx context.Context, endpoint string) (net.Conn, error) {
	address, _, _ := net.SplitHostPort(endpoint)
	switch address {
	case "silent", "silent2":
		<-ctx.Done()
		return nil, ctx.Err()
	case "refusing":
		return nil, syscall.ECONNREFUSED
	case "exhausted":
		return nil, syscall.EMFILE
	case "late":
		time.Sleep(2 * attemptDelay)
	}
	n.openCount.Add(1)
	return &fakeConn{network: n, address: address}, nil
}

// dialHost returns the address that it has reached.
func (n *fakeNetwork) dialHost(ctx context.Context, dialer *Dialer) (address string, err error) {
	_, err = dialer.dialWith(ctx, n.cache, n.connect, hostName+":7000", func(ctx context.Context, conn net.Conn) (*tls.Conn, error) {
		if address = conn.(*fakeConn).address; address == "wrong" {
			return nil, errWrongServer
		}
		return nil, errors.Join(ctx.Err(), conn.Close())
	})
	return address, err
}

func (n *fakeNetwork) requireDial(expectedAddress string, expectedErr error, expectedDuration time.Duration) {
	n.t.Helper()
	start := time.Now()
	address, err := n.dialHost(n.t.Context(), new(Dialer))
	if duration := time.Since(start); address != expectedAddress || !errors.Is(err, expectedErr) || duration != expectedDuration {
		n.t.Fatalf("the dial reached %q with error %v after %v, expected %q with error %v after %v", address, err, duration, expectedAddress, expectedErr, expectedDuration)
	}
}

func TestEveryAddressIsDialedAndTheWorkingOneComesFirstNextTime(t *testing.T) {
	runOnFakeNetwork(t, func(_ *testing.T, n *fakeNetwork) {
		n.setAnswer(0, nil, "silent", "refusing", "late", "working")
		n.requireDial("working", nil, 2*attemptDelay)
		n.requireDial("working", nil, 0)
	})
}

func TestAddressOfAnotherServerComesLastNextTime(t *testing.T) {
	runOnFakeNetwork(t, func(_ *testing.T, n *fakeNetwork) {
		n.setAnswer(0, nil, "wrong", "working")
		n.requireDial("wrong", errWrongServer, 0)
		n.requireDial("working", nil, 0)
	})
}

func TestErrorHasTheCauseOfEachAddress(t *testing.T) {
	runOnFakeNetwork(t, func(_ *testing.T, n *fakeNetwork) {
		n.setAnswer(0, nil, "refusing", "exhausted", "silent")
		n.requireDial("", syscall.ECONNREFUSED, defaultTimeout)
		n.requireDial("", syscall.EMFILE, defaultTimeout)
	})
}

func TestDialIsStalledOnlyWhenEveryAddressIsOverdue(t *testing.T) {
	runOnFakeNetwork(t, func(t *testing.T, n *fakeNetwork) {
		n.setAnswer(5*time.Second, nil, "silent", "silent2")
		var dialer Dialer
		go func() { _, _ = n.dialHost(t.Context(), &dialer) }()
		for range (5*time.Second + attemptDelay + stallTimeout) / time.Millisecond {
			require.Equal(t, "IsStalled", dialer.IsStalled(), false)
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, "IsStalled", dialer.IsStalled(), true)
		time.Sleep(defaultTimeout)
		require.Equal(t, "IsStalled after the dial", dialer.IsStalled(), false)
	})
}

func TestTimeoutExcludesTheLookup(t *testing.T) {
	runOnFakeNetwork(t, func(_ *testing.T, n *fakeNetwork) {
		n.setAnswer(3*defaultTimeout, nil, "working")
		n.requireDial("working", nil, 3*defaultTimeout)
	})
}

func TestOneLookupOutlastsTheDialsThatNeedIt(t *testing.T) {
	runOnFakeNetwork(t, func(t *testing.T, n *fakeNetwork) {
		n.setAnswer(15*time.Second, nil, "working")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var dials sync.WaitGroup
		for range 100 {
			dials.Go(func() { _, _ = n.dialHost(ctx, new(Dialer)) })
		}
		dials.Wait()
		time.Sleep(6 * time.Second)
		require.Equal(t, "lookup count", n.lookupCount.Load(), 1)
		n.requireDial("working", nil, refreshDelay)
	})
}

func TestKnownAddressOutlivesTheResolver(t *testing.T) {
	runOnFakeNetwork(t, func(_ *testing.T, n *fakeNetwork) {
		n.setAnswer(0, nil, "working")
		n.requireDial("working", nil, 0)
		n.setAnswer(10*time.Second, errResolverTimeout)
		n.requireDial("working", nil, refreshDelay)
		n.requireDial("working", nil, 0)
		time.Sleep(time.Hour)
		n.setAnswer(0, errUnknownHost)
		n.requireDial("working", nil, 0)
	})
}

func TestDialFollowsAHostThatMoves(t *testing.T) {
	runOnFakeNetwork(t, func(_ *testing.T, n *fakeNetwork) {
		n.setAnswer(0, nil, "old")
		n.requireDial("old", nil, 0)
		n.setAnswer(refreshDelay/2, nil, "refusing")
		n.requireDial("", syscall.ECONNREFUSED, refreshDelay/2)
		n.setAnswer(5*time.Second, nil, "silent")
		n.requireDial("", syscall.ECONNREFUSED, refreshDelay)
		time.Sleep(5 * time.Second)
		n.setAnswer(5*time.Second, nil, "new")
		n.requireDial("new", nil, 5*time.Second)
	})
}

func TestFallbackReplacesOnlyAFailedResolver(t *testing.T) {
	runOnFakeNetwork(t, func(_ *testing.T, n *fakeNetwork) {
		n.cache.addFallback(hostName, "source")
		n.setAnswer(time.Second, errUnknownHost)
		n.requireDial("", errUnknownHost, time.Second)
		n.setAnswer(time.Second, errResolverTimeout)
		n.requireDial("source", nil, time.Second)
		n.setAnswer(0, nil, "working")
		n.requireDial("working", nil, 0)
		n.setAnswer(0, errResolverTimeout)
		n.requireDial("working", nil, 0)
	})
}

func TestOnlyTheFirstLookupIsAwaited(t *testing.T) {
	runOnFakeNetwork(t, func(t *testing.T, n *fakeNetwork) {
		n.setAnswer(20*time.Second, errResolverTimeout)
		start := time.Now()
		for _, name := range []string{hostName, hostName, "192.0.2.1", "2001:db8::1", ""} {
			n.cache.waitForFirstLookup(t.Context(), name)
			require.Equal(t, "elapsed time", time.Since(start), 20*time.Second)
		}
	})
}

func TestDialerNoticesThatItsHostHasMoved(t *testing.T) {
	runOnFakeNetwork(t, func(t *testing.T, n *fakeNetwork) {
		var dialer Dialer
		n.setAnswer(time.Second, nil, "old")
		_, err := n.dialHost(t.Context(), &dialer)
		require.NoError(t, err)
		// checkRepeatedly returns the last result of calls that span two intervals.
		checkRepeatedly := func() (hasMoved bool) {
			for range 100 {
				time.Sleep(2 * moveCheckInterval / 100)
				hasMoved = dialer.HasHostMoved()
			}
			return hasMoved
		}
		n.setAnswer(time.Second, errResolverTimeout)
		require.Equal(t, "HasHostMoved while the name servers fail", checkRepeatedly(), false)
		n.setAnswer(time.Second, nil, "new", "old")
		require.Equal(t, "HasHostMoved with a further address", checkRepeatedly(), false)
		n.setAnswer(time.Second, nil, "new")
		require.Equal(t, "HasHostMoved with only another address", checkRepeatedly(), true)
		require.Equal(t, "the number of lookups in six intervals, and of the dial", n.lookupCount.Load(), 7)
	})
}
