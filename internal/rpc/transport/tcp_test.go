package transport_test

import (
	"context"
	"crypto/rand"
	"net"
	"testing"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// nameServerDials gets a value for each query. No query leaves the process.
var nameServerDials = make(chan struct{})

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		select {
		case nameServerDials <- struct{}{}:
		case <-ctx.Done():
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}}
}

func TestSlowNameResolutionIsNoStall(t *testing.T) {
	network, conn := transporttest.NewNetwork(t, protocol), transport.NewConn(protocol)
	defer conn.Close()
	// The name is new, so this dial cannot join the resolution of an earlier one.
	go conn.Dial(t.Context(), rand.Text()+".invalid:7000", network.ClientTLS, transporttest.Handler{})
	<-nameServerDials
	require.Equal(t, "IsStalled during the resolution", conn.IsStalled(), false)
}
