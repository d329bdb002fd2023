package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/eventloop"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// reportingConn sends its index when it is closed.
type reportingConn struct {
	net.Conn
	index  int
	closed chan int
}

func (c reportingConn) Close() error {
	c.closed <- c.index
	return nil
}

func TestOldestIdleConnectionOfTheSameIdentityIsClosed(t *testing.T) {
	var idle idleConnections
	closed := make(chan int, maxIdleConnections)
	newConn := func(index int) net.Conn { return reportingConn{index: index, closed: closed} }
	idle.addConnection("other", newConn(-2))
	idle.addConnection("leaking", newConn(-1))
	idle.removeConnection(newConn(-1))
	for index := range maxIdleConnections + 1 {
		idle.addConnection("leaking", newConn(index))
	}
	if count := len(idle.byConn); count != maxIdleConnections+1 {
		t.Fatalf("%d connections are idle, expected %d", count, maxIdleConnections+1)
	}
	if index := <-closed; index != 0 {
		t.Errorf("closed connection %d, expected 0", index)
	}
}

func TestFramedConnectionCountsAsIdle(t *testing.T) {
	directory := t.TempDir()
	meshtest.RequireNoError(t, deployment.Init(deployment.Options{Directory: directory, NodeCount: 1, Replicas: 1, Mesh: deployment.DefaultMesh, BasePort: 7000}))
	config, err := deployment.LoadNodeConfig(directory, 0)
	meshtest.RequireNoError(t, err)
	var s server
	s.loop, err = eventloop.New(t.Context(), eventloop.Config{Node: config, Logger: slog.New(slog.DiscardHandler)})
	meshtest.RequireNoError(t, err)
	defer s.loop.Close()
	closed := make(chan int, maxIdleConnections)
	for index := range maxIdleConnections {
		s.idleConnections.addConnection(transporttest.ClientName, reportingConn{index: index, closed: closed})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	network := transporttest.NewNetwork(t, framedProtocols[clientwire.VoteProtocol])
	address := network.AcceptConnections(func(conn *tls.Conn) { s.serveFrames(ctx, conn) })
	go transport.NewConn(framedProtocols[clientwire.VoteProtocol]).Dial(ctx, address, network.ClientTLS, transporttest.Handler{})
	select {
	case <-closed:
	case <-ctx.Done():
		t.Errorf("%d idle connections and a framed one are open, expected the oldest to close", maxIdleConnections)
	}
}
