package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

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
)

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
	if err := transport.LimitUnacknowledgedTime(socket, maxUnacknowledgedTime); err != nil {
		_ = socket.Close()
		return nil, err
	}
	open, closeSocket := context.WithCancel(lifetime)
	context.AfterFunc(open, func() { _ = socket.Close() })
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
