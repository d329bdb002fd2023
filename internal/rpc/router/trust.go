package router

import (
	"crypto/tls"
	"crypto/x509"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// trackCertificate makes the handshake with config record the verifier's certificate.
func (c *connection) trackCertificate(config *tls.Config) {
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		c.router.certificates.Store(c.conn, state.PeerCertificates[0])
		return nil
	}
}

// CloseUntrusted reloads the CAs that check votes, and closes the connections whose certificate no CA of trust has issued.
func (r *Router) CloseUntrusted(trust *credentials.Trust) {
	r.roots.reload()
	for conn, leaf := range r.certificates.Range {
		if trust.CheckMember(leaf.(*x509.Certificate), "") != nil {
			conn.(*transport.Conn).Close()
		}
	}
}
