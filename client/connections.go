package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"
)

const dialTimeout = 10 * time.Second

// dialTLS opens a connection for Client.Service that closes when lifetime ends, also during a call.
// It modifies config.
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
	connection := tls.Client(&boundSocket{socket, lifetime.Done(), context.AfterFunc(lifetime, func() { _ = socket.Close() })}, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}

// boundSocket is a socket that ends with its client.
type boundSocket struct {
	net.Conn
	clientClosed <-chan struct{}
	unregister   func() bool
}

// Write fails as soon as the client is closed. The socket itself closes on another goroutine.
func (s *boundSocket) Write(data []byte) (int, error) {
	select {
	case <-s.clientClosed:
		return 0, net.ErrClosed
	default:
		return s.Conn.Write(data)
	}
}

func (s *boundSocket) Close() error {
	s.unregister()
	return s.Conn.Close()
}
