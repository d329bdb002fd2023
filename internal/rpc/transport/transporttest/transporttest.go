// Package transporttest runs framed servers on loopback for tests.
package transporttest

import (
	"crypto/tls"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// Handler is a transport.Handler made of functions. OnClose may be nil.
type Handler struct {
	OnFrame func(payload []byte) error
	OnClose func(err error)
}

func (h Handler) HandleFrame(payload []byte) error { return h.OnFrame(payload) }

func (Handler) HandleIdle() {}

func (h Handler) HandleClose(err error) {
	if h.OnClose != nil {
		h.OnClose(err)
	}
}

// ClientName is the identity of Network.ClientTLS.
const ClientName = "payments"

// Network is a set of servers that trust one client identity.
type Network struct {
	ClientTLS *tls.Config
	t         *testing.T
	protocol  *transport.Protocol
	serverTLS *tls.Config
}

// NewNetwork returns a network whose servers stop when the test ends.
func NewNetwork(t *testing.T, protocol *transport.Protocol) *Network {
	issuer, err := ca.New()
	if err != nil {
		t.Fatal(err)
	}
	issue := func(role credentials.Role, name string, hosts ...string) *credentials.Credentials {
		tlsCredentials, err := issuer.NewCredentials(credentials.Identity{Role: role, Name: name}, hosts...)
		if err != nil {
			t.Fatal(err)
		}
		return tlsCredentials
	}
	serverTLS := issue(credentials.RoleNode, "node-0", "127.0.0.1").ServerConfig()
	serverTLS.NextProtos = []string{protocol.Name}
	return &Network{issue(credentials.RoleClient, ClientName).ClientConfig(), t, protocol, serverTLS}
}

// StartServer passes each frame to onFrame, and returns the server's address.
func (n *Network) StartServer(onFrame func(conn *transport.Conn, payload []byte) error) string {
	ctx := n.t.Context()
	return n.AcceptConnections(func(established *tls.Conn) {
		conn := transport.NewConn(n.protocol)
		conn.Serve(ctx, established, Handler{OnFrame: func(payload []byte) error { return onFrame(conn, payload) }})
	})
}

// AcceptConnections starts a server that calls serve on a new goroutine after
// each handshake, and returns its address.
func (n *Network) AcceptConnections(serve func(*tls.Conn)) string {
	ctx := n.t.Context()
	listener, err := transport.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if established := tls.Server(accepted, n.serverTLS); established.HandshakeContext(ctx) == nil {
				go serve(established)
			}
		}
	}()
	return listener.Addr().String()
}
