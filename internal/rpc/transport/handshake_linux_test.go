package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestHandshakeOfAClientThatHasLeftDoesNotStart(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = dialed.Write(make([]byte, 100))
	require.NoError(t, err)
	require.Equal(t, "the client has left", isClosedByPeer(accepted.(*socket).Conn), false)
	require.NoError(t, dialed.Close())
	for !isClosedByPeer(accepted.(*socket).Conn) {
		time.Sleep(time.Millisecond)
	}
	f := newLimiterFixture()
	f.permits.Release(1)
	if err := f.Handshake(t.Context(), tls.Server(accepted, new(tls.Config))); !errors.Is(err, errAbandoned) {
		t.Errorf("the handshake ended with %v, expected %v", err, errAbandoned)
	}
}
