package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

func getConnectionMemory(conn *tls.Conn) int {
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		return api.HTTP2ConnectionBytes
	}
	return api.HTTP1ConnectionBytes
}

// httpConnection is an authenticated connection of the API port that carries HTTP.
// net/http gets its plaintext, so that the policy sees each byte before it is parsed.
type httpConnection struct {
	*api.MeteredConn
	credential credential
	// expiry closes the connection with its certificate. Only idle connections and streams last that long.
	expiry *time.Timer
}

// credential is the client certificate of one HTTP connection.
type credential struct {
	credentials.Identity
	leaf *x509.Certificate
	// notAfter is the expiry of leaf or, if that is earlier, of its CA.
	notAfter time.Time
	// replaceAt is when responses start to ask the client for a new connection.
	replaceAt time.Time
	// err is set if the certificate names no valid identity.
	err error
	// refusal is set if the connection exceeds a limit. Each request then gets that error.
	refusal error
}

func getCredential(ctx context.Context) *credential {
	return &api.GetConn(ctx).(*httpConnection).credential
}

// checkCredential returns an error if c is revoked, or has expired although its
// connection is open, as after a step of the wall clock.
func (s *server) checkCredential(c *credential) error {
	if c.err != nil {
		return c.err
	}
	if c.notAfter.Before(c.leaf.NotAfter) && time.Now().After(c.notAfter) {
		return fmt.Errorf("the CA of %q expired at %s", c.Name, c.notAfter.Format(time.RFC3339))
	}
	return errors.Join(s.loop.CheckCaller(c.Identity), credentials.CheckExpiry(c.leaf, time.Now()))
}

// admitHTTPConnection returns conn for net/http. conn must have completed its handshake.
func (s *server) admitHTTPConnection(conn *tls.Conn) net.Conn {
	state := conn.ConnectionState()
	leaf, notAfter := state.PeerCertificates[0], transport.GetChainExpiry(&state)
	caller, err := credentials.FromCertificate(leaf)
	account, costPerByte := s.policy.GetAccount(caller.Name), admission.CostParsedByte
	if caller.Role == credentials.RoleAdministrator {
		costPerByte = admission.CostCopiedByte // registry updates are large, and opaque to the API
	}
	admitted := &httpConnection{
		MeteredConn: api.NewMeteredConn(api.CoalesceWrites(transport.LimitControlMessages(conn)), account, costPerByte),
		credential:  credential{Identity: caller, leaf: leaf, notAfter: notAfter, replaceAt: transport.ChooseReplacementTime(time.Now(), notAfter), err: err},
	}
	abort := func() {
		conn.NetConn().Close() // first, because writing the TLS alert may block
		admitted.Close()
	}
	admitted.credential.refusal = s.admitConnection(&api.TrackedConnection{
		Conn: admitted, Leaf: leaf.Raw, Account: account, MemoryBytes: getConnectionMemory(conn), MaxIdle: api.MaxIdleConnections, Close: abort,
	})
	admitted.expiry = time.AfterFunc(time.Until(notAfter), func() { admitted.Close() })
	s.clientConnectionCount.Add(1)
	return admitted
}

func (s *server) removeHTTPConnection(conn net.Conn) {
	// A connection of another type has failed its handshake.
	if admitted, isAuthenticated := conn.(*httpConnection); isAuthenticated {
		s.connections.RemoveConnection(conn)
		admitted.expiry.Stop()
		s.clientConnectionCount.Add(-1)
	}
}
