package client

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/dial"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

const (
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
func (c *Client) dialWithEviction(open func() (net.Conn, error)) (net.Conn, error) {
	conn, err := open()
	for count := 0; count < maxEvictionCount && collector.IsDescriptorError(err); count++ {
		c.router.CloseIdleLink()
		if count > 0 {
			go c.http.CloseIdleConnections() // TLS may wait for the other end
		}
		time.Sleep(evictionDelay)
		conn, err = open()
	}
	return conn, err
}

// dialTLS opens a connection for Client.Service that closes when lifetime ends, or just before the
// verifier's certificate expires, also during a call. It modifies config.
func dialTLS(ctx, lifetime context.Context, address string, config *tls.Config) (net.Conn, error) {
	if lifetime.Err() != nil {
		return nil, net.ErrClosed
	}
	open, closeSocket := context.WithCancel(lifetime)
	connection, err := new(dial.Dialer).Dial(ctx, address, func(ctx context.Context, socket net.Conn) (*tls.Conn, error) {
		context.AfterFunc(open, func() { _ = socket.Close() })
		go func() {
			transport.WaitForPacketLoss(open, socket, maxUnacknowledgedTime)
			closeSocket()
		}()
		return dial.NewTLSHandshake(address, config)(ctx, &boundSocket{socket, open.Done(), closeSocket})
	})
	if err != nil {
		closeSocket()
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
