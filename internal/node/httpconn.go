package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// getConnectionMemory returns the bytes for the goroutines and the TLS and HTTP buffers of conn.
func getConnectionMemory(conn *tls.Conn) int {
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		return 80 << 10
	}
	return 32 << 10
}

// httpConnection is an authenticated connection of the API port that carries HTTP.
// net/http gets its plaintext, so that the policy sees each byte before it is parsed.
type httpConnection struct {
	*api.MeteredConn
	account     *admission.Account
	memoryBytes int
	credential  credential
	// expiry closes the connection with its certificate. Only idle connections and streams last that long.
	expiry *time.Timer
}

// credential is the client certificate of one HTTP connection.
type credential struct {
	credentials.Identity
	leaf *x509.Certificate
	// replaceAt is when responses start to ask the client for a new connection.
	replaceAt time.Time
	// err is set if the certificate names no valid identity.
	err error
}

type credentialKey struct{}

func getCredential(ctx context.Context) *credential { return ctx.Value(credentialKey{}).(*credential) }

// addCredential is an http.Server's ConnContext. A connection of another type has failed its handshake.
func addCredential(ctx context.Context, conn net.Conn) context.Context {
	if authenticated, isAuthenticated := conn.(*httpConnection); isAuthenticated {
		return context.WithValue(ctx, credentialKey{}, &authenticated.credential)
	}
	return ctx
}

// checkCredential returns an error if c is revoked, or has expired although its
// connection is open, as after a step of the wall clock.
func (s *server) checkCredential(c *credential) error {
	if c.err != nil {
		return c.err
	}
	return errors.Join(s.loop.CheckCaller(c.Identity), credentials.CheckExpiry(c.leaf, time.Now()))
}

// admitHTTPConnection returns conn for net/http, or closes it and returns nil if it
// exceeds its identity's shares. conn must have completed its handshake.
func (s *server) admitHTTPConnection(conn *tls.Conn) net.Conn {
	leaf := conn.ConnectionState().PeerCertificates[0]
	caller, err := credentials.FromCertificate(leaf)
	account, costPerByte := s.policy.GetAccount(caller.Name), admission.CostParsedByte
	if caller.Role == credentials.RoleAdministrator {
		costPerByte = admission.CostCopiedByte // registry updates are large, and opaque to the API
	}
	admitted := &httpConnection{
		MeteredConn: api.NewMeteredConn(api.CoalesceWrites(conn), account, costPerByte), account: account, memoryBytes: getConnectionMemory(conn),
		credential: credential{Identity: caller, leaf: leaf, replaceAt: transport.ChooseReplacementTime(time.Now(), leaf.NotAfter), err: err},
	}
	abort := func() {
		conn.NetConn().Close() // first, because writing the TLS alert may block
		admitted.Close()
	}
	if !account.Acquire(admission.Memory, admitted.memoryBytes) {
		abort()
		return nil
	}
	if !s.connections.addConnection(&trackedConnection{conn: admitted, leaf: leaf, account: account, maxIdle: maxIdlePerIdentity, close: abort}) {
		account.Release(admission.Memory, admitted.memoryBytes)
		return nil
	}
	admitted.expiry = time.AfterFunc(time.Until(leaf.NotAfter), func() { admitted.Close() })
	s.clientConnectionCount.Add(1)
	return admitted
}

// trackHTTPConnection is the ConnState of the API port.
func (s *server) trackHTTPConnection(conn net.Conn, state http.ConnState) {
	admitted, isAuthenticated := conn.(*httpConnection)
	switch {
	case !isAuthenticated:
	case state == http.StateActive, state == http.StateIdle:
		s.connections.setIdle(conn, state == http.StateIdle)
	case state == http.StateClosed:
		s.connections.removeConnection(conn)
		admitted.expiry.Stop()
		admitted.account.Release(admission.Memory, admitted.memoryBytes)
		s.clientConnectionCount.Add(-1)
	}
}
