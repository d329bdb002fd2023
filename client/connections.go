package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

const (
	dialTimeout = 10 * time.Second
	// maxServiceConnections bounds the connections and dials to one verifier. A dial outlives its
	// call, so each call to a verifier that hangs would otherwise take a file descriptor.
	maxServiceConnections = 2
	// maxUnacknowledgedTime closes a connection whose packets are lost, as after a firewall has forgotten it.
	// The kernel of a verifier that is only slow or paused still acknowledges them.
	maxUnacknowledgedTime = 2 * time.Second
	// A dial that finds no file descriptor closes idle connections up to maxEvictionCount times, and waits evictionDelay for their sockets.
	maxEvictionCount = 4
	evictionDelay    = 10 * time.Millisecond
)

// dialWithEviction lets the connections of Service and those of votes share too few file descriptors.
func (c *Client) dialWithEviction(dial func() (net.Conn, error)) (net.Conn, error) {
	conn, err := dial()
	for count := 0; count < maxEvictionCount && collector.IsDescriptorError(err); count++ {
		c.router.CloseIdleLink()
		if count > 0 {
			go c.http.CloseIdleConnections() // TLS may wait for the other end
		}
		time.Sleep(evictionDelay)
		conn, err = dial()
	}
	return conn, err
}

// dialTLS opens a connection for Client.Service that closes when lifetime ends, or just before the
// verifier's certificate expires, also during a call. It modifies config.
func dialTLS(ctx, lifetime context.Context, network, address string, config *tls.Config) (net.Conn, error) {
	if lifetime.Err() != nil {
		return nil, net.ErrClosed
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	config.ServerName = cmp.Or(config.ServerName, host)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	open, closeSocket := context.WithCancel(lifetime)
	context.AfterFunc(open, func() { _ = socket.Close() })
	go func() {
		transport.WaitForPacketLoss(open, socket, maxUnacknowledgedTime)
		closeSocket()
	}()
	connection := tls.Client(&boundSocket{socket, open.Done(), closeSocket}, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, err
	}
	replaceAt := transport.ChooseReplacementTime(time.Now(), transport.GetChainExpiry(new(connection.ConnectionState())))
	expiry := time.AfterFunc(time.Until(replaceAt), closeSocket)
	context.AfterFunc(open, func() { expiry.Stop() })
	return connection, nil
}

// boundSocket is a socket that ends with its client.
type boundSocket struct {
	net.Conn
	closed <-chan struct{}
	cancel context.CancelFunc
}

// Write fails as soon as the client is closed. The socket itself closes on another goroutine.
func (s *boundSocket) Write(data []byte) (int, error) {
	select {
	case <-s.closed:
		return 0, net.ErrClosed
	default:
		return s.Conn.Write(data)
	}
}

func (s *boundSocket) Close() error {
	s.cancel()
	return s.Conn.Close()
}
