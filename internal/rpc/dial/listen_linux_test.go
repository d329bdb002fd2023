package dial

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestListenerIsNotMultipath(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	var protocol int
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		protocol, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PROTOCOL)
	}))
	require.NoError(t, err)
	require.Equal(t, "SO_PROTOCOL", protocol, unix.IPPROTO_TCP)
}
