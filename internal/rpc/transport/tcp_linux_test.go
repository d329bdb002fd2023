package transport_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// This test must not be parallel, because it lowers a limit of the process.
func TestFailedResolutionReportsTheDescriptorLimit(t *testing.T) {
	network, conn := transporttest.NewNetwork(t, protocol), transport.NewConn(protocol)
	defer conn.Close()
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	closed := make(chan error, 1)
	// The resolver reports an unknown host for this name without a query.
	go conn.Dial(t.Context(), "malformed..name:7000", network.ClientTLS, transporttest.Handler{OnClose: func(err error) { closed <- err }})
	if err := <-closed; !errors.Is(err, syscall.EMFILE) {
		t.Errorf("the dial failed with %v, expected EMFILE", err)
	}
}
