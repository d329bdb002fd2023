// Package dial opens the TCP connections of nodes, clients and commands.
//
// A name lookup runs apart from the dials that need it, so no caller's timeout ends it, and the
// process keeps each host's addresses until a later lookup succeeds. That is safe because TLS
// authenticates the other end. A host's addresses are dialed in parallel, staggered as in RFC 8305.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const (
	defaultTimeout = 10 * time.Second
	// attemptDelay is how long an unanswered address delays the next.
	attemptDelay = 250 * time.Millisecond
	// stallTimeout exceeds the round trip of any working network.
	stallTimeout = 750 * time.Millisecond

	// DeadPeerTimeout closes a connection, idle or not, whose other end has acknowledged nothing.
	DeadPeerTimeout   = 5 * time.Minute
	keepAliveIdleTime = time.Minute
	keepAliveInterval = 30 * time.Second
)

var keepAlive = net.KeepAliveConfig{
	Enable: true, Idle: keepAliveIdleTime, Interval: keepAliveInterval, Count: int((DeadPeerTimeout - keepAliveIdleTime) / keepAliveInterval),
}

// Listen returns a plain TCP listener with the keep-alive of dialed connections. Go's default
// is Multipath TCP, whose sockets lack options that callers set, such as TCP_USER_TIMEOUT.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive}
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", address)
}

func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: keepAlive}
	dialer.SetMultipathTCP(false)
	return dialer.DialContext(ctx, "tcp", address)
}

// Dialer makes one connection at a time. The zero value is ready for use.
type Dialer struct {
	// Timeout bounds the TCP and TLS handshakes, but not the name lookup. Zero means 10 s.
	Timeout time.Duration
	// lastAttemptAt is set while all addresses have been dialed and none has answered.
	lastAttemptAt atomic.Pointer[time.Time]
	// reached is that of the last successful Dial, if its endpoint has a host name.
	reached atomic.Pointer[reachedAddress]
}

type reachedAddress struct {
	cache         *hostCache
	name, address string
}

// HandshakeFunc runs the TLS handshake on a TCP connection.
type HandshakeFunc func(ctx context.Context, conn net.Conn) (*tls.Conn, error)

// Dial connects to the host:port endpoint. If handshake fails, Dial closes the
// connection, and later dials prefer the host's other addresses.
func (d *Dialer) Dial(ctx context.Context, endpoint string, handshake HandshakeFunc) (*tls.Conn, error) {
	return d.dialWith(ctx, processCache, connectTCP, endpoint, handshake)
}

// IsStalled reports whether the network loses the packets of the current Dial to every address.
// It is safe for concurrent use.
func (d *Dialer) IsStalled() bool {
	startedAt := d.lastAttemptAt.Load()
	return startedAt != nil && time.Since(*startedAt) >= stallTimeout
}

// HasHostMoved reports whether the host name of the last successful Dial no longer has the address that was reached. It does not
// wait for the name servers, so only a later call sees the result of the lookup that it starts. It is safe for concurrent use.
func (d *Dialer) HasHostMoved() bool {
	reached := d.reached.Load()
	return reached != nil && reached.cache.isAddressRemoved(reached.name, reached.address)
}

type connectFunc func(ctx context.Context, address string) (net.Conn, error)

func (d *Dialer) dialWith(ctx context.Context, cache *hostCache, connect connectFunc, endpoint string, handshake HandshakeFunc) (*tls.Conn, error) {
	name, port, err := net.SplitHostPort(endpoint)
	if err != nil {
		return nil, err
	}
	addresses, refresh, err := cache.resolveHost(ctx, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(d.Timeout, defaultTimeout))
	defer cancel()
	winner := d.connectFirst(ctx, addresses, refresh, func(ctx context.Context, address string) (net.Conn, error) {
		return connect(ctx, net.JoinHostPort(address, port))
	})
	if winner.err != nil {
		return nil, winner.err
	}
	established, err := handshake(ctx, winner.conn)
	cache.rankAddress(name, winner.address, err == nil)
	if err != nil {
		_ = winner.conn.Close()
		return nil, err
	}
	if needsLookup(name) {
		d.reached.Store(&reachedAddress{cache, name, winner.address})
	}
	return established, nil
}

// attempt is the result of a TCP connect to one IP address.
type attempt struct {
	address string
	conn    net.Conn
	err     error
}

// connectFirst returns the first connection to one of addresses, or to one that refresh finds meanwhile.
// It fails once all have failed, because a dead name server must not delay the next dial.
func (d *Dialer) connectFirst(ctx context.Context, addresses []string, refresh *lookup, connect connectFunc) attempt {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer d.lastAttemptAt.Store(nil)
	results, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	var refreshed <-chan struct{}
	if refresh != nil {
		refreshed = refresh.done
	}
	var failure error
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			go func(result attempt) {
				result.conn, result.err = connect(ctx, result.address)
				select {
				case results <- result:
				case <-returned:
					if result.err == nil {
						_ = result.conn.Close()
					}
				}
			}(attempt{address: addresses[startedCount]})
			if startedCount++; startedCount < len(addresses) {
				d.lastAttemptAt.Store(nil)
				nextAttempt = time.After(attemptDelay)
			} else {
				d.lastAttemptAt.Store(new(time.Now()))
			}
		}
		select {
		case <-nextAttempt:
		case <-refreshed:
			refreshed, addresses = nil, appendMissing(slices.Clip(addresses), refresh.addresses)
		case result := <-results:
			if result.err == nil {
				return result
			}
			if failedCount++; failure == nil {
				failure = result.err
			} else {
				failure = fmt.Errorf("%w; %w", failure, result.err)
			}
		}
	}
	return attempt{err: failure}
}

// NewTLSHandshake returns the client's handshake with the host of endpoint, for HTTP. It modifies config.
func NewTLSHandshake(endpoint string, config *tls.Config) HandshakeFunc {
	host, _, _ := net.SplitHostPort(endpoint)
	config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), []string{"h2", "http/1.1"}
	return func(ctx context.Context, conn net.Conn) (*tls.Conn, error) {
		established := tls.Client(conn, config)
		return established, established.HandshakeContext(ctx)
	}
}
