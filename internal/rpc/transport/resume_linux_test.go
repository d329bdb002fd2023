package transport_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOnlyAConnectionThatRetransmitsEverySecondWillResume(t *testing.T) {
	server, conn := startPollerServer(t), transport.NewConn(protocol)
	defer conn.Close()
	sendFrame := func() {
		conn.Send(func(buffer []byte) []byte { return buffer })
		conn.Flush()
	}
	go conn.Dial(t.Context(), server.address, server.network.ClientTLS, transporttest.Handler{})
	sendFrame()
	server.takePayloads(1)
	require.Equal(t, "WillResume without loss", conn.WillResume(), false)

	descriptor, dropAll := server.ListDescriptors()[0], unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	require.NoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	for sendFrame(); !conn.IsStalled(); {
		time.Sleep(10 * time.Millisecond)
	}
	_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	require.Equal(t, "WillResume during loss", conn.WillResume(), err == nil)
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	server.takePayloads(1)
}
