package eventloop

import "github.com/wilhaven/qcmesh/internal/rpc/credentials"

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
