package transport_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
)

// endpoint is one end of a connection, and what its handler has received.
type endpoint struct {
	*transport.Conn
	frames chan []byte
	closed chan error
}

func newEndpoint(conn *transport.Conn) *endpoint {
	return &endpoint{conn, make(chan []byte, 1000), make(chan error, 1)}
}

func (e *endpoint) newHandler() transport.Handler {
	return transporttest.Handler{
		OnFrame: func(payload []byte) error { e.frames <- bytes.Clone(payload); return nil },
		OnClose: func(err error) { e.closed <- err },
	}
}

// connectPair returns once a frame has passed in each direction.
func connectPair(t *testing.T, group transport.Group) (client, server *endpoint) {
	network := transporttest.NewNetwork(t, protocol)
	client, server = newEndpoint(group.NewConn(protocol)), newEndpoint(group.NewConn(protocol))
	address := network.AcceptConnections(func(established *tls.Conn) { server.Serve(t.Context(), established, server.newHandler()) })
	client.Dial(t.Context(), address, network.ClientTLS, client.newHandler())
	sendFrame(client.Conn, nil)
	sendFrame(server.Conn, nil)
	<-client.frames
	<-server.frames
	return client, server
}

func runWithEachReader(t *testing.T, test func(*testing.T, transport.Group)) {
	t.Run("native", func(t *testing.T) { test(t, transport.NewGroup()) })
	t.Run("blocking", func(t *testing.T) { test(t, transport.NewBlockingGroup()) })
}

func TestPausedConnectionDelaysItsFramesAndLosesNone(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, group transport.Group) {
		const pause, frameCount = 100 * time.Millisecond, 16
		client, server := connectPair(t, group)
		start := time.Now()
		server.PauseReading(pause)
		server.PauseReading(time.Nanosecond)
		for index := range frameCount { // More than the sockets' buffers take.
			sendFrame(client.Conn, bytes.Repeat([]byte{byte(index)}, 1<<20))
		}
		for index := range frameCount {
			if !bytes.Equal(<-server.frames, bytes.Repeat([]byte{byte(index)}, 1<<20)) {
				t.Fatalf("frame %d differs from the one sent", index)
			}
			if elapsed := time.Since(start); elapsed < pause {
				t.Fatalf("frame %d arrived after %v, expected at least %v", index, elapsed, pause)
			}
		}
	})
}

func TestCloseEndsAPausedConnectionAtBothEnds(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, group transport.Group) {
		client, server := connectPair(t, group)
		server.PauseReading(time.Hour)
		server.Close()
		if err := <-server.closed; !errors.Is(err, net.ErrClosed) {
			t.Errorf("the server closed with %v, expected %v", err, net.ErrClosed)
		}
		if err := <-client.closed; !errors.Is(err, io.EOF) {
			t.Errorf("the client closed with %v, expected %v", err, io.EOF)
		}
	})
}

func TestFailedDialReachesTheHandler(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, group transport.Group) {
		network := transporttest.NewNetwork(t, protocol)
		address := network.AcceptConnections(func(established *tls.Conn) { established.Close() })
		config := network.ClientTLS.Clone()
		expected := errors.New("rejected by the test")
		config.VerifyConnection = func(tls.ConnectionState) error { return expected }
		client := newEndpoint(group.NewConn(protocol))
		client.Dial(t.Context(), address, config, client.newHandler())
		if err := <-client.closed; !errors.Is(err, expected) {
			t.Errorf("closed with %v, expected %v", err, expected)
		}
	})
}
