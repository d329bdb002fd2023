package meshclient

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/dial"
)

// newHTTPClient returns a client that trusts no node if config is nil.
func newHTTPClient(config *tls.Config) *http.Client {
	transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: 10 * time.Second}}
	// Before its first dial, the transport replaces a nil TLSClientConfig.
	transport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		dialer := dial.Dialer{Timeout: DefaultTimeout}
		conn, err := dialer.Dial(ctx, address, dial.NewTLSHandshake(address, transport.TLSClientConfig.Clone()))
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
	return &http.Client{Transport: transport}
}

// limitConnections makes client keep one connection per node, and returns a function that closes all of them, busy or not.
// A dial outlives its call, so frequent calls would otherwise each leave a handshake open at a paused node.
func limitConnections(client *http.Client) (closeAll func()) {
	transport := client.Transport.(*http.Transport)
	lifetime, closeAll := context.WithCancel(context.Background())
	dialTLS := transport.DialTLSContext
	transport.MaxConnsPerHost = 1
	transport.DialTLSContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := dialTLS(lifetime, network, address)
		if err == nil {
			context.AfterFunc(lifetime, func() { _ = conn.(*tls.Conn).NetConn().Close() })
		}
		return conn, err
	}
	return closeAll
}

// StartCallTimeout returns a context for calls to nodes that ends timeout after the first
// lookup of their names, so that a slow name server does not make them look stopped. Timeout bounds both together.
func (o *Observer) StartCallTimeout(ctx context.Context, timeout time.Duration, nodes ...topology.NodeID) (context.Context, context.CancelFunc) {
	timeout = min(timeout, o.Timeout)
	lookups, cancel := context.WithTimeout(ctx, o.Timeout-timeout)
	defer cancel()
	var pending sync.WaitGroup
	for _, node := range nodes {
		pending.Go(func() { dial.WaitForFirstLookup(lookups, o.Addresses.Find(node).API) })
	}
	pending.Wait()
	return context.WithTimeout(ctx, timeout)
}
