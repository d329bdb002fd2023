package router

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// listenWithFullBacklog returns an address whose SYNs the kernel drops.
func listenWithFullBacklog(t *testing.T) string {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(descriptor) })
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	require.NoError(t, unix.Listen(descriptor, 0))
	name, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", name.(*unix.SockaddrInet4).Port)
	queued, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { queued.Close() })
	return address
}

func TestConnectDoesNotWaitForAnOwnerThatAnswersNoSYN(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stalled := &connection{conn: transport.NewConn(clientProtocols[clientwire.VoteProtocol]), dialed: make(chan struct{})}
	go stalled.conn.Dial(ctx, listenWithFullBacklog(t), new(tls.Config), transporttest.Handler{OnClose: func(error) {}})
	require.NoError(t, waitForDials(ctx, []*connection{stalled}, nil))
}
