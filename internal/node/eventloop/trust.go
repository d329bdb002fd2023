package eventloop

import (
	"crypto/tls"
	"errors"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// CloseUntrustedLinks closes the peer links whose certificate no CA of trust has issued.
func (l *Loop) CloseUntrustedLinks(trust *credentials.Trust) {
	l.post(func() {
		for _, open := range l.network.links {
			// The handshake of a link that has received nothing may still be writing its leaf.
			if !open.hasReceived || trust.CheckMember(open.leaf, "") != nil {
				open.conn.Close()
			}
		}
	})
}

// GetPeerIdentity returns the identity at the other end of a TLS connection.
func GetPeerIdentity(state *tls.ConnectionState) (credentials.Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return credentials.Identity{}, errors.New("the connection has no TLS certificate")
	}
	return credentials.FromCertificate(state.PeerCertificates[0])
}
