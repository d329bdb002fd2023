package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/identity"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// credential is the client certificate of one HTTP connection.
type credential struct {
	identity.Identity
	leaf *x509.Certificate
	// replaceAt is when responses start to ask the client for a new connection.
	replaceAt time.Time
	// err is set if the connection has no valid certificate.
	err error
}

type credentialKey struct{}

func getCredential(ctx context.Context) *credential { return ctx.Value(credentialKey{}).(*credential) }

// expiringConnections closes each HTTP connection when its client certificate
// expires. Only idle connections and streams last that long.
type expiringConnections struct {
	timers sync.Map // net.Conn to *time.Timer
}

// addConnection is an http.Server's ConnContext, for a connection whose handshake has ended.
func (e *expiringConnections) addConnection(ctx context.Context, conn net.Conn) context.Context {
	chain := conn.(*tls.Conn).ConnectionState().PeerCertificates
	if len(chain) == 0 {
		return context.WithValue(ctx, credentialKey{}, &credential{err: errors.New("the connection has no TLS certificate")})
	}
	leaf := chain[0]
	e.timers.Store(conn, time.AfterFunc(time.Until(leaf.NotAfter), func() { conn.Close() }))
	caller, err := identity.FromCertificate(leaf)
	return context.WithValue(ctx, credentialKey{}, &credential{
		Identity: caller, leaf: leaf, replaceAt: transport.ChooseReplacementTime(time.Now(), leaf.NotAfter), err: err,
	})
}

func (e *expiringConnections) removeConnection(conn net.Conn) {
	if timer, isKnown := e.timers.LoadAndDelete(conn); isKnown {
		timer.(*time.Timer).Stop()
	}
}

// checkCredential returns an error if c is revoked, or has expired although its
// connection is open, as after a step of the wall clock.
func (s *server) checkCredential(c *credential) error {
	if c.err != nil {
		return c.err
	}
	return errors.Join(s.loop.CheckCaller(c.Identity), identity.CheckExpiry(c.leaf, time.Now()))
}
