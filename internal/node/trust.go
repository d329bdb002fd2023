package node

import (
	"crypto/x509"
	"slices"
	"time"
)

// handshakeGracePeriod outlasts every handshake that began before a CA was retired.
const handshakeGracePeriod = time.Minute

// enforceTrustChanges closes the connections of a CA that ca.pem no longer has, and
// does so again for handshakes that were in progress.
func (m *monitor) enforceTrustChanges() {
	previous, trust := m.trust, m.server.config.Credentials.GetTrust()
	m.trust = trust
	if previous != trust {
		m.logger.Info("loaded a changed ca.pem", "certificateCount", len(trust.Certificates))
		if slices.ContainsFunc(previous.Certificates, func(certificate *x509.Certificate) bool { return !trust.Contains(certificate) }) {
			m.server.closeUntrustedConnections()
			time.AfterFunc(handshakeGracePeriod, m.server.closeUntrustedConnections)
		}
	}
}

func (s *server) closeUntrustedConnections() {
	trust := s.config.Credentials.GetTrust()
	s.forwarder.CloseUntrusted(trust)
	s.loop.CloseUntrustedLinks(trust)
	s.connections.CloseByCertificate(func(leaf *x509.Certificate) bool { return trust.CheckMember(leaf, "") != nil })
}
